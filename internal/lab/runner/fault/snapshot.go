package fault

import (
	"context"
	"sync"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/result"
)

const (
	// snapshotRequestInterval spaces the streams in the admin requests of all hosts, up to maxSnapshotDuration in all.
	snapshotRequestInterval = 3 * time.Millisecond
	maxSnapshotDuration     = 10 * time.Second
	// snapshotLeadTime lets the last request, which needs round trips to all regions, end before the fault.
	snapshotLeadTime = 1200 * time.Millisecond
	// snapshotRetryInterval separates the requests for a stream that has no placement yet.
	snapshotRetryInterval = 500 * time.Millisecond
	// maxOpeningDuration bounds the time from a broadcast's start, or from the end of a fault that delays it, to its first epoch.
	maxOpeningDuration = 10 * time.Second
	firstEpoch         = 1
)

// takeSnapshot returns the placement of this host's share of the streams just before faultAt. It asks for the largest
// streams last, because their replicas change most often. A broadcast that opens too late for that, but starts by
// faultEnd, has the holders of its first epoch. The snapshot omits a stream for which neither is known.
func (i *Injector) takeSnapshot(ctx context.Context, clock plan.Clock, faultAt, faultEnd time.Duration) result.Snapshot {
	streams := i.Plan.Scenario.Streams
	interval := min(snapshotRequestInterval, maxSnapshotDuration/time.Duration(len(streams)))
	snapshot := make(result.Snapshot)
	var mu sync.Mutex // Guards snapshot.
	var requests sync.WaitGroup
	for index, stream := range streams {
		requestAt := max(faultAt-snapshotLeadTime-time.Duration(index)*interval, stream.StartAt)
		if !i.observesStream(index) || stream.StartAt > faultEnd || stream.EndAt < faultAt {
			continue
		}
		deadline := faultAt
		if stream.StartAt > faultAt-maxOpeningDuration {
			deadline = min(faultEnd+maxOpeningDuration, i.Plan.Scenario.Duration)
		}
		requests.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, deadline-clock.GetElapsed())
			defer cancel()
			for ; clock.SleepUntil(ctx, requestAt); requestAt = clock.GetElapsed() + snapshotRetryInterval {
				status, err := i.GetStream(ctx, stream.Name)
				if err != nil {
					continue
				}
				if placement, isKnown := readPlacement(status, clock.GetElapsed() < faultAt); isKnown {
					mu.Lock()
					defer mu.Unlock()
					snapshot[stream.Name] = placement
					return
				}
			}
		})
	}
	requests.Wait()
	return snapshot
}

// observesStream reports whether the stream with streamIndex is in this host's share. Each stream is in the shares of two
// hosts, because a host that stalls before a fault, or is lost, reports nothing, and no later request can replace its answers.
func (i *Injector) observesStream(streamIndex int) bool {
	hostCount := len(i.Plan.Hosts)
	return streamIndex%hostCount == i.Host || (streamIndex+hostCount/2)%hostCount == i.Host
}

// readPlacement returns the placement that a fault has found. Once the fault has begun, sources and later epochs may
// already be its result, so only the holders of the first epoch count.
func readPlacement(status client.StreamStatus, isBeforeFault bool) (placement result.Placement, isKnown bool) {
	placement = result.Placement{Owner: status.Owner, Backup: status.Backup, Sources: make(map[string]string)}
	if !isBeforeFault {
		return placement, status.Epoch == firstEpoch && !status.Unconfirmed
	}
	for _, replica := range status.Replicas {
		placement.Sources[replica.Server] = replica.Source
	}
	return placement, status.Owner != "" && len(status.UnreachableRegions) == 0
}
