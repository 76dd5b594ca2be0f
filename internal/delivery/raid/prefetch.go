package raid

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// prefetch is a goroutine that holds the replica of one target.
type prefetch struct {
	cancel    context.CancelFunc
	startedAt time.Time
	isOffline atomic.Bool
	source    atomic.Pointer[replica.Replica] // Nil while no replica is held.
}

// isUnavailable reports whether a switch to the target would fail: it is offline, or has long had no freshness proof.
func (p *prefetch) isUnavailable(now time.Time) bool {
	provenAt := p.startedAt
	if source := p.source.Load(); source != nil {
		provenAt = timing.GetLater(provenAt, source.GetCurrentAt())
	}
	return p.isOffline.Load() || now.Sub(provenAt) > timeouts.MaxProofAge
}

// JoinPreparer fetches what a join needs besides the newest segment of a replica.
type JoinPreparer func(ctx context.Context, source *replica.Replica)

// Run prefetches the targets of the streams that have viewers, in their renditions and the default one, until ctx ends.
func (s *Service) Run(ctx context.Context, listSelectors func(stream string) []string, prepareJoin JoinPreparer) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	for timing.WaitForChange(ctx, s.changed, timeouts.ProofInterval) == nil {
		targets := listTargets(s.getRaids(), listSelectors, time.Now())
		for key, running := range s.prefetches.Range {
			if !targets[key.(cluster.ReplicaKey)] {
				running.(*prefetch).cancel()
				s.prefetches.Delete(key)
			}
			delete(targets, key.(cluster.ReplicaKey))
		}
		for key := range targets {
			prefetchContext, cancel := context.WithCancel(ctx)
			started := &prefetch{cancel: cancel, startedAt: time.Now()}
			s.prefetches.Store(key, started)
			goroutines.Go(func() {
				for isRunning := true; isRunning; isRunning = timing.SleepFor(prefetchContext, timeouts.RestartWait) {
					started.holdReplica(prefetchContext, s.hub, key, prepareJoin)
				}
			})
		}
	}
	return nil
}

// listTargets returns the replica keys to which an audience will be sent, also by a chain of raids.
func listTargets(raids map[string]api.Raid, listSelectors func(stream string) []string, now time.Time) map[cluster.ReplicaKey]bool {
	targets := make(map[cluster.ReplicaKey]bool)
	for source, raid := range raids {
		if !isActive(raid, now) {
			continue
		}
		selectors := listSelectors(source)
		for enteredAt := (time.Time{}); len(selectors) > 0 && enteredAt.Before(raid.SwitchAt); raid = raids[raid.To] {
			enteredAt = raid.SwitchAt
			targets[cluster.FormatReplicaKey(raid.To, "")] = true
			for _, selector := range selectors {
				targets[cluster.FormatReplicaKey(raid.To, selector)] = true
			}
		}
	}
	return targets
}

// holdReplica returns when ctx ends, or when the stream of key cannot be located or is offline.
func (p *prefetch) holdReplica(ctx context.Context, hub *replica.Hub, key cluster.ReplicaKey, prepareJoin JoinPreparer) {
	stream, selector := cluster.SplitReplicaKey(key)
	source, err := hub.AcquireRendition(ctx, stream, selector)
	if err != nil {
		p.isOffline.Store(errors.Is(err, cluster.ErrStreamUnknown))
		return
	}
	defer source.ReleaseReference()
	p.source.Store(source)
	defer p.source.Store(nil)
	hub.SetDraining(source.GetKey(), false)
	for ctx.Err() == nil {
		snapshot := source.GetSnapshot()
		p.isOffline.Store(snapshot.Ended)
		if snapshot.Ended {
			return
		}
		prepareJoin(ctx, source)
		select {
		case <-snapshot.Changed:
		case <-ctx.Done():
		}
	}
}

// PlannedHub is the hub as the directory's commands reach it.
type PlannedHub struct {
	*replica.Hub
	Raids *Service
}

// SetDraining ignores the drain of a prefetched stream. The planner takes replicas that wait for their
// audience for a surplus, and would move the target's own viewers from one to the next.
func (h PlannedHub) SetDraining(key cluster.ReplicaKey, draining bool) {
	_, isPrefetched := h.Raids.prefetches.Load(key)
	h.Hub.SetDraining(key, draining && !isPrefetched)
}
