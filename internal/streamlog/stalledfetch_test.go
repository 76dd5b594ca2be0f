package streamlog

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
)

// stalledWriter is the response of a client that reads nothing.
type stalledWriter struct {
	*httptest.ResponseRecorder
	disconnected <-chan struct{}
}

// stallingEgress blocks the body of a stalledWriter until its request ends.
type stallingEgress struct{ Egress }

func (e stallingEgress) WriteBody(ctx context.Context, writer http.ResponseWriter, class egress.Class, body []byte, deadline time.Time) error {
	if stalled, isStalled := writer.(stalledWriter); isStalled {
		select {
		case <-ctx.Done():
		case <-stalled.disconnected:
		}
		return net.ErrClosed
	}
	return e.Egress.WriteBody(ctx, writer, class, body, deadline)
}

func TestStalledFetchesBlockNoOtherFetch(t *testing.T) {
	const segmentCount, ownAddress = 300, "192.0.2.1:1"
	for name, test := range map[string]struct {
		getAddress func(index int) string
		delay      time.Duration
	}{
		"another address": {func(int) string { return "192.0.2.2:1" }, time.Second},
		"one IPv6 prefix": {func(index int) string { return fmt.Sprintf("[2001:db8::%x]:1", index) }, time.Second},
		"many addresses":  {func(index int) string { return fmt.Sprintf("10.0.%d.%d:1", index/256, index%256) }, 10 * time.Second},
		"own address":     {func(int) string { return ownAddress }, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 1, 2)
				c.servers[0].stop()
				c.wrapEgress = func(inner Egress) Egress { return stallingEgress{inner} }
				server := c.startServer(0, memfs.New())
				for index := range segmentCount + 1 {
					if response := server.serveRequest(newUpload("a", index, make([]byte, 600))); response.Code != http.StatusCreated {
						t.Fatalf("upload %d = %d %s, expected 201", index, response.Code, response.Body)
					}
					time.Sleep(time.Second)
				}
				ctx, cancel := context.WithCancel(t.Context())
				var fetches sync.WaitGroup
				defer fetches.Wait()
				defer cancel()
				for index := range segmentCount {
					request := httptest.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("/v1/streams/%s/segments/%d", testStream, index+1), nil)
					request.RemoteAddr = test.getAddress(index)
					fetches.Go(func() { server.mux.ServeHTTP(stalledWriter{httptest.NewRecorder(), ctx.Done()}, request) })
					synctest.Wait()
				}
				time.Sleep(test.delay)
				if response := server.fetchSegment(segmentCount + 1); response.Code != http.StatusOK {
					t.Errorf("fetch = %d %s, expected 200", response.Code, response.Body)
				}
			})
		})
	}
}

// stallReads blocks every read of the server's disk until the test ends.
func (s *testServer) stallReads(t *testing.T) {
	s.disk.SetFault(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead {
			<-t.Context().Done()
		}
		return nil
	})
}

func TestStalledDiskDelaysNoFetchAndLosesItsStreams(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		c.servers[0].publishSegments(t, 0, 99)
		c.servers[0].endBroadcast(t, "a")
		owner, _ := c.getHolders()
		owner.stallReads(t)
		var fetches sync.WaitGroup
		var answeredCount atomic.Int64
		for number := range uint64(100) {
			fetches.Go(func() {
				if owner.fetchSegment(number+1).Code == http.StatusOK {
					answeredCount.Add(1)
				}
			})
		}
		t.Cleanup(fetches.Wait)
		time.Sleep(readTimeout)
		if actual := answeredCount.Load(); actual != 100 {
			t.Errorf("%d fetches got 200 within %v, expected 100", actual, readTimeout)
		}
		time.Sleep(10 * time.Second)
		if c.getBystander() != owner {
			t.Errorf("record = %+v, expected it not to name the stalled server", c.metadata.getRecord(testStream))
		}
	})
}
