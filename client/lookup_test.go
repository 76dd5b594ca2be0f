package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// addDeadline makes the segment after each response of node due remainingTime after its request.
func addDeadline(node fakeNode, remainingTime time.Duration) fakeNode {
	return func(request *http.Request) (*http.Response, error) {
		response, err := node(request)
		response.Header.Set(api.HeaderDeadline, fmt.Sprint("next=", remainingTime.Milliseconds()))
		return response, err
	}
}

func TestViewerMeetsDeadlineWhenTwoOfThreeRegionsFail(t *testing.T) {
	for name, failedNode := range map[string]fakeNode{"paused": hangRequest, "killed": nil} {
		for _, remainingTime := range []time.Duration{2 * time.Second, 5200 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				hosts := []string{"d0", "d1", "d2", "d3", "d4", "d5", "d6", "d7", "d8"}
				viewer, transport := startViewer(t, map[string]fakeNode{
					"d0": newRedirectingNode("a"), "a": addDeadline(serveNextSegment, remainingTime), "b": serveNextSegment,
				}, hosts...)
				expectDelivery(t, viewer, "a", 10)
				transport.setNode("a", failedNode)
				for index, host := range hosts {
					transport.setNode(host, map[bool]fakeNode{false: failedNode, true: newRedirectingNode("b")}[index >= 6])
				}
				if _, elapsed := expectDelivery(t, viewer, "b", 11); elapsed > remainingTime-minWait {
					t.Errorf("%s regions: resume took %v, expected to leave %v of %v", name, elapsed, minWait, remainingTime)
				}
			})
		}
	}
}

func TestJoinPassesPausedDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, _ := startViewer(t, map[string]fakeNode{"d0": hangRequest, "d1": newRedirectingNode("a"), "a": serveNextSegment}, "d0", "d1")
		if _, elapsed := expectDelivery(t, viewer, "a", 10); elapsed != maxHedgeDelay {
			t.Errorf("join took %v, expected %v", elapsed, maxHedgeDelay)
		}
	})
}

func TestViewerUsesTokenOfRefusal(t *testing.T) {
	refuseAndRenew := func(request *http.Request) (*http.Response, error) {
		response, err := newRejectingNode(http.StatusServiceUnavailable, api.ProblemNoCapacity, time.Second)(request)
		response.Header.Set("Link", `</v1/streams/chess/live?after=10&token=renewed>; rel="next"`)
		return response, err
	}
	synctest.Test(t, func(t *testing.T) {
		viewer, transport := startViewer(t, map[string]fakeNode{
			"d": newSequenceNode(newRedirectingNode("a"), refuseAndRenew, newRedirectingNode("b")), "a": serveNextSegment, "b": serveNextSegment,
		}, "d")
		expectDelivery(t, viewer, "a", 10)
		transport.setNode("a", nil)
		expectDelivery(t, viewer, "b", 11)
		if expected := "http://d/v1/streams/chess/live?after=10&token=renewed"; !slices.Contains(transport.listURLs(), expected) {
			t.Errorf("requests = %v, expected %s", transport.listURLs(), expected)
		}
	})
}

// TestRepeatedStallsLengthenTheTimeout has a cluster in which every second poll takes 5.5 s.
func TestRepeatedStallsLengthenTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serve, pollCount := addDeadline(serveNextSegment, 5200*time.Millisecond), 0
		viewer, _ := startViewer(t, map[string]fakeNode{
			"d": newRedirectingNode("a"),
			"a": func(request *http.Request) (*http.Response, error) {
				if pollCount++; pollCount%2 == 0 {
					select {
					case <-time.After(5500 * time.Millisecond):
					case <-request.Context().Done():
						return nil, context.Cause(request.Context())
					}
				}
				return serve(request)
			},
		}, "d")
		stallCount := 0
		viewer.options.OnRetry = func(error, time.Duration) { stallCount++ }
		for number := range uint64(20) {
			expectDelivery(t, viewer, "a", 10+number)
		}
		if stallCount != urgentStallCount+1 {
			t.Errorf("%d reconnects for 20 segments, expected %d", stallCount, urgentStallCount+1)
		}
	})
}

// TestViewerEscapesRedirectsToFailedRegions has a directory node that takes the failure of all
// other regions for its own isolation.
func TestViewerEscapesRedirectsToFailedRegions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, transport := startViewer(t, map[string]fakeNode{
			"d": newRedirectingNode("a"), "a": addDeadline(serveNextSegment, 6*time.Second), "b": serveNextSegment, "failed": hangRequest,
		}, "d")
		expectDelivery(t, viewer, "a", 10)
		transport.setNode("a", nil)
		transport.setNode("d", func(request *http.Request) (*http.Response, error) {
			return newRedirectingNode(map[bool]string{false: "failed", true: "b"}[request.URL.Query().Has(api.QueryHops)])(request)
		})
		if _, elapsed := expectDelivery(t, viewer, "b", 11); elapsed > 4*time.Second {
			t.Errorf("resume took %v, expected one timeout", elapsed)
		}
	})
}

