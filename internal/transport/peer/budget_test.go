package peer_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/peer"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

func TestRedialsBackOffUntilThePeerConnects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := newFabric()
		options := fabric.NewOptions("a")
		var dialCount atomic.Int64
		options.Dial = func(context.Context, string) (net.Conn, error) {
			dialCount.Add(1)
			return nil, errors.New("connection refused")
		}
		a, receivedByA := startMessenger(t, options)
		for range 6000 {
			a.SendMessage("b", wrapperspb.Int64(0), nil)
			time.Sleep(10 * time.Millisecond)
		}
		if actual := dialCount.Load(); actual < 60 || actual > 130 {
			t.Errorf("%d dials in a minute, expected 60 to 130", actual)
		}
		b, _ := startMessenger(t, fabric.NewOptions("b"))
		dialCount.Store(0)
		b.SendMessage("a", wrapperspb.Int64(0), nil)
		time.Sleep(101 * time.Millisecond)
		receivedByA.mu.Lock()
		defer receivedByA.mu.Unlock()
		if len(receivedByA.numbers) == 0 && dialCount.Load() == 0 {
			t.Error("the session still waits 100 ms after the peer's connection, expected its start")
		}
	})
}

func hangDial(ctx context.Context, _ string) (net.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestQueuesOfStalledPeersShareALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := []cluster.Member{{ID: "a"}}
		for index := range 20 {
			members = append(members, cluster.Member{ID: cluster.NodeID(fmt.Sprint("peer-", index))})
		}
		options := peertest.NewFabric(members...).NewOptions("a")
		options.Dial = hangDial
		a, _ := startMessenger(t, options)
		payload := make([]byte, 1<<20)
		for range 2 { // The end of the sessions frees the limit.
			queuedMiB := 0
			for _, member := range members[1:] {
				count := 0
				for a.SendMessage(member.ID, wrapperspb.Int64(0), payload) {
					count++
				}
				if queuedMiB += count; count < 8 {
					t.Errorf("%d MiB are queued for %s, expected at least 8", count, member.ID)
				}
			}
			if queuedMiB < 1024 || queuedMiB > 1024+20*9 {
				t.Errorf("%d MiB are queued, expected 1,024 and at most 9 more for each peer", queuedMiB)
			}
			time.Sleep(10 * time.Second)
		}
	})
}

func TestBurstsOfHTTPRequestsReuseTheirConnections(t *testing.T) {
	// Each dial starts timers that are already due, and with the race detector Go crashes if two threads of one bubble do that at once.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		fabric := newFabric()
		server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) })}
		listener := fabric.StartNetwork(t, "b").Listen("test")
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		options := fabric.NewOptions("a")
		var dialCount, pendingCount atomic.Int64
		dial := options.Dial
		options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			defer pendingCount.Add(-1)
			if dialCount.Add(1); pendingCount.Add(1) > 32 {
				t.Error("33 dials are in flight, expected at most 32")
			}
			time.Sleep(10 * time.Millisecond)
			return dial(ctx, address)
		}
		transport := peer.NewNetwork(options).NewHTTPTransport("test")
		defer transport.CloseIdleConnections()
		for range 3 {
			var requests sync.WaitGroup
			for range 100 {
				requests.Go(func() {
					request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://b/", nil)
					if response, err := transport.RoundTrip(request); err != nil {
						t.Error(err)
					} else {
						response.Body.Close()
					}
				})
			}
			requests.Wait()
			synctest.Wait()
		}
		if dialCount.Load() != 100 {
			t.Errorf("%d dials for three bursts of 100 requests, expected 100", dialCount.Load())
		}
	})
}

func TestStalledHandshakesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := newFabric()
		_, received := startMessenger(t, fabric.NewOptions("b"))
		options := fabric.NewOptions("a")
		member, _ := options.Roster.GetRoster().GetMember("b")
		var closedCount atomic.Int64
		for range 4096 + 9 {
			connection, err := options.Dial(t.Context(), member.PeerAddress)
			if err != nil {
				t.Fatal(err)
			}
			go func() {
				_, _ = connection.Read(make([]byte, 1))
				closedCount.Add(1)
			}()
		}
		a, _ := startMessenger(t, options)
		a.SendMessage("b", wrapperspb.Int64(0), nil)
		if received.checkCounts(t, 1, 0); closedCount.Load() != 10 {
			t.Errorf("%d stalled connections are closed, expected 10", closedCount.Load())
		}
	})
}
