package raid

import (
	"context"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

const (
	confirmationInterval = 500 * time.Millisecond
	// confirmationLifetime and the 3 s until a renewal from etcd is overdue stay within timeouts.FreshnessBound.
	confirmationLifetime = 2 * time.Second
)

// ListFunc returns all raids by source stream, from a linearizable read.
type ListFunc func(context.Context) (map[string]api.Raid, error)

// ConfirmRaids keeps the notices in force while etcd answers, until ctx ends. After an outage the watch may resume later than
// the renewals, so it first compares the raids with the result of listRaids.
func (s *Service) ConfirmRaids(ctx context.Context, isEtcdOverdue func() bool, listRaids ListFunc) error {
	s.confirmedAt.Store(new(time.Time))
	for isCurrent := false; ctx.Err() == nil; timing.SleepFor(ctx, confirmationInterval) {
		startedAt := time.Now()
		if isCurrent = !isEtcdOverdue() && (isCurrent && s.isConfirmed() || s.hasOnlyListedRaids(ctx, listRaids)); isCurrent {
			s.confirmedAt.Store(&startedAt)
		}
	}
	return nil
}

// hasOnlyListedRaids calls listRaids only if a raid is active.
func (s *Service) hasOnlyListedRaids(ctx context.Context, listRaids ListFunc) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmationLifetime)
	defer cancel()
	var listed map[string]api.Raid
	for stream, raid := range s.getRaids() {
		if !isActive(raid, time.Now()) {
			continue
		}
		var err error
		if listed == nil {
			listed, err = listRaids(ctx)
		}
		if err != nil || !listed[stream].SwitchAt.Equal(raid.SwitchAt) {
			return false
		}
	}
	return true
}

func (s *Service) isConfirmed() bool {
	confirmedAt := s.confirmedAt.Load()
	return confirmedAt == nil || time.Since(*confirmedAt) < confirmationLifetime
}