func TestRefusedViewerKeepsAskingTheOnlyLiveRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := []string{"d0", "d1", "d2", "d3", "d4", "d5", "d6", "d7", "d8"}
		viewer, transport := startViewer(t, map[string]fakeNode{"d0": newRedirectingNode("a"), "a": serveNextSegment, "b": serveNextSegment}, hosts...)
		expectDelivery(t, viewer, "a", 10)
		transport.setNode("a", nil)
		for _, host := range hosts {
			transport.setNode(host, hangRequest)
		}
		const outage = 30 * time.Second
		transport.setNode("d3", newRejectingNode(http.StatusServiceUnavailable, api.ProblemNoCapacity, time.Second))
		time.AfterFunc(outage, func() { transport.setNode("d3", newRedirectingNode("b")) })
		if _, elapsed := expectDelivery(t, viewer, "b", 11); elapsed > outage+2*time.Second {
			t.Errorf("resume took %v, expected at most 2s more than the outage of %v", elapsed, outage)
		}
	})
}

func TestViewerWaitsForDirectoryThatStartsAfterOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := []string{"d0", "d1", "d2", "d3"}
		viewer, transport := startViewer(t, map[string]fakeNode{"d0": newRedirectingNode("a"), "a": serveNextSegment, "b": serveNextSegment}, hosts...)
		expectDelivery(t, viewer, "a", 10)
		transport.setNode("a", nil)
		transport.setNode("d0", nil)
		var heldCount atomic.Int32
		time.AfterFunc(5*time.Second, func() {
			for _, host := range hosts {
				transport.setNode(host, func(request *http.Request) (*http.Response, error) {
					heldCount.Add(1)
					time.Sleep(1800 * time.Millisecond)
					return newRedirectingNode("b")(request)
				})
			}
		})
		if expectDelivery(t, viewer, "b", 11); heldCount.Load() != 1 {
			t.Errorf("starting directory nodes held %d lookups, expected 1", heldCount.Load())
		}
	})
}

func TestViewerMeetsDeadlineWhileTheLastRegionNamesADeadServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const remainingTime = 4 * time.Second
		viewer, transport := startViewer(t, map[string]fakeNode{
			"d0": newRedirectingNode("a"), "a": addDeadline(serveNextSegment, remainingTime), "b": serveNextSegment,
		}, "d0", "d1", "d2", "d3", "d4", "d5", "d6", "d7", "d8")
		expectDelivery(t, viewer, "a", 10)
		transport.setNode("a", nil)
		transport.setNode("d0", nil)
		noticedAt := time.Now().Add(1500 * time.Millisecond)
		for _, host := range []string{"d6", "d7", "d8"} {
			transport.setNode(host, func(request *http.Request) (*http.Response, error) {
				if time.Now().Before(noticedAt) {
					return newRedirectingNode("a")(request)
				}
				return newRedirectingNode("b")(request)
			})
		}
		if _, actual := expectDelivery(t, viewer, "b", 11); actual > remainingTime {
			t.Errorf("resume took %v, expected at most %v", actual, remainingTime)
		}
	})
}

func TestViewerLimitsRefusedConnectionsInAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage = 2 * time.Minute
		viewer, transport := startViewer(t, map[string]fakeNode{
			"d0": newRedirectingNode("a"), "a": addDeadline(serveNextSegment, 6*time.Second), "b": serveNextSegment,
		}, "d0", "d1", "d2", "d3", "d4", "d5", "d6", "d7", "d8")
		expectDelivery(t, viewer, "a", 10)
		transport.setNode("a", nil)
		transport.setNode("d0", nil)
		var longestDelay time.Duration
		viewer.options.OnRetry = func(_ error, delay time.Duration) { longestDelay = max(longestDelay, delay) }
		ctx, cancel := context.WithTimeout(t.Context(), outage)
		defer cancel()
		_, _ = viewer.ReceiveSegment(ctx) // It ends with ctx.
		if rate := float64(len(transport.requests)) / outage.Seconds(); rate > 0.9 || longestDelay > 2*time.Second {
			t.Errorf("%.2f requests a second and delays up to %v, expected at most 0.9 and 2s", rate, longestDelay)
		}
	})
}
