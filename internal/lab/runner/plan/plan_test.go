package plan

import (
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/baseline"
	"bitlark.example/bitlark/internal/lab/workload"
)

func readSpec(t *testing.T, name string, scale float64, hostCount int) Spec {
	t.Helper()
	text, err := os.ReadFile("../../../../workloads/" + name)
	if err != nil {
		t.Fatal(err)
	}
	spec := Spec{Workload: text, Scale: scale, SegmentBytes: 1500, Access: workload.NewDefaultAccess(), Policy: baseline.Flags{Policy: "bitlark", Scheduler: "auto"}}
	for host := range hostCount {
		spec.Hosts = append(spec.Hosts, fmt.Sprint("host-", host))
	}
	return spec
}

func buildPlan(t *testing.T, spec Spec) *Plan {
	t.Helper()
	p, err := New(spec)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestFullScaleLayoutSpreadsNodesOverDistinctLowPorts(t *testing.T) {
	spec := readSpec(t, "full-scale.yaml", 1, 256)
	spec.LoadHostCount = 96
	p := buildPlan(t, spec)
	addresses, serverCounts := make(map[string]bool), make(map[int]int)
	for _, node := range p.Nodes {
		for port := PortPublic; port <= PortEtcdPrivate; port++ {
			if addresses[node.GetAddress(port)] || node.BasePort+int(port) >= portLimit {
				t.Fatalf("address %s of %s is in use or above the port limit", node.GetAddress(port), node.ID)
			}
			addresses[node.GetAddress(port)] = true
		}
		if node.Role == cluster.RoleServer {
			serverCounts[node.Host]++
		}
	}
	for host := range spec.Hosts {
		serverCount, workerCount := serverCounts[host], len(p.ListWorkers(host))
		if isLoadHost := host < spec.LoadHostCount; isLoadHost != (workerCount > 0) || isLoadHost != (serverCount == 0) || serverCount > 8 {
			t.Fatalf("host %d has %d servers and %d workers, expected either workers or 1 to 8 servers", host, serverCount, workerCount)
		}
	}
}

func TestDirectoryAndMetadataHostsRunNothingElse(t *testing.T) {
	spec := readSpec(t, "full-scale.yaml", 0.1, 40)
	spec.DirectoryHosts, spec.MetadataHosts = true, true
	p := buildPlan(t, spec)
	for _, dedicated := range p.ListNodes(func(node Node) bool { return node.Role != cluster.RoleServer }) {
		nodes := p.ListNodes(func(node Node) bool { return node.Host == dedicated.Host })
		if workers := p.ListWorkers(dedicated.Host); len(nodes) != 1 || len(workers) != 0 {
			t.Errorf("host of %s has %d nodes and %d workers, expected 1 and 0", dedicated.ID, len(nodes), len(workers))
		}
	}
}

func TestInterleavedRegionsHaveAtMostOneServerOnEachHost(t *testing.T) {
	spec := readSpec(t, "full-scale.yaml", 0.5, 160)
	spec.InterleaveRegions = true
	p := buildPlan(t, spec)
	for host := range spec.Hosts {
		nodes, regions := p.ListNodes(func(node Node) bool { return node.Host == host }), make(map[int]bool)
		if len(nodes) < 4 || len(nodes) > 5 {
			t.Fatalf("host %d has %d nodes, expected 4 or 5", host, len(nodes))
		}
		for _, node := range nodes {
			if node.Role == cluster.RoleServer && regions[node.Region] {
				t.Fatalf("host %d has two servers of region %d, expected at most one", host, node.Region)
			}
			regions[node.Region] = node.Role == cluster.RoleServer
		}
	}
}

func TestEveryViewerHasOneWorkerAndSmallStreamsStayWithTheirBroadcaster(t *testing.T) {
	p := buildPlan(t, readSpec(t, "raid.yaml", 0.01, 2))
	workers := make(map[int]int)
	for worker := range p.GetWorkerCount() {
		shards, viewers := p.AssignViewers(worker)
		if len(viewers) == 0 || len(viewers) > 2*connectionsPerWorker {
			t.Errorf("worker %d has %d viewers, expected 1 to %d", worker, len(viewers), 2*connectionsPerWorker)
		}
		for _, viewer := range viewers {
			if other, isAssigned := workers[viewer.Index]; isAssigned {
				t.Fatalf("viewer %d runs in workers %d and %d", viewer.Index, other, worker)
			}
			workers[viewer.Index] = worker
			if shard := shards[viewer.Stream]; shard.Count == 1 && shard.GetHome() != worker {
				t.Fatalf("viewer %d runs in worker %d, expected %d", viewer.Index, worker, shard.GetHome())
			}
			if viewer.Origin == workload.OriginRaid && worker < p.BackgroundWorkers.Count {
				t.Fatalf("raid viewer %d runs in background worker %d", viewer.Index, worker)
			}
		}
	}
	for viewer := range p.Scenario.GenerateViewers() {
		if _, isAssigned := workers[viewer.Index]; !isAssigned {
			t.Fatalf("viewer %d has no worker", viewer.Index)
		}
	}
}

func TestArrivalsOnOneHostRunInTheirOwnWorkers(t *testing.T) {
	p := buildPlan(t, readSpec(t, "raid.yaml", 0.01, 1))
	assignedCount, expectedCount := 0, 0
	for worker := range p.GetWorkerCount() {
		shards, viewers := p.AssignViewers(worker)
		assignedCount += len(viewers)
		for _, viewer := range viewers {
			shard := shards[viewer.Stream]
			isArrival := viewer.Origin == workload.OriginChurn && !p.IsRaidWorker(shard.GetHome())
			if p.IsArrivalWorker(worker) != isArrival {
				t.Fatalf("viewer %+v runs in worker %d, whose IsArrivalWorker is %t", viewer, worker, !isArrival)
			}
			if worker != shard.GetHome() && shard.IsOnlyWorker(shard.GetHome()) {
				t.Fatalf("stream %d counts as local to worker %d, although worker %d has a viewer", viewer.Stream, shard.GetHome(), worker)
			}
		}
	}
	for range p.Scenario.GenerateViewers() {
		expectedCount++
	}
	if assignedCount != expectedCount {
		t.Fatalf("the workers have %d viewers, expected %d", assignedCount, expectedCount)
	}
}

func TestRandomFaultsFollowTheSeedAndWipeOneDiskAtATime(t *testing.T) {
	listEvents := func(seed uint64) []workload.Event {
		spec := readSpec(t, "faults/random.yaml", 0.005, 1)
		spec.Seed, spec.RandomFaultInterval = &seed, time.Second
		return buildPlan(t, spec).Scenario.Events
	}
	if !reflect.DeepEqual(listEvents(1), listEvents(1)) || reflect.DeepEqual(listEvents(1), listEvents(2)) {
		t.Fatal("schedules are not equal for one seed and different for two")
	}
	wipeCount := 0
	for seed := range uint64(10) {
		var nextWipeAt time.Duration
		for _, event := range listEvents(seed) {
			if !event.WipeDisk {
				continue
			}
			if event.At < nextWipeAt {
				t.Fatalf("seed %d wipes a disk at %v, expected no wipe before %v", seed, event.At, nextWipeAt)
			}
			wipeCount, nextWipeAt = wipeCount+1, event.At+repairTime
		}
	}
	if wipeCount < 10 {
		t.Fatalf("10 seeds wipe %d disks, expected at least 10", wipeCount)
	}
}

func TestEveryFaultWorkloadHasAPlan(t *testing.T) {
	entries, err := os.ReadDir("../../../../workloads/faults")
	if err != nil || len(entries) == 0 {
		t.Fatalf("found %d fault workloads, error %v", len(entries), err)
	}
	for _, entry := range entries {
		t.Run(entry.Name(), func(t *testing.T) { buildPlan(t, readSpec(t, "faults/"+entry.Name(), 0.005, 2)) })
	}
}

func TestInvalidSettingsAreNamed(t *testing.T) {
	for expected, modify := range map[string]func(*Spec){
		"distinct":        func(spec *Spec) { spec.Hosts = []string{"a", "a"} },
		"directory-hosts": func(spec *Spec) { spec.DirectoryHosts = true },
		"load-hosts":      func(spec *Spec) { spec.LoadHostCount = 2 },
		"segment-bytes":   func(spec *Spec) { spec.SegmentBytes = 40 },
		"warm-up":         func(spec *Spec) { spec.WarmUp = time.Second },
		"random-faults":   func(spec *Spec) { spec.RandomFaultInterval = time.Millisecond },
		"targets host 2": func(spec *Spec) {
			spec.Workload = append(spec.Workload, "  - {at: 1s, type: kill, target: {host: 2}}\n"...)
		},
	} {
		spec := readSpec(t, "faults.yaml", 0.005, 2)
		modify(&spec)
		if _, err := New(spec); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one that contains %q", err, expected)
		}
	}
}
