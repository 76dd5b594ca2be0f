package fault

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/plan/plantest"
)

// fakeFleet records each operation with its time.
type fakeFleet struct {
	clock plan.Clock

	mu         sync.Mutex
	operations []string
}

func (f *fakeFleet) recordOperation(values ...any) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.operations = append(f.operations, fmt.Sprintf("%02.0f %v", f.clock.GetElapsed().Seconds(), values))
	return nil
}

func (f *fakeFleet) StartNode(id cluster.NodeID) error { return f.recordOperation("start", id) }

func (f *fakeFleet) KillNode(id cluster.NodeID, wipeDisk bool) error {
	return f.recordOperation("kill", id, wipeDisk)
}

func (f *fakeFleet) SetPaused(id cluster.NodeID, isPaused bool) error {
	return f.recordOperation("pause", id, isPaused)
}

func (f *fakeFleet) SetPartition(id cluster.NodeID, partition linksim.Partition) error {
	return f.recordOperation("partition", id, partition)
}

func (f *fakeFleet) SetRoundTrips(roundTrips plan.RoundTrips) error {
	return f.recordOperation("delay", roundTrips[1][0].Milliseconds())
}

func (f *fakeFleet) GetReservedShare(id cluster.NodeID) float64 {
	return map[cluster.NodeID]float64{"server-ashburn-1": 0.9}[id]
}

func (*fakeFleet) GetRecentCores(cluster.NodeID) float64 { return 0.5 }

func (*fakeFleet) ReadCPUTime(cluster.NodeID) time.Duration { return 0 }

func getFakeStream(context.Context, string) (client.StreamStatus, error) {
	return client.StreamStatus{Owner: "server-ashburn-0", Backup: "server-chicago-1", Replicas: []client.ReplicaStatus{
		{Server: "server-san-jose-0", Source: "server-ashburn-0"}, {Server: "server-san-jose-1", Source: "server-san-jose-0"},
	}}, nil
}

// runSchedule returns the sorted operations of both hosts.
func runSchedule(t *testing.T, events ...string) []string {
	var operations []string
	synctest.Test(t, func(t *testing.T) {
		p := plantest.NewPlan(t, events...)
		fleet := &fakeFleet{clock: p.NewClock()}
		var hosts sync.WaitGroup
		for host := range p.Hosts {
			hosts.Go(func() {
				injector := &Injector{Plan: p, Host: host, Fleet: fleet, GetStream: getFakeStream, OnChange: func(string) {}}
				if _, err := injector.Run(t.Context()); err != nil {
					t.Error(err)
				}
			})
		}
		hosts.Wait()
		operations = slices.Sorted(slices.Values(fleet.operations))
	})
	return operations
}

func TestEachFaultHitsItsTargetOnceAcrossHosts(t *testing.T) {
	for name, test := range map[string]struct{ events, expected []string }{
		"owner": {
			[]string{"at: 5s, type: kill, target: {role: ingest_owner, of: {rank: 1}}, restart_after: 3s, wipe_disk: true"},
			[]string{"05 [kill server-ashburn-0 true]", "08 [start server-ashburn-0]"},
		},
		"backup": {
			[]string{"at: 5s, type: kill, target: {role: ingest_backup, of: {rank: 1}}"},
			[]string{"05 [kill server-chicago-1 false]"},
		},
		"replica source": {
			[]string{"at: 5s, type: kill, target: {role: replica_source, of: {rank: 1}}"},
			[]string{"05 [kill server-san-jose-0 false]"},
		},
		"holders": {
			[]string{"at: 5s, type: kill, target: {role: server, holding: {rank: 1}}"},
			[]string{"05 [kill server-san-jose-0 false]", "05 [kill server-san-jose-1 false]"},
		},
		"full server": {
			[]string{"at: 5s, type: kill, target: {role: full_server, region: 0}"},
			[]string{"05 [kill server-ashburn-1 false]"},
		},
		"overlapping partitions": {
			[]string{
				"at: 5s, type: partition, target: {role: ingest_owner, of: {rank: 1}}, for: 10s, direction: inbound",
				"at: 10s, type: partition, target: {role: ingest_owner, of: {rank: 1}}, for: 10s, direction: outbound",
			},
			[]string{
				"05 [partition server-ashburn-0 {true false false}]", "10 [partition server-ashburn-0 {true true false}]",
				"15 [partition server-ashburn-0 {false true false}]", "20 [partition server-ashburn-0 {false false false}]",
			},
		},
		"link delay": {
			[]string{"at: 5s, type: link_delay, regions: [0, 1], rtt: 300ms, for: 2s"},
			[]string{"05 [delay 300]", "05 [delay 300]", "07 [delay 13]", "07 [delay 13]"},
		},
	} {
		if actual := runSchedule(t, test.events...); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: operations = %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestAnswerAfterTheFaultSelectsNoVictim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := plantest.NewPlan(t, "at: 20s, type: kill, target: {role: ingest_owner, of: {rank: 1}}")
		clock := p.NewClock()
		injector := &Injector{Plan: p, GetStream: func(ctx context.Context, stream string) (client.StreamStatus, error) {
			if clock.GetElapsed() < 19*time.Second {
				return getFakeStream(ctx, stream)
			}
			clock.SleepUntil(ctx, 22*time.Second)
			return client.StreamStatus{Owner: "server-chicago-1"}, ctx.Err()
		}}
		victims, err := injector.selectVictims(t.Context(), clock, 0)
		if len(victims) != 1 || victims[0].ID != "server-ashburn-0" || clock.GetElapsed() > 20*time.Second {
			t.Errorf("victims at %v = %v, %v; expected the former owner by 20s", clock.GetElapsed(), victims, err)
		}
	})
}

func TestGroupTargetsHitTheExpectedNodeCount(t *testing.T) {
	for target, expected := range map[string]int{
		"{region: 1}": 6, "{role: metadata}": 3, "{role: directory, region: 2}": 3,
		"{role: server, count: 4}": 4, "{role: host, count: 2}": 18,
	} {
		if operations := runSchedule(t, "at: 5s, type: kill, target: "+target); len(operations) != expected {
			t.Errorf("target %s: operations = %q, expected %d", target, operations, expected)
		}
	}
}

func TestPartitionOfARegionKeepsItsInternalLinks(t *testing.T) {
	operations := runSchedule(t, "at: 5s, type: partition, target: {region: 1}, for: 5s")
	if expected := "05 [partition server-chicago-0 {true true true}]"; !slices.Contains(operations, expected) {
		t.Fatalf("operations = %q, expected to contain %q", operations, expected)
	}
}
