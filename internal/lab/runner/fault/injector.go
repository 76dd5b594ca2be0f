package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/result"
	"bitlark.example/bitlark/internal/lab/workload"
)

// Fleet controls the nodes of this host. An operation on a node that is not running has no effect,
// and neither has StartNode on a running one.
type Fleet interface {
	StartNode(id cluster.NodeID) error
	KillNode(id cluster.NodeID, wipeDisk bool) error
	SetPaused(id cluster.NodeID, isPaused bool) error
	// SetPartition and SetRoundTrips also apply to later starts of a node.
	SetPartition(id cluster.NodeID, partition linksim.Partition) error
	SetRoundTrips(roundTrips plan.RoundTrips) error
	GetReservedShare(id cluster.NodeID) float64
	// GetRecentCores returns the node's CPU time per second during the last seconds.
	GetRecentCores(id cluster.NodeID) float64
	// ReadCPUTime returns the CPU time since the node's start, or 0 if it is not running.
	ReadCPUTime(id cluster.NodeID) time.Duration
}

// Injector runs the fault schedule. Set its exported fields, then call Run once.
type Injector struct {
	Plan      *plan.Plan
	Host      int
	Fleet     Fleet
	GetStream func(ctx context.Context, stream string) (client.StreamStatus, error)
	// OnChange is called with a description of each fault that starts or ends.
	OnChange func(description string)

	mu sync.Mutex // Guards the fields below.
	// activeEvents holds, for each node, the indexes of its pauses, exhausted CPU quotas and partitions in effect.
	activeEvents map[cluster.NodeID][]int
	faults       []result.Fault
	failures     []error
}

// Run returns the applied faults after the last one has ended or ctx has. Its error joins the
// failures of single events, which do not stop the others.
func (i *Injector) Run(ctx context.Context) ([]result.Fault, error) {
	i.activeEvents = make(map[cluster.NodeID][]int)
	clock := i.Plan.NewClock()
	var events sync.WaitGroup
	events.Go(func() {
		i.Plan.FollowRoundTrips(ctx, clock, func(roundTrips plan.RoundTrips) {
			i.OnChange("round-trip times change")
			i.recordFailure(i.Fleet.SetRoundTrips(roundTrips))
		})
	})
	for index, event := range i.Plan.Scenario.Events {
		isFault := plan.HasNodeTarget(event) || event.Type == workload.EventLinkDelay
		if isFault && event.At > clock.GetElapsed() { // A host that rejoins skips past events.
			events.Go(func() {
				end := event.At + max(event.For, event.RestartAfter)
				i.recordFault(result.Fault{Event: index, Start: event.At, End: end, Snapshot: i.takeSnapshot(ctx, clock, event.At, end)})
			})
			events.Go(func() {
				if err := i.runEvent(ctx, clock, index); err != nil {
					i.recordFailure(fmt.Errorf("%s at %v: %w", event.Type, event.At, err))
				}
			})
		}
	}
	events.Wait()
	return i.faults, errors.Join(i.failures...)
}

func (i *Injector) recordFailure(err error) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.failures = append(i.failures, err)
}

func (i *Injector) runEvent(ctx context.Context, clock plan.Clock, index int) error {
	event := i.Plan.Scenario.Events[index]
	if !plan.HasNodeTarget(event) {
		return nil
	}
	victims, err := i.selectVictims(ctx, clock, index)
	if err != nil {
		return fmt.Errorf("resolve target: %w", err)
	}
	fault := result.Fault{Event: index}
	for _, node := range victims {
		if node.Host == i.Host {
			fault.Nodes = append(fault.Nodes, node.ID)
		}
	}
	if len(fault.Nodes) == 0 || !clock.SleepUntil(ctx, event.At) {
		return nil
	}

	fault.Start = clock.GetElapsed()
	fault.End = fault.Start + max(event.For, event.RestartAfter)
	i.OnChange(fmt.Sprintf("%s starts on %v", event.Type, fault.Nodes))
	if event.Type == workload.EventCPULimit {
		err = i.limitCPU(ctx, clock, fault)
	} else {
		err = i.setFault(index, fault.Nodes, true)
	}
	isUndone := event.Type != workload.EventKill || event.RestartAfter > 0
	if isUndone && clock.SleepUntil(ctx, fault.End) {
		i.OnChange(fmt.Sprintf("%s ends on %v", event.Type, fault.Nodes))
		err = errors.Join(err, i.setFault(index, fault.Nodes, false))
	}
	i.recordFault(fault)
	return err
}

// recordFault adds a part of an event's record. result.Merger joins the parts.
func (i *Injector) recordFault(fault result.Fault) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.faults = append(i.faults, fault)
}

// setFault starts or ends an event on all of nodes at once.
func (i *Injector) setFault(index int, nodes []cluster.NodeID, isActive bool) error {
	event := i.Plan.Scenario.Events[index]
	failures := make([]error, len(nodes))
	var changes sync.WaitGroup
	for nodeIndex, id := range nodes {
		changes.Go(func() {
			switch {
			case event.Type != workload.EventKill:
				failures[nodeIndex] = i.updateNode(id, index, isActive)
			case isActive:
				failures[nodeIndex] = i.Fleet.KillNode(id, event.WipeDisk)
			default:
				failures[nodeIndex] = i.Fleet.StartNode(id)
			}
		})
	}
	changes.Wait()
	return errors.Join(failures...)
}

// updateNode applies the union of the node's active pauses or partitions, so that the end of one
// does not undo an overlapping one.
func (i *Injector) updateNode(id cluster.NodeID, index int, isActive bool) error {
	i.mu.Lock()
	defer i.mu.Unlock()
	if isActive {
		i.activeEvents[id] = append(i.activeEvents[id], index)
	} else {
		i.activeEvents[id] = slices.DeleteFunc(i.activeEvents[id], func(active int) bool { return active == index })
	}
	isPaused, isIsolated := false, false
	var partition linksim.Partition
	for _, active := range i.activeEvents[id] {
		event := i.Plan.Scenario.Events[active]
		if event.Type != workload.EventPartition {
			isPaused = true
			continue
		}
		partition.Inbound = partition.Inbound || event.Direction != workload.DirectionOutbound
		partition.Outbound = partition.Outbound || event.Direction != workload.DirectionInbound
		isIsolated = isIsolated || !event.Target.IsWholeRegion()
		partition.ExceptOwnRegion = !isIsolated
	}
	if i.Plan.Scenario.Events[index].Type != workload.EventPartition {
		return i.Fleet.SetPaused(id, isPaused)
	}
	return i.Fleet.SetPartition(id, partition)
}
