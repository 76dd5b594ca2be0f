package raid

import (
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/timeouts"
)

// Service holds the raids of the cluster. The zero value has none.
type Service struct {
	hub     *replica.Hub
	raids   atomic.Pointer[map[string]api.Raid] // By source stream.
	changed chan struct{}
	// confirmedAt is nil until ConfirmRaids runs.
	confirmedAt atomic.Pointer[time.Time]
	// prefetches maps the cluster.ReplicaKey of a target to its *prefetch. Only Run modifies it.
	prefetches sync.Map
}

// New returns a Service. It prefetches while Run is active.
func New(hub *replica.Hub) *Service { return &Service{hub: hub, changed: make(chan struct{}, 1)} }

// SetRaids replaces all raids. It keeps the map, which must not change afterwards.
func (s *Service) SetRaids(raids map[string]api.Raid) {
	s.raids.Store(&raids)
	notify.SendSignal(s.changed)
}

func (s *Service) getRaids() map[string]api.Raid {
	if raids := s.raids.Load(); raids != nil {
		return *raids
	}
	return nil
}

func isActive(raid api.Raid, now time.Time) bool {
	return now.Sub(raid.SwitchAt) < timeouts.RaidLinger
}

// Notice is the raid that applies to one viewer, with its own SwitchAt. The zero value is none.
type Notice api.Raid

// GetNotice returns the raid for a viewer that has watched stream since enteredAt. A viewer that
// arrives after its switch stays, which also ends a cycle of raids.
func (s *Service) GetNotice(stream string, viewerID uint64, enteredAt time.Time) Notice {
	raid, found := s.getRaids()[stream]
	if !found {
		return Notice{}
	}
	raid.SwitchAt = raid.SwitchAt.Add(raid.ComputeSwitchOffset(viewerID))
	if !enteredAt.Before(raid.SwitchAt) || !isActive(raid, time.Now()) || !s.isConfirmed() {
		return Notice{}
	}
	if target, found := s.prefetches.Load(cluster.FormatReplicaKey(raid.To, "")); found && target.(*prefetch).isUnavailable(time.Now()) {
		return Notice{}
	}
	return Notice(raid)
}

// SetHeaders announces n, unless it is none, and reports whether its countdown is over. The end of the
// source's broadcast ends the countdown.
func (n Notice) SetHeaders(header http.Header, hasSourceEnded bool) (isDue bool) {
	if n.To == "" {
		return false
	}
	var delay time.Duration
	if !hasSourceEnded {
		delay = max(time.Until(n.SwitchAt), 0)
	}
	header[api.HeaderRaid] = []string{n.To}
	header[api.HeaderRaidDelay] = []string{strconv.FormatInt(delay.Milliseconds(), 10)}
	header[api.HeaderRaidID] = []string{strconv.FormatInt(n.SwitchAt.UnixMicro(), 36)}
	return delay.Milliseconds() == 0
}
