package events

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// sequencerCount directory nodes watch the outbox. Standbys cover a failure that the roster shows only after a lease.
	sequencerCount = 3
	// standbyDelay, times its rank, is how long a standby leaves the oldest entry of the outbox to the nodes before it.
	standbyDelay = time.Second
	// batchInterval is the pause after each transaction. It limits the feed's load on etcd to 5 writes a second, or to
	// 20 with fullBatchInterval during a backlog.
	batchInterval     = 200 * time.Millisecond
	fullBatchInterval = 50 * time.Millisecond
	trimInterval      = time.Minute
	warningInterval   = 30 * time.Second
)

type sequencerMetrics struct {
	sequencedEvents prometheus.Counter
	outboxEntries   prometheus.Gauge
}

func newSequencerMetrics(registerer prometheus.Registerer) sequencerMetrics {
	factory := promauto.With(registerer)
	return sequencerMetrics{
		sequencedEvents: factory.NewCounter(prometheus.CounterOpts{Name: "bitlark_events_sequenced_total", Help: "Events that this node has added to the feed."}),
		outboxEntries: factory.NewGauge(prometheus.GaugeOpts{
			Name: "bitlark_events_outbox_entries", Help: "Changes whose events are not yet in the feed. Only three directory nodes count them.",
		}),
	}
}

// listOwnRanks returns this node's rank among the sequencers, or nil.
func (f *Feed) listOwnRanks(roster *cluster.Roster) []int {
	ranked := cluster.RankMembers("events", roster.ListMembers(cluster.RoleDirectory, cluster.AllRegions))
	if rank := slices.IndexFunc(ranked, func(member cluster.Member) bool { return member.ID == f.options.Self }); rank >= 0 && rank < sequencerCount {
		return []int{rank}
	}
	return nil
}

// runSequencer moves events from the outbox to the feed until ctx ends.
func (f *Feed) runSequencer(ctx context.Context, rank int) {
	outbox := f.options.Store.NewOutbox()
	var loops sync.WaitGroup
	defer loops.Wait()
	defer f.metrics.outboxEntries.Set(0)
	loops.Go(func() { outbox.FollowChanges(ctx) })
	if rank == 0 {
		loops.Go(func() { f.trimPeriodically(ctx) })
	}
	getBacklog := func() (int, string) {
		entryCount, oldestKey := outbox.GetBacklog()
		f.metrics.outboxEntries.Set(float64(entryCount))
		return entryCount, oldestKey
	}
	failureLog := rate.Sometimes{Interval: warningInterval}
	// isActive is true after this node has sequenced a full batch, so that a standby drains a backlog at the full rate.
	for isActive := false; ctx.Err() == nil; {
		entryCount, oldestKey := getBacklog()
		if entryCount == 0 {
			isActive, _ = false, timing.WaitForChange(ctx, outbox.Changed, trimInterval)
			continue
		}
		if !isActive {
			timing.SleepFor(ctx, time.Duration(rank)*standbyDelay)
			if _, currentKey := getBacklog(); currentKey != oldestKey {
				continue
			}
		}
		attempt, cancel := context.WithTimeout(ctx, etcdTimeout)
		eventCount, err := outbox.SequenceEvents(attempt, time.Now())
		cancel()
		if err != nil && ctx.Err() == nil {
			failureLog.Do(func() { f.options.Logger.Warn("events are delayed", "outbox_entries", entryCount, "error", err) })
		}
		f.metrics.sequencedEvents.Add(float64(eventCount))
		if isActive = eventCount >= metadata.MaxSequencedCount; isActive {
			timing.SleepFor(ctx, fullBatchInterval)
		} else {
			timing.SleepFor(ctx, batchInterval)
		}
	}
}

func (f *Feed) trimPeriodically(ctx context.Context) {
	for timing.SleepFor(ctx, trimInterval) {
		if err := f.options.Store.TrimEvents(ctx, time.Now()); err != nil && ctx.Err() == nil {
			f.options.Logger.Warn("old events are not deleted", "error", err)
		}
	}
}
