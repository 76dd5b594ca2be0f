package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

// stallingBody returns one byte after each byteDelay, and falls silent at stallAt.
type stallingBody struct {
	io.ReadCloser
	request    *http.Request
	byteDelay  time.Duration
	stallAt    time.Time
	recordByte func()
}

func (b stallingBody) Read(buffer []byte) (int, error) {
	if !timing.SleepFor(b.request.Context(), b.byteDelay) || time.Now().After(b.stallAt) {
		_, err := hangRequest(b.request)
		return 0, err
	}
	b.recordByte()
	return b.ReadCloser.Read(buffer[:1])
}

// newStallingNode starts a body that would take 5 s, and pauses after stallDelay. It calls recordByte
// for the headers and for each byte.
func newStallingNode(stallDelay, bodyTimeout time.Duration, recordByte func()) fakeNode {
	return newSequenceNode(func(request *http.Request) (*http.Response, error) {
		response, err := addHeaders(serveNextSegment, api.HeaderBodyTimeout, fmt.Sprint(bodyTimeout.Milliseconds()))(request)
		response.Body = stallingBody{response.Body, request, 200 * time.Millisecond, time.Now().Add(stallDelay), recordByte}
		recordByte()
		return response, err
	}, hangHandshake)
}

// newDistantNode needs one roundTrip each for its TCP handshake, its TLS handshake and its response.
func newDistantNode(roundTrip time.Duration, node fakeNode) fakeNode {
	return func(request *http.Request) (*http.Response, error) {
		ctx := request.Context()
		trace := httptrace.ContextClientTrace(ctx)
		if trace.GetConn(request.Host); timing.SleepFor(ctx, roundTrip) {
			trace.ConnectDone("tcp", request.Host, nil)
		}
		if !timing.SleepFor(ctx, roundTrip) {
			return nil, ctx.Err()
		}
		return newDelayedNode(roundTrip, node)(request)
	}
}

// The viewer's server and up to two of its three standbys fail, each in a random way.
func TestViewerHasASegmentOrARefusalByItsDeadlineAfterAnyFailures(t *testing.T) {
	for seed := range uint64(2000) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
			viewer, transport := startViewer(t, map[string]fakeNode{
				"a": addHeaders(serveNextSegment, api.HeaderStandby, "http://s0, http://s1, http://s2"),
			}, "a", "d0", "d1")
			expectDelivery(t, viewer, "a", 10)
			var lastByteAt atomic.Pointer[time.Time]
			recordByte := func() { lastByteAt.Store(new(time.Now())) }
			recordByte()
			failedNodes := []fakeNode{nil, hangRequest, hangHandshake, newRejectingNode(http.StatusBadGateway, "", 0)}
			if transport.setNode("a", failedNodes[random.IntN(len(failedNodes))]); random.IntN(2) == 0 {
				transport.setNode("a", newStallingNode(drawDuration(4*time.Second), drawDuration(5*time.Second), recordByte))
			}
			failedCount := random.IntN(3)
			for index := range failedCount {
				transport.setNode(fmt.Sprint("s", index), failedNodes[random.IntN(len(failedNodes))])
			}
			runningNodes := []fakeNode{serveNextSegment, newRejectingNode(http.StatusServiceUnavailable, api.ProblemNoCapacity, time.Second)}
			transport.setNode(fmt.Sprint("s", failedCount), newDistantNode(drawDuration(100*time.Millisecond), runningNodes[random.IntN(2)]))

			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			viewer.options.OnRetry = func(cause error, _ time.Duration) {
				if problem, isProblem := errors.AsType[*Problem](cause); isProblem && problem.Type == api.ProblemNoCapacity {
					cancel()
				}
			}
			_, _ = viewer.ReceiveSegment(ctx) // It ends with a segment, the refusal or the timeout.
			if actual := time.Since(*lastByteAt.Load()); actual > resumeBound {
				t.Fatalf("seed %d: outcome %v after the last byte, expected at most %v; requests:\n%s",
					seed, actual, resumeBound, strings.Join(transport.listURLs(), "\n"))
			}
		})
	}
}

func TestResumeLeavesADistantServerTimeToAnswer(t *testing.T) {
	for _, failedNode := range []fakeNode{nil, hangRequest} {
		synctest.Test(t, func(t *testing.T) {
			viewer, transport := startViewer(t, map[string]fakeNode{
				"d": newSequenceNode(newRedirectingNode("a"), newRedirectingNode("far")),
				"a": serveNextSegment, "far": newDistantNode(350*time.Millisecond, serveNextSegment),
			}, "d")
			expectDelivery(t, viewer, "a", 10)
			transport.setNode("a", failedNode)
			if _, elapsed := expectDelivery(t, viewer, "far", 11); elapsed > resumeBound || len(transport.requests) != 5 {
				t.Errorf("resume took %v with the requests %q, expected one attempt within %v", elapsed, transport.listURLs(), resumeBound)
			}
		})
	}
}

func TestViewerGivesUpAFirstSegmentThatAPauseDelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bodyTimeout = 5500 * time.Millisecond
		viewer, transport := startViewer(t, map[string]fakeNode{
			"d": newSequenceNode(newRedirectingNode("a"), newRedirectingNode("b")),
			"a": newStallingNode(3500*time.Millisecond, bodyTimeout, func() {}), "b": serveNextSegment,
		}, "d")
		time.AfterFunc(bodyTimeout+time.Millisecond, func() {
			if urls := transport.listURLs(); len(urls) != 3 {
				t.Errorf("requests after the body timeout = %v, expected a lookup, a join and its retry", urls)
			}
		})
		if _, elapsed := expectDelivery(t, viewer, "b", 10); elapsed > 3500*time.Millisecond+DefaultStallTimeout {
			t.Errorf("join took %v, expected at most the stall timeout after the pause at 3.5s", elapsed)
		}
	})
}

// Every second poll takes 5.5 s.
func TestSlowServerThatSendsInterimResponsesKeepsItsViewer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pollCount := 0
		viewer, transport := startViewer(t, map[string]fakeNode{"a": func(request *http.Request) (*http.Response, error) {
			if pollCount++; pollCount%2 == 0 {
				for range 2 {
					if time.Sleep(2500 * time.Millisecond); request.Header.Get("Keep-Alive") == api.AcceptProcessing {
						_ = httptrace.ContextClientTrace(request.Context()).Got1xxResponse(http.StatusProcessing, nil) // It returns nil.
					}
				}
				time.Sleep(500 * time.Millisecond)
			}
			return serveNextSegment(request)
		}}, "a", "d")
		for number := range uint64(20) {
			expectDelivery(t, viewer, "a", 10+number)
		}
		if len(transport.requests) != 20 {
			t.Errorf("requests = %v, expected one for each of 20 segments", transport.listURLs())
		}
	})
}
