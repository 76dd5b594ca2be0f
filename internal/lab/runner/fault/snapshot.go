package fault

import (
	"context"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/result"
)

const (
	// snapshotRequestInterval spaces the admin requests of all hosts, up to maxSnapshotDuration in all.
	snapshotRequestInterval = 3 * time.Millisecond
	maxSnapshotDuration     = 10 * time.Second
	// snapshotLeadTime lets the last request, which needs round trips to all regions, end before the fault.
	snapshotLeadTime = 1200 * time.Millisecond
)

// takeSnapshot returns the placement of this host's share of the streams just before faultAt. It
// asks for the largest streams last, because their replicas change most often. It omits a stream
// that has no complete answer by faultAt.
func (i *Injector) takeSnapshot(ctx context.Context, clock plan.Clock, faultAt time.Duration) result.Snapshot {
	ctx, cancel := context.WithTimeout(ctx, faultAt-clock.GetElapsed())
	defer cancel()
	streams := i.Plan.Scenario.Streams
	interval := min(snapshotRequestInterval, maxSnapshotDuration/time.Duration(len(streams)))
	snapshot := make(result.Snapshot)
	var mu sync.Mutex // Guards snapshot.
	var requests sync.WaitGroup
	for index, stream := range slices.Backward(streams) {
		if index%len(i.Plan.Hosts) != i.Host || stream.StartAt > faultAt ||
			!clock.SleepUntil(ctx, faultAt-snapshotLeadTime-time.Duration(index)*interval) {
			continue
		}
		requests.Go(func() {
			status, err := i.GetStream(ctx, stream.Name)
			if err != nil || len(status.UnreachableRegions) > 0 {
				return
			}
			placement := result.Placement{Owner: status.Owner, Backup: status.Backup, Sources: make(map[string]string)}
			for _, replica := range status.Replicas {
				placement.Sources[replica.Server] = replica.Source
			}
			mu.Lock()
			defer mu.Unlock()
			snapshot[stream.Name] = placement
		})
	}
	requests.Wait()
	return snapshot
}
