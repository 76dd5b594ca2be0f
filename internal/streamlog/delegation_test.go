package streamlog

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// refuseStarts restarts server with a link that has no room for a start.
func (c *testCluster) refuseStarts(server *testServer) *testServer {
	defer func() { c.changeOptions = nil }()
	return c.restartWithOptions(server, func(options *Options) {
		options.HasRoomForSaves = func(context.Context, int64) bool { return false }
	})
}

// overloadServer restarts server, and gives it enough streams and CPU use to refuse starts.
func (c *testCluster) overloadServer(server *testServer, hasRoomForSaves func(context.Context, int64) bool) *testServer {
	var usedCores atomic.Int64
	server = c.restartWithOptions(server, func(options *Options) {
		options.GetCPUUsage = func() cpu.Usage { return cpu.Usage{UsedCores: float64(usedCores.Load()), MaxCores: 1} }
		options.HasRoomForSaves = func(ctx context.Context, saveBps int64) bool {
			return usedCores.Load() == 0 || hasRoomForSaves == nil || hasRoomForSaves(ctx, saveBps)
		}
	})
	c.changeOptions = nil
	for index := range minOverloadStreamCount {
		if _, err := server.OpenBroadcast(c.t.Context(), fmt.Sprintf("running-%d-%d", server.index, index), testKey, "a"); err != nil {
			c.t.Fatal(err)
		}
	}
	usedCores.Store(1)
	time.Sleep(utilizationPeriod)
	return server
}

func newFirstFile() ingest.Upload {
	upload := ingest.Upload{Stream: testStream, Key: testKey, Body: []byte("body")}
	upload.Run.Name = 1
	upload.BroadcastID = upload.Run.GetBroadcastPrefix()
	return upload
}

func expectStartRefusal(t *testing.T, err error) {
	t.Helper()
	if problem, _ := errors.AsType[*api.Problem](err); problem == nil || problem.Type != api.ProblemNoCapacity {
		t.Errorf("start = %v, expected no-capacity", err)
	}
}

func TestServerWithoutCPUTimeDelegatesAStart(t *testing.T) {
	for name, layout := range map[string][2]int{"own region": {1, 3}, "another region": {3, 1}} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, layout[0], layout[1])
				c.refuseStarts(c.servers[1])
				entry := c.overloadServer(c.servers[0], nil)
				if _, err := entry.UploadSegment(t.Context(), newFirstFile()); err != nil {
					t.Fatal(err)
				}
				if owner, _ := c.getHolders(); owner.index != 2 {
					t.Errorf("the owner is server %d, expected server 2, the only one with room", owner.index)
				}
			})
		})
	}
}

// The first files of a run can be far smaller than its later ones.
func TestForwarderOfADelegatedRunReservesItsDeclaredBitrate(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		entry, upload := c.overloadServer(c.servers[0], nil), newFirstFile()
		upload.Duration = 2 * time.Second
		for ; upload.Index < 5; upload.Index++ {
			if _, err := entry.UploadSegment(t.Context(), upload); err != nil {
				t.Fatal(err)
			}
			time.Sleep(2 * time.Second)
			if actual, expected := entry.link.getForwardedBps(), entry.options.MaxBitrateBps; actual != expected {
				t.Fatalf("forwardedBps = %d after file %d, expected %d", actual, upload.Index, expected)
			}
		}
		time.Sleep(3 * time.Second)
		if actual := entry.link.getForwardedBps(); actual != 0 {
			t.Errorf("forwardedBps = %d after the last file, expected 0", actual)
		}
	})
}

// The publisher may stay, and a directory node sends no upload to an owner in another region.
func TestServerWithAFullLinkDelegatesNoStart(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 1)
		entry, request := c.refuseStarts(c.servers[0]), newUpload("a", 0, makeBody("a", 0))
		request.Header.Set(api.HeaderRequestID, "7")
		expectProblem(t, entry.serveRequest(request), http.StatusServiceUnavailable, api.ProblemNoCapacity)
		_, err := entry.OpenBroadcast(t.Context(), testStream, testKey, "a")
		expectStartRefusal(t, err)
		_, err = entry.UploadSegment(t.Context(), newFirstFile())
		expectStartRefusal(t, err)
	})
}

func TestStartIsRefusedIfItCannotBeDelegated(t *testing.T) {
	for _, cause := range []string{"full link", "full servers", "local start", "native upload"} {
		t.Run(cause, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 1, 2)
				if cause == "full servers" {
					c.overloadServer(c.servers[1], nil)
				}
				entry := c.overloadServer(c.servers[0], func(context.Context, int64) bool { return cause != "full link" })
				upload := newFirstFile()
				upload.FollowsOwner, upload.RequiresLocalStart = true, cause == "local start"
				if cause == "native upload" {
					upload.Run, upload.BroadcastID = ownership.RunFile{}, "a"
				}
				_, err := entry.UploadSegment(t.Context(), upload)
				expectStartRefusal(t, err)
				_, err = entry.OpenBroadcast(t.Context(), testStream, testKey, "a")
				expectStartRefusal(t, err)
			})
		})
	}
}

func TestRefusedStartsShareABudgetOfDelegateCalls(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		var callCount atomic.Int64
		c.restartWithOptions(c.servers[1], func(options *Options) {
			options.HasRoomForSaves = func(context.Context, int64) bool { callCount.Add(1); return false }
		})
		entry, startedAt := c.overloadServer(c.servers[0], nil), time.Now()
		for range 4 * maxDelegateCallsPerSecond {
			_, err := entry.UploadSegment(t.Context(), newFirstFile())
			expectStartRefusal(t, err)
		}
		if actual, limit := callCount.Load(), int64((1+time.Since(startedAt).Seconds())*maxDelegateCallsPerSecond); actual == 0 || actual > limit {
			t.Errorf("the other server has got %d calls, expected 1 to %d", actual, limit)
		}
	})
}
