package delivery

import (
	"context"
	"net/http"
	"net/netip"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestNewestSegmentOfABacklogIsInTimeOnALinkNearTheBitrate(t *testing.T) {
	for name, testCase := range map[string]struct {
		ratio float64
		sizes []int // In percent of shapedSegmentSize.
	}{
		"at the bitrate":    {1, []int{100, 100, 100}},
		"below the bitrate": {0.85, []int{93, 84, 84}}, // Like schedule 113 of TestViewersOnShapedLinksMeetEveryDeadline.
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWithCapacity(t, 1000*shapedBitrateBps, func(t *testing.T, f *fixture) {
				f.saveShapedSegment()
				var failures []string
				viewer := &shapedViewer{
					f: f, kind: measuringClient, isAdequate: testCase.ratio >= 1, trace: []string{name},
					getRateBps:    func() int64 { return int64(testCase.ratio * shapedBitrateBps) },
					recordFailure: func(message string) { failures = append(failures, message) },
				}
				viewer.transport = f.startNetwork().newTransport(1, viewer.getRateBps)
				ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
				defer cancel()
				var viewers sync.WaitGroup
				viewers.Go(func() { viewer.watchStream(ctx) })
				time.Sleep(3 * time.Second)
				for _, percent := range testCase.sizes {
					time.Sleep(time.Millisecond)
					f.saveSegmentOfSize(shapedStream, shapedBitrateBps, segmentDuration, shapedSegmentSize*percent/100)
				}
				if viewers.Wait(); viewer.deliveryCount < 2 {
					t.Fatalf("the viewer got %d segments, expected a part of the backlog: %v", viewer.deliveryCount, viewer.trace)
				}
				assertPromise := func(t testing.TB) {
					for _, failure := range failures {
						t.Error(failure)
					}
				}
				if testCase.ratio < 1 {
					assertPromise(t)
				} else {
					knownissue.ExpectFailure(t, assertPromise)
				}
			})
		})
	}
}

func TestResetBodyIsRefusedOnlyToItsOwnViewer(t *testing.T) {
	for name, testCase := range map[string]struct {
		// address repeats the join of the viewer at 192.0.2.1, whose body has been reset.
		address  byte
		expected int
	}{
		"same viewer at another address":     {2, http.StatusServiceUnavailable},
		"another viewer at the same address": {1, http.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWithCapacity(t, 100*shapedBitrateBps, func(t *testing.T, f *fixture) {
				f.saveShapedSegment()
				network := f.startNetwork()
				if _, isComplete := f.receiveOnLink(network, shapedJoinURL, 20*time.Second); isComplete {
					t.Fatal("a body of 20s is complete, expected a reset")
				}
				transport := network.newTransport(testCase.address, func() int64 { return 100 * shapedBitrateBps })
				defer transport.CloseIdleConnections()
				response, err := (&http.Client{Transport: transport}).Get(replaceServer(shapedJoinURL, "b"))
				if err != nil {
					t.Fatal(err)
				}
				response.Body.Close()
				knownissue.ExpectFailure(t, func(t testing.TB) {
					if response.StatusCode != testCase.expected {
						t.Errorf("status = %d, expected %d", response.StatusCode, testCase.expected)
					}
				})
				time.Sleep(time.Second) // The links finish their last packets.
			})
		})
	}
}

func TestRepetitionOfALostRequestIsRefusedWithoutAnAnnouncement(t *testing.T) {
	for name, testCase := range map[string]struct {
		address            string
		delay              time.Duration
		losesAnnouncements bool
	}{
		"at a server that is cut off": {"192.0.2.1", time.Millisecond, true},
		"after the end of the slot":   {"192.0.2.1", timeouts.SlotLease + timeouts.SilenceTimeout + maintenanceInterval, false},
		"from a loopback address":     {"127.0.0.1", time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWithCapacity(t, 100*shapedBitrateBps, func(t *testing.T, f *fixture) {
				for _, server := range f.servers {
					server.options.GetClientAddress = func(*http.Request) netip.Addr { return netip.MustParseAddr(testCase.address) }
				}
				f.saveShapedSegment()
				if _, isComplete := f.receiveOnLink(f.startNetwork(), shapedJoinURL, 20*time.Second); isComplete {
					t.Fatal("a body of 20s is complete, expected a reset")
				}
				if time.Sleep(testCase.delay); testCase.losesAnnouncements {
					f.servers["b"].lostRequests.Clear()
				}
				response := f.sendRequest(http.MethodGet, replaceServer(shapedJoinURL, "b"))
				knownissue.ExpectFailure(t, func(t testing.TB) {
					if response.Code != http.StatusServiceUnavailable {
						t.Errorf("status = %d, expected 503", response.Code)
					}
				})
				time.Sleep(time.Second) // The link finishes its last packet.
			})
		})
	}
}
