package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

// nearbyExchangeTime is a handshake and a request in the viewer's own region.
const nearbyExchangeTime = 45 * time.Millisecond

// addDelay makes each response of node arrive after delay.
func addDelay(node fakeNode, delay time.Duration) fakeNode {
	return func(request *http.Request) (*http.Response, error) {
		if !timing.SleepFor(request.Context(), delay) {
			return nil, context.Cause(request.Context())
		}
		return node(request)
	}
}

// stallingBody falls silent at stallAt.
type stallingBody struct {
	io.ReadCloser
	request *http.Request
	stallAt time.Time
}

func (b stallingBody) Read(buffer []byte) (int, error) {
	if time.Now().After(b.stallAt) {
		_, err := hangRequest(b.request)
		return 0, err
	}
	return b.ReadCloser.Read(buffer)
}

// newStallingNode is newSlowNode with a body that falls silent after stallDelay.
func newStallingNode(transferTime, stallDelay time.Duration) fakeNode {
	return func(request *http.Request) (*http.Response, error) {
		response, err := newSlowNode(transferTime)(request)
		response.Body = stallingBody{response.Body, request, time.Now().Add(stallDelay)}
		return response, err
	}
}

// newUnreliableNode treats each request in a random way, except that it holds and then refuses a last
// resume. Its segment is due at dueAt, and it names no abort time.
func newUnreliableNode(random *rand.Rand, dueAt time.Time) fakeNode {
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	return func(request *http.Request) (*http.Response, error) {
		remainingTime := time.Until(dueAt)
		if remainingTime < minResumeTime+distantPathTime {
			refuse := newRejectingNode(http.StatusServiceUnavailable, api.ProblemSlowLink, time.Second)
			return addDelay(refuse, api.ParseViewerHints(request.Header).Wait+nearbyExchangeTime)(request)
		}
		nodes := []fakeNode{
			hangRequest, newRedirectingNode("b"), newRejectingNode(http.StatusBadGateway, "", 0),
			newSlowNode(drawDuration(8 * time.Second)), newStallingNode(2*time.Second, drawDuration(2*time.Second)),
		}
		response, err := addDelay(nodes[random.IntN(len(nodes))], drawDuration(remainingTime+time.Second))(request)
		if err == nil {
			response.Header.Set(api.HeaderDeadline, fmt.Sprint("body=", remainingTime.Milliseconds()))
		}
		return response, err
	}
}

func TestViewerHasASegmentOrARefusalByItsDeadlineAfterAnyFailures(t *testing.T) {
	for seed := range uint64(2000) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			remainingTime := time.Duration(400+random.IntN(5600)) * time.Millisecond
			directory := addDelay(newRedirectingNode("b"), nearbyExchangeTime)
			viewer, transport := startViewer(t, map[string]fakeNode{
				"d0": newRedirectingNode("a"), "d1": directory, "a": addDeadline(serveNextSegment, remainingTime),
			}, "d0", "d1")
			expectDelivery(t, viewer, "a", 10)
			dueAt := time.Now().Add(remainingTime)
			transport.setNode("d0", []fakeNode{directory, hangRequest, nil}[random.IntN(3)])
			transport.setNode("a", newUnreliableNode(random, dueAt))
			transport.setNode("b", newUnreliableNode(random, dueAt))
			// A redirect by the viewer's own server would move the deadline.
			viewer.isRedirected = true

			ctx, cancel := context.WithDeadline(t.Context(), dueAt)
			defer cancel()
			viewer.options.OnRetry = func(cause error, _ time.Duration) {
				if problem, isProblem := errors.AsType[*Problem](cause); isProblem && problem.Type == api.ProblemSlowLink {
					cancel()
				}
			}
			if _, err := viewer.ReceiveSegment(ctx); errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("seed %d: no segment and no refusal within %v; requests:\n%s", seed, remainingTime, strings.Join(transport.listURLs(), "\n"))
			}
		})
	}
}

func TestResumeLeavesADistantServerTimeToAnswer(t *testing.T) {
	for minTime, failedNode := range map[time.Duration]fakeNode{500 * time.Millisecond: nil, 700 * time.Millisecond: hangRequest} {
		for remainingTime := minTime; remainingTime < 3*time.Second; remainingTime += 50 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				viewer, transport := startViewer(t, map[string]fakeNode{
					"d": newSequenceNode(newRedirectingNode("a"), addDelay(newRedirectingNode("far"), nearbyExchangeTime)),
					"a": addDeadline(serveNextSegment, remainingTime),
					"far": func(request *http.Request) (*http.Response, error) {
						return addDelay(serveNextSegment, api.ParseViewerHints(request.Header).Wait+400*time.Millisecond)(request)
					},
				}, "d")
				expectDelivery(t, viewer, "a", 10)
				transport.setNode("a", failedNode)
				if _, elapsed := expectDelivery(t, viewer, "far", 11); elapsed > remainingTime || len(transport.requests) != 5 {
					t.Errorf("resume took %v of %v with the requests %q, expected one attempt in time", elapsed, remainingTime, transport.listURLs())
				}
			})
		}
	}
}

func TestViewerAllowsNoHoldAfterADeadlineThatHasPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, transport := startViewer(t, map[string]fakeNode{"a": addDeadline(serveNextSegment, -time.Millisecond)}, "a")
		expectDelivery(t, viewer, "a", 10)
		expectDelivery(t, viewer, "a", 11)
		if actual := transport.requests[1].Header.Get(api.HeaderWait); actual != "0" {
			t.Errorf("%s = %q, expected 0", api.HeaderWait, actual)
		}
	})
}

func TestPromptResumesDoNotCountAsCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, transport := startViewer(t, map[string]fakeNode{}, "d")
		for index := range uint64(10) {
			server := fmt.Sprint("server-", index)
			transport.setNode(fmt.Sprint("server-", index-1), hangRequest)
			transport.setNode(server, addDeadline(serveNextSegment, 5700*time.Millisecond))
			transport.setNode("d", newRedirectingNode(server))
			if _, elapsed := expectDelivery(t, viewer, server, 10+index); elapsed > DefaultStallTimeout {
				t.Fatalf("resume %d took %v, expected at most %v", index, elapsed, DefaultStallTimeout)
			}
		}
	})
}

func TestViewerGivesUpAFirstSegmentThatAPauseDelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, _ := startViewer(t, map[string]fakeNode{
			"d": newSequenceNode(newRedirectingNode("a"), newRedirectingNode("b")),
			"a": newStallingNode(4*time.Second, 3500*time.Millisecond), "b": serveNextSegment,
		}, "d")
		if _, elapsed := expectDelivery(t, viewer, "b", 10); elapsed > 5500*time.Millisecond+stallBackoff {
			t.Errorf("join took %v, expected at most the 5.5s of the field first and a backoff", elapsed)
		}
	})
}
