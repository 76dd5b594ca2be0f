package rollout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
)

const (
	serverCapacityBps = 25_000_000_000
	drainTime         = 90 * time.Second
	restartTime       = 15 * time.Second
)

// fakeFleet is an Admin whose servers take drainTime and restartTime.
type fakeFleet struct {
	t             *testing.T
	mu            sync.Mutex
	status        api.ClusterStatus
	servers       map[string]*api.ServerStatus
	restartCounts map[string]int
	// brokenID is a server that does not return from its restart.
	brokenID string
	// crashCounts has the number of drains of a server that end with a crash.
	crashCounts map[string]int
	// maxAbsentCount is the largest number of servers that have been out of service at once.
	maxAbsentCount int
}

func newFakeFleet(t *testing.T, loadShare float64, regionSizes ...int) *fakeFleet {
	f := &fakeFleet{t: t, servers: make(map[string]*api.ServerStatus), restartCounts: make(map[string]int)}
	for regionIndex, size := range regionSizes {
		region := api.RegionStatus{Servers: make([]api.ServerStatus, size)}
		for index := range region.Servers {
			id := fmt.Sprintf("server-%d-%d", regionIndex, index)
			region.Servers[index] = api.ServerStatus{
				ID: id, State: api.NodeServing, FailureDomain: id, StartedAt: time.Now().Add(-time.Hour),
				CapacityBps: serverCapacityBps, ReservedBps: int64(loadShare * serverCapacityBps),
			}
			f.servers[id] = &region.Servers[index]
		}
		f.status.Regions = append(f.status.Regions, region)
	}
	return f
}

func (f *fakeFleet) GetClusterStatus(context.Context) (api.ClusterStatus, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	status := api.ClusterStatus{Unconfirmed: f.status.Unconfirmed}
	for _, region := range f.status.Regions {
		status.Regions = append(status.Regions, api.RegionStatus{Servers: slices.Clone(region.Servers)})
	}
	return status, nil
}

func (f *fakeFleet) GetServerStatus(_ context.Context, id string) (api.ServerStatus, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Now().Unix()%7 == 0 {
		return api.ServerStatus{}, errors.New("the directory node is restarting")
	}
	return *f.servers[id], nil
}

func (f *fakeFleet) DrainServer(_ context.Context, id string) (api.ServerStatus, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if server := f.servers[id]; server.State == api.NodeServing {
		server.State = api.NodeDraining
		if f.crashCounts[id] > 0 {
			f.crashCounts[id]--
			f.setStateAfter(restartTime, server, api.NodeServing)
		} else {
			f.setStateAfter(drainTime, server, api.NodeDrained)
		}
	}
	absentCount := 0
	for _, server := range f.servers {
		if server.State != api.NodeServing {
			absentCount++
		}
	}
	f.maxAbsentCount = max(f.maxAbsentCount, absentCount)
	return *f.servers[id], nil
}

func (f *fakeFleet) setStateAfter(delay time.Duration, server *api.ServerStatus, state api.NodeState) {
	time.AfterFunc(delay, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if server.State = state; state == api.NodeServing {
			server.StartedAt = time.Now()
		}
	})
}

func (f *fakeFleet) restartServer(_ context.Context, target api.ServerStatus) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	server := f.servers[target.ID]
	if server.State != api.NodeDrained {
		f.t.Errorf("%s is restarted while %s, expected drained", server.ID, server.State)
	}
	f.restartCounts[server.ID]++
	if server.State = api.NodeDown; server.ID != f.brokenID {
		f.setStateAfter(restartTime, server, api.NodeServing)
	}
	return nil
}

func (f *fakeFleet) restartAll(ctx context.Context, startedBefore time.Time) error {
	return RestartServers(ctx, Options{
		Admin: f, Share: 0.1, Timeout: 10 * time.Minute, StartedBefore: startedBefore, RestartServer: f.restartServer, PrintLine: func(string, ...any) {},
	})
}

func (f *fakeFleet) checkEachRestartedOnce() {
	for id := range f.servers {
		if f.restartCounts[id] != 1 {
			f.t.Errorf("%s has restarted %d times, expected 1", id, f.restartCounts[id])
		}
	}
}

func TestFleetOf1200RestartsInElevenBatchesAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet, startedAt := newFakeFleet(t, 0.65, 156, 96, 108, 72, 96, 144, 84, 48, 108, 84, 72, 60, 36, 36), time.Now()
		if err := fleet.restartAll(t.Context(), time.Time{}); err != nil {
			t.Fatal(err)
		}
		fleet.checkEachRestartedOnce()
		if batchCount := time.Since(startedAt) / (drainTime + restartTime); batchCount > 11 || fleet.maxAbsentCount > 120 {
			t.Errorf("%d batches of up to %d servers, expected at most 11 of 120", batchCount, fleet.maxAbsentCount)
		}
	})
}

