//go:build unix

package faults

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/test/blackbox/deployment"
	"bitlark.example/bitlark/test/blackbox/history"
	"bitlark.example/bitlark/test/blackbox/traffic"
)

// Injector runs one scenario at a time, so that the faults stay within the promises' failure model.
type Injector struct {
	cluster *deployment.Local
	load    *traffic.Load
	random  *rand.Rand
	faults  []history.Fault
	// snapshot is the placement of the streams before the current fault.
	snapshot map[string]history.Placement
	// attempts joins the intercepted uploads that are in flight at a fault.
	attempts sync.WaitGroup
}

// ListScenarioNames returns the names that InjectFaults accepts.
func ListScenarioNames() []string {
	return slices.Sorted(maps.Keys(listScenarios()))
}

// InjectFaults runs the named scenarios in seeded order against the holders and replicas of the streams of load.
// It starts none after ctx has ended, and completes the running one with shortened waits.
func InjectFaults(ctx context.Context, cluster *deployment.Local, load *traffic.Load, names []string, seed uint64) ([]history.Fault, error) {
	injector := &Injector{cluster: cluster, load: load, random: rand.New(rand.NewPCG(seed, 0))}
	defer injector.attempts.Wait()
	scenarios := listScenarios()
	for len(names) > 0 {
		for _, index := range injector.random.Perm(len(names)) {
			if !traffic.WaitForDuration(ctx, injector.drawDuration(8, 20)) {
				return injector.faults, nil
			}
			if err := scenarios[names[index]](injector, ctx); err != nil {
				return injector.faults, fmt.Errorf("scenario %s: %w", names[index], err)
			}
		}
	}
	return nil, nil
}

func (i *Injector) drawDuration(minSeconds, maxSeconds float64) time.Duration {
	return time.Duration((minSeconds + i.random.Float64()*(maxSeconds-minSeconds)) * float64(time.Second))
}

// recordFault runs the steps in order until one fails, and records their interval.
func (i *Injector) recordFault(name string, scope history.Scope, nodes []deployment.Node, steps ...func() error) error {
	// A fault that continues the previous one keeps its snapshot, because some nodes are already failing.
	if len(i.faults) == 0 || i.faults[len(i.faults)-1].Scope != history.ScopeHolders || time.Since(i.faults[len(i.faults)-1].EndTime) > time.Second {
		i.takeSnapshot()
	}
	fault := history.Fault{Name: name, Scope: scope, StartTime: time.Now(), Snapshot: i.snapshot}
	for _, node := range nodes {
		fault.Nodes = append(fault.Nodes, node.ID)
		fault.HasEtcdMember = fault.HasEtcdMember || node.Role == deployment.RoleMetadata
	}
	log.Printf("fault %s %v", name, fault.Nodes)
	defer func() {
		fault.EndTime = time.Now()
		i.faults = append(i.faults, fault)
	}()
	for _, runStep := range steps {
		if err := runStep(); err != nil {
			return err
		}
	}
	return nil
}

// takeSnapshot omits a stream that is unknown to the cluster, which can start on any server. After
// any other error the stream has an empty placement, for which no fault excuses anything.
func (i *Injector) takeSnapshot() {
	i.snapshot = map[string]history.Placement{}
	for _, stream := range i.load.ListAllStreams() {
		if placement, err := i.cluster.GetStreamStatus(context.Background(), stream); !errors.Is(err, deployment.ErrNotFound) {
			i.snapshot[stream] = placement
		}
	}
}

// drawServers returns the owner, the backup and a replica with viewers of a random continuous stream.
func (i *Injector) drawServers() ([]deployment.Node, error) {
	streams := i.load.ListContinuousStreams()
	return i.listServers(streams[i.random.IntN(len(streams))])
}

// listServers returns the owner, the backup and the replica with the most viewers of stream.
func (i *Injector) listServers(stream string) ([]deployment.Node, error) {
	status, err := i.cluster.GetStreamStatus(context.Background(), stream)
	if err != nil {
		return nil, err
	}
	replica, maxViewerCount := status.Owner, 0
	for _, candidate := range status.Replicas {
		if candidate.ViewerCount > maxViewerCount {
			replica, maxViewerCount = candidate.Server, candidate.ViewerCount
		}
	}
	var servers []deployment.Node
	for _, id := range []string{status.Owner, status.Backup, replica} {
		servers = append(servers, i.cluster.FilterNodes(func(node deployment.Node) bool { return node.ID == id })...)
	}
	if len(servers) != 3 {
		return nil, fmt.Errorf("stream %s has unknown servers: %+v", stream, status)
	}
	return servers, nil
}

func (i *Injector) drawRegionDirectories() []deployment.Node {
	directories := i.cluster.ListNodes(deployment.RoleDirectory)
	region := directories[i.random.IntN(len(directories))].Region
	return slices.DeleteFunc(directories, func(node deployment.Node) bool { return node.Region != region })
}
