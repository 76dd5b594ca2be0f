package fault

import (
	"context"
	"errors"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/result"
)

const (
	// quotaPeriod is the default period of a Linux CPU quota. A shorter one would spend much of the
	// quota on stopping and continuing threads.
	quotaPeriod       = 100 * time.Millisecond
	quotaPollInterval = time.Millisecond
)

// limitCPU gives the nodes of fault one common quota until its end: once they have used it, all
// are stopped for the rest of the period. Unlike a control group, signals need no privilege and
// leave nothing behind.
func (i *Injector) limitCPU(ctx context.Context, clock plan.Clock, fault result.Fault) error {
	var quota, balance time.Duration
	for _, id := range fault.Nodes {
		quota += time.Duration(i.Plan.Scenario.Events[fault.Event].Share * i.Fleet.GetRecentCores(id) * float64(quotaPeriod))
	}
	totals := make(map[cluster.NodeID]time.Duration)
	readUsage := func() (usage time.Duration) {
		for _, id := range fault.Nodes {
			total := i.Fleet.ReadCPUTime(id)
			usage += max(total-totals[id], 0) // The total falls if another fault kills the node.
			totals[id] = total
		}
		return usage
	}
	var failures []error
	isStopped := false
	setStopped := func(mustStop bool) {
		if mustStop != isStopped {
			isStopped, failures = mustStop, append(failures, i.setFault(fault.Event, fault.Nodes, mustStop))
		}
	}
	readUsage()
	for at, periodEnd := fault.Start, fault.Start; clock.SleepUntil(ctx, min(at, fault.End)) && at < fault.End; {
		if balance -= readUsage(); at >= periodEnd {
			balance, periodEnd = min(balance, 0)+quota, periodEnd+quotaPeriod
		}
		setStopped(balance <= 0)
		if at = periodEnd; !isStopped {
			at = min(at, clock.GetElapsed()+quotaPollInterval)
		}
	}
	setStopped(false)
	return errors.Join(failures...)
}