func TestBatchLeavesRoomAndTwoFailureDomains(t *testing.T) {
	for name, testCase := range map[string]struct {
		loadShare     float64
		regionSizes   []int
		change        func(f *fakeFleet)
		expectedCount int
	}{
		"idle":                      {0, []int{20, 20}, nil, 20},
		"busy":                      {0.7, []int{20, 20}, nil, 4},
		"full":                      {0.8, []int{20, 20}, nil, 0},
		"regions with one server":   {0.1, []int{1, 1, 1, 1}, nil, 2},
		"two servers":               {0, []int{2}, nil, 0},
		"busy with a server down":   {0.7, []int{20}, func(f *fakeFleet) { f.servers["server-0-5"].State = api.NodeDown }, 1},
		"a full and an idle region": {0, []int{10, 10}, func(f *fakeFleet) { f.servers["server-0-0"].ReservedBps = 8 * serverCapacityBps }, 6},
		"last server of a domain": {0, []int{4}, func(f *fakeFleet) {
			for _, id := range []string{"server-0-1", "server-0-2", "server-0-3"} {
				f.servers[id].FailureDomain = "x"
			}
		}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			fleet := newFakeFleet(t, testCase.loadShare, testCase.regionSizes...)
			if testCase.change != nil {
				testCase.change(fleet)
			}
			pendingIDs, _, _ := selectServers(fleet.status, time.Time{})
			batch := PlanBatch(fleet.status, pendingIDs, 0.5)
			if len(batch) != testCase.expectedCount {
				t.Errorf("batch has %d servers, expected %d", len(batch), testCase.expectedCount)
			}
			if name == "last server of a domain" && slices.ContainsFunc(batch, func(server api.ServerStatus) bool { return server.FailureDomain != "x" }) {
				t.Errorf("batch %v leaves one failure domain, expected two", batch)
			}
		})
	}
}

func TestServerThatDoesNotReturnStopsTheRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 0.3, 20, 20)
		fleet.brokenID = "server-0-0"
		if err := fleet.restartAll(t.Context(), time.Time{}); err == nil || !strings.Contains(err.Error(), `"server-0-0" is down`) {
			t.Errorf("error is %v, expected one that names the server", err)
		}
		if len(fleet.restartCounts) != 4 {
			t.Errorf("%d servers have restarted, expected only the first batch of 4", len(fleet.restartCounts))
		}
	})
}

func TestInterruptedRunResumesWithItsDrainedServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet, startedAt := newFakeFleet(t, 0.3, 20, 20), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
		defer cancel()
		if err := fleet.restartAll(ctx, time.Time{}); err == nil {
			t.Fatal("the interrupted run has no error")
		}
		if err := fleet.restartAll(t.Context(), startedAt); err != nil {
			t.Fatal(err)
		}
		fleet.checkEachRestartedOnce()
		if fleet.maxAbsentCount > 4 {
			t.Errorf("%d servers were out of service at once, expected at most 4", fleet.maxAbsentCount)
		}
	})
}

func TestNewRunLeavesADrainedServerAndNamesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 0.3, 5)
		fleet.servers["server-0-3"].State = api.NodeDrained
		if err := fleet.restartAll(t.Context(), time.Time{}); err == nil || !strings.Contains(err.Error(), "server-0-3 (drained)") {
			t.Errorf("error is %v, expected one that names the drained server", err)
		}
		if fleet.restartCounts["server-0-3"] != 0 || len(fleet.restartCounts) != 4 {
			t.Errorf("restarts are %v, expected those of the 4 other servers", fleet.restartCounts)
		}
	})
}

func TestNoBatchStartsWithoutEtcd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 0.3, 5)
		fleet.status.Unconfirmed = true
		if err := fleet.restartAll(t.Context(), time.Time{}); err == nil || !strings.Contains(err.Error(), "etcd is unreachable") || fleet.maxAbsentCount > 0 {
			t.Errorf("error is %v after %d drains, expected no drain and an error that names etcd", err, fleet.maxAbsentCount)
		}
	})
}

func TestServerThatCrashesDuringItsDrainStillGetsTheCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 0.3, 5, 5)
		fleet.crashCounts = map[string]int{"server-0-1": 1}
		if err := fleet.restartAll(t.Context(), time.Time{}); err != nil {
			t.Fatal(err)
		}
		fleet.checkEachRestartedOnce()
		fleet.crashCounts["server-0-1"] = 2
		if err := fleet.restartAll(t.Context(), time.Time{}); !errors.Is(err, ErrRestarted) {
			t.Errorf("RestartServers after two crashes = %v, expected %v", err, ErrRestarted)
		}
	})
}

func TestServerThatFailsAfterItsBatchStopsTheRun(t *testing.T) {
	for expected, state := range map[string]api.NodeState{"is disk-fault": api.NodeDiskFault, "has started again": api.NodeServing} {
		for _, serverCount := range []int{3, 5} { // With three, the failure is seen after the last batch.
			synctest.Test(t, func(t *testing.T) {
				fleet := newFakeFleet(t, 0.1, serverCount)
				fleet.setStateAfter(5*(drainTime+restartTime)/2, fleet.servers["server-0-0"], state)
				if err := fleet.restartAll(t.Context(), time.Time{}); err == nil || !strings.Contains(err.Error(), `"server-0-0" `+expected) {
					t.Errorf("error is %v, expected that server-0-0 %s", err, expected)
				}
				if len(fleet.restartCounts) != 3 {
					t.Errorf("%d servers have restarted, expected the 3 whose batches began before the failure", len(fleet.restartCounts))
				}
			})
		}
	}
}

func TestResumedRunRestartsADrainedServerThatHasStartedSince(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 0.3, 5)
		fleet.servers["server-0-3"].State, fleet.servers["server-0-3"].StartedAt = api.NodeDrained, time.Now()
		if err := fleet.restartAll(t.Context(), time.Now().Add(-time.Minute)); err != nil {
			t.Fatal(err)
		}
		fleet.checkEachRestartedOnce()
	})
}
