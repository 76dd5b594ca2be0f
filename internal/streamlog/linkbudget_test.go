package streamlog

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// fullLink has no capacity for window fetches.
type fullLink struct {
	Egress
	chargedBytes *atomic.Int64
}

func (l fullLink) ChargeBytes(bytes int) { l.chargedBytes.Add(int64(bytes)) }

func (fullLink) AcquireGrant(context.Context, egress.Class, int, time.Time) error {
	return egress.ErrLinkBusy
}

func (c *testCluster) restartWithOptions(server *testServer, change func(*Options)) *testServer {
	server.stop()
	c.changeOptions = change
	return c.startServer(server.index, memfs.New())
}

func TestUploadsThatAreNotSavedLoseTheirPriorityAtTheForwardingServer(t *testing.T) {
	for name, isRepeated := range map[string]bool{"repeated upload": true, "upload above the bitrate": false} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 3, 1)
				owner, body := c.servers[0], make([]byte, testMaxSegmentBytes)
				index := 0
				for owner.serveRequest(newUpload("a", index, body)).Code == http.StatusCreated {
					index++
				}
				if isRepeated {
					index = 0
				}
				var chargedBytes atomic.Int64
				bystander := c.restartWithOptions(c.getBystander(), func(options *Options) { options.Egress = fullLink{options.Egress, &chargedBytes} })
				for range 50 {
					bystander.serveRequest(newUpload("a", index, body))
				}
				if actual, limit := chargedBytes.Load(), int64(3*len(body)); actual == 0 || actual > limit {
					t.Errorf("the server has forwarded %d bytes ahead of its viewers, expected 1 to %d", actual, limit)
				}
				expectProblem(t, bystander.serveRequest(newUpload("a", index, body)), http.StatusServiceUnavailable, api.ProblemUnavailable)
				time.Sleep(time.Minute)
				if response := bystander.serveRequest(newUpload("b", 0, body)); response.Code != http.StatusCreated {
					t.Errorf("a later upload got %d %s, expected 201", response.Code, response.Body)
				}
			})
		})
	}
}

func TestSavedUploadsKeepTheirPriorityAndAreReservedAtTheForwardingServer(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, 1)
		c.servers[0].publishSegments(t, 0, 0)
		bystander := c.restartWithOptions(c.getBystander(), func(options *Options) { options.Egress = fullLink{options.Egress, new(atomic.Int64)} })
		for index := 1; index <= 30; index++ {
			time.Sleep(2 * time.Second)
			if response := bystander.serveRequest(newUpload("a", index, make([]byte, testBitrateBps/4))); response.Code != http.StatusCreated {
				t.Fatalf("upload %d got %d %s, expected 201", index, response.Code, response.Body)
			}
		}
		if actual := bystander.GetCopyBps(); actual != testBitrateBps {
			t.Errorf("GetCopyBps() = %d, expected %d", actual, testBitrateBps)
		}
		time.Sleep(5 * time.Second)
		if actual := bystander.GetCopyBps(); actual != 0 {
			t.Errorf("GetCopyBps() = %d after the last upload, expected 0", actual)
		}
	})
}

func TestOnlyAStartIsRefusedForTheLink(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, 1)
		var requestedBps atomic.Int64
		server := c.restartWithOptions(c.servers[2], func(options *Options) {
			options.HasRoomForSaves = func(_ context.Context, saveBps int64) bool { requestedBps.Store(saveBps); return false }
		})
		for declaration, expectedBps := range map[string]int64{"3000": 3000, "4000": 4000, "": 1000} {
			request := newUpload("a", 0, make([]byte, 250))
			request.Header.Set(api.HeaderBitrate, declaration)
			expectProblem(t, server.serveRequest(request), http.StatusServiceUnavailable, api.ProblemNoCapacity)
			if actual := requestedBps.Load(); actual != expectedBps {
				t.Errorf("saveBps = %d with the declaration %q, expected %d", actual, declaration, expectedBps)
			}
		}
		c.servers[0].publishSegments(t, 0, 0)
		server.expectSaved(t, "a", 0, http.StatusOK, 1)
		server.publishSegments(t, 1, 1)
	})
}

// An ingress opens a broadcast before it knows the bitrate.
func TestOpeningFitsOnAFullLink(t *testing.T) {
	var err error
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		for _, server := range c.servers {
			c.restartWithOptions(server, func(options *Options) {
				options.HasRoomForSaves = func(_ context.Context, saveBps int64) bool { return saveBps <= testBitrateBps/2 }
			})
		}
		c.servers[0].publishSegments(t, 0, 0)
		_, err = c.servers[1].OpenBroadcast(t.Context(), "opened", testKey, "a")
	})
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if err != nil {
			t.Errorf("opening = %v, expected success, as for the upload of a small segment", err)
		}
	})
}

func TestConcurrentStartsCountOnceForEachStream(t *testing.T) {
	var usage linkUsage
	_, endFirst := usage.beginStart("first", 100)
	if actual, _ := usage.beginStart("first", 100); actual != 0 {
		t.Errorf("otherBps = %d for a repeated start, expected 0", actual)
	}
	if actual, _ := usage.beginStart("second", 10); actual != 100 {
		t.Errorf("otherBps = %d, expected 100", actual)
	}
	endFirst()
	if actual, _ := usage.beginStart("third", 1); actual != 10 {
		t.Errorf("otherBps = %d after the first start, expected 10", actual)
	}
}

func TestUndeclaredStartCountsAsTheMaximumForAConcurrentStart(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		server := c.restartWithOptions(c.servers[0], func(options *Options) {
			options.HasRoomForSaves = func(_ context.Context, saveBps int64) bool { return saveBps < options.MaxBitrateBps }
		})
		admitSmallStart := func(stream string) error {
			_, _, err := server.admitStart(t.Context(), &logpb.SubmitRequest{Stream: stream, Body: []byte("body"), DurationNanos: int64(time.Second)}, false)
			return err
		}
		if err := admitSmallStart("first"); err != nil {
			t.Fatalf("first start = %v, expected nil", err)
		}
		expectStartRefusal(t, admitSmallStart("second"))
	})
}
