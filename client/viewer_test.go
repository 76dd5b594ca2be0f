package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
)

func startViewer(t *testing.T, nodes map[string]fakeNode, directories ...string) (*Viewer, *fakeTransport) {
	t.Helper()
	transport := &fakeTransport{nodes: nodes}
	viewer, err := NewViewer(ViewerOptions{DirectoryURLs: buildBaseURLs(directories...), Stream: "Chess", ExactJoins: true, Transport: transport})
	if err != nil {
		t.Fatal(err)
	}
	return viewer, transport
}

// expectDelivery returns the delivery and the time that ReceiveSegment took.
func expectDelivery(t *testing.T, viewer *Viewer, server string, number uint64) (Delivery, time.Duration) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	startedAt := time.Now()
	delivery, err := viewer.ReceiveSegment(ctx)
	if err != nil || delivery.Server != server || delivery.Number != number {
		t.Fatalf("ReceiveSegment = segment %d from %q, %v; expected segment %d from %q", delivery.Number, delivery.Server, err, number, server)
	}
	return delivery, time.Since(startedAt)
}

func expectURLs(t *testing.T, transport *fakeTransport, expected ...string) {
	t.Helper()
	if actual := transport.listURLs(); !slices.Equal(actual, expected) {
		t.Fatalf("requests =\n%s\nexpected\n%s", strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
}

func TestViewerJoinsResumesAndLeaves(t *testing.T) {
	viewer, transport := startViewer(t, map[string]fakeNode{
		"d": newSequenceNode(newRedirectingNode("a"), newRedirectingNode("b")), "a": serveNextSegment, "b": serveNextSegment,
	}, "stopped", "d")
	expectDelivery(t, viewer, "a", 10)
	expectDelivery(t, viewer, "a", 11)
	transport.setNode("a", nil)
	expectDelivery(t, viewer, "b", 12)
	if err := viewer.Close(t.Context()); err != nil {
		t.Fatal(err)
	}
	const path = "/v1/streams/chess/live"
	expectURLs(t, transport, "http://stopped"+path, "http://d"+path, "http://a"+path,
		"http://a"+path+"?after=10&token=a", "http://a"+path+"?after=11&token=a",
		"http://stopped"+path+"?after=11&token=a", "http://d"+path+"?after=11&token=a", "http://b"+path+"?after=11&token=a",
		"http://b"+path+"?after=12&token=b")
	if method := transport.requests[8].Method; method != http.MethodDelete {
		t.Errorf("last method = %s, expected DELETE", method)
	}
	if _, err := viewer.ReceiveSegment(t.Context()); !errors.Is(err, ErrClosed) {
		t.Errorf("ReceiveSegment after Close = %v, expected ErrClosed", err)
	}
}

func TestViewerResumesAfterFault(t *testing.T) {
	stallBody := func(request *http.Request) (*http.Response, error) {
		response, err := serveNextSegment(request)
		reader, writer := io.Pipe()
		context.AfterFunc(request.Context(), func() { writer.CloseWithError(context.Canceled) })
		response.Body = reader
		return response, err
	}
	corruptBody := func(request *http.Request) (*http.Response, error) {
		response, err := serveNextSegment(request)
		response.Body = io.NopCloser(strings.NewReader("other bytes"))
		return response, err
	}
	refuseStale := newRejectingNode(http.StatusServiceUnavailable, api.ProblemStaleReplica, time.Second)
	for name, testCase := range map[string]struct {
		server, ownDirectories fakeNode
		limit                  time.Duration
	}{
		"paused server":   {hangRequest, newRedirectingNode("b"), 3 * time.Second},
		"stalled body":    {stallBody, newRedirectingNode("b"), 3 * time.Second},
		"corrupt body":    {corruptBody, newRedirectingNode("b"), 0},
		"killed region":   {nil, nil, 200 * time.Millisecond},
		"paused region":   {hangRequest, hangRequest, 4600 * time.Millisecond},
		"isolated region": {refuseStale, newRedirectingNode("a"), 4 * time.Second},
		"refusing region": {refuseStale, refuseStale, 4 * time.Second},
		"rejected token":  {newRejectingNode(http.StatusUnauthorized, api.ProblemUnauthorized, 0), newRedirectingNode("b"), 0},
		"redirect loop":   {newRedirectingNode("a"), newRedirectingNode("b"), 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				viewer, transport := startViewer(t, map[string]fakeNode{
					"d0": newRedirectingNode("a"), "far": newRedirectingNode("b"), "a": serveNextSegment, "b": serveNextSegment,
				}, "d0", "d1", "d2", "far", "farther")
				expectDelivery(t, viewer, "a", 10)
				transport.setNode("a", testCase.server)
				for _, host := range []string{"d0", "d1", "d2"} {
					transport.setNode(host, testCase.ownDirectories)
				}
				if _, elapsed := expectDelivery(t, viewer, "b", 11); elapsed > testCase.limit {
					t.Errorf("resume took %v of virtual time, expected at most %v", elapsed, testCase.limit)
				}
			})
		})
	}
}

func TestViewerReachesEveryDirectory(t *testing.T) {
	hosts := []string{"d0", "d1", "d2", "d3", "d4", "d5"}
	for _, healthyHost := range hosts {
		synctest.Test(t, func(t *testing.T) {
			nodes := map[string]fakeNode{"a": serveNextSegment}
			for _, host := range hosts {
				nodes[host] = hangRequest
			}
			nodes[healthyHost] = newRedirectingNode("a")
			viewer, _ := startViewer(t, nodes, hosts...)
			expectDelivery(t, viewer, "a", 10)
		})
	}
}

func TestViewerJoinsOverloadedCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := newDelayedNode(5*time.Second, newRedirectingNode("a"))
		nodes := map[string]fakeNode{"d0": directory, "d1": directory, "a": newDelayedNode(5*time.Second, serveNextSegment)}
		viewer, transport := startViewer(t, nodes, "d0", "d1")
		if _, elapsed := expectDelivery(t, viewer, "a", 10); elapsed != 10*time.Second || len(transport.requests) > 4 {
			t.Errorf("join took %v and requests %v, expected 10s and at most 4", elapsed, transport.listURLs())
		}
	})
}

func TestViewerHonorsRetryAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refuse := newRejectingNode(http.StatusServiceUnavailable, api.ProblemNoCapacity, 3*time.Second)
		viewer, _ := startViewer(t, map[string]fakeNode{
			"d": newSequenceNode(refuse, refuse, refuse, newRedirectingNode("a")), "a": serveNextSegment, "far": hangRequest,
		}, "d", "far")
		if _, elapsed := expectDelivery(t, viewer, "a", 10); elapsed != 9*time.Second {
			t.Errorf("join took %v, expected three delays of 3s", elapsed)
		}
	})
}

func TestViewerLimitsItsRequestRate(t *testing.T) {
	replyEmpty := func(request *http.Request) (*http.Response, error) {
		response, err := serveNextSegment(request)
		response.StatusCode = http.StatusNoContent
		return response, err
	}
	for name, node := range map[string]fakeNode{
		"refused connection": nil, "redirect loop": newRedirectingNode("d"), "immediate 204": replyEmpty,
		"offline":     newRejectingNode(http.StatusNotFound, api.ProblemStreamOffline, 0),
		"bad gateway": newRejectingNode(http.StatusBadGateway, "", 0),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				viewer, transport := startViewer(t, map[string]fakeNode{"d": node}, "d")
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				for ctx.Err() == nil {
					_, _ = viewer.ReceiveSegment(ctx)
				}
				limit := 130
				if name == "redirect loop" {
					limit *= 11
				}
				if requestCount := len(transport.requests); requestCount < 30 || requestCount > limit {
					t.Errorf("%d requests in a minute, expected 30 to %d", requestCount, limit)
				}
			})
		})
	}
}

func TestViewerReportsGapAndEnd(t *testing.T) {
	skipSegments := func(request *http.Request) (*http.Response, error) {
		response, err := serveNextSegment(request)
		response.Header.Set(api.HeaderGap, "7-9")
		response.Header.Set(api.HeaderDiscontinuity, "1")
		return response, err
	}
	viewer, _ := startViewer(t, map[string]fakeNode{
		"a": newSequenceNode(skipSegments, newRejectingNode(http.StatusGone, api.ProblemBroadcastEnded, 0)),
	}, "a")
	if delivery, _ := expectDelivery(t, viewer, "a", 10); delivery.Gap != (Gap{7, 9}) || !delivery.Discontinuity {
		t.Errorf("gap = %v, discontinuity = %v; expected {7 9}, true", delivery.Gap, delivery.Discontinuity)
	}
	if _, err := viewer.ReceiveSegment(t.Context()); !errors.Is(err, ErrBroadcastEnded) {
		t.Errorf("ReceiveSegment = %v, expected ErrBroadcastEnded", err)
	}
}

func TestSwitchInterruptsHeldRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, transport := startViewer(t, map[string]fakeNode{
			"d": newRedirectingNode("a"), "a": newSequenceNode(serveNextSegment, hangRequest, serveNextSegment),
		}, "d")
		expectDelivery(t, viewer, "a", 10)
		time.AfterFunc(time.Second, func() { _ = viewer.SwitchStream("go") })
		if delivery, elapsed := expectDelivery(t, viewer, "a", 10); delivery.Stream != "go" || elapsed != time.Second {
			t.Errorf("delivery of stream %q after %v, expected go after 1s", delivery.Stream, elapsed)
		}
		if actual, expected := transport.listURLs()[3], "http://a/v1/streams/go/live?token=a"; actual != expected {
			t.Errorf("switch request = %s, expected %s", actual, expected)
		}
	})
}

func FuzzResponseHeaders(f *testing.F) {
	f.Add(`</v1/streams/a/live?after=1>; rel="next"`, "3-4")
	f.Add(`<http://a/>; rel=prev, <//b/x>; rel=next`, "4-3")
	f.Add(`<%zz>; rel="next"`, "-")
	f.Fuzz(func(t *testing.T, link, gapText string) {
		base, _ := http.NewRequest(http.MethodGet, "http://base/v1", nil)
		if next, err := parseNextLink(base.URL, http.Header{"Link": {link}}); err == nil && !next.IsAbs() {
			t.Errorf("Link %q resolved to the relative URL %q", link, next)
		}
		if gap, err := parseGap(gapText); err == nil && (gapText != "") != (gap.CountSegments() > 0) {
			t.Errorf("gap %q has %d segments", gapText, gap.CountSegments())
		}
	})
}

// replayTransport returns one prepared response for every request, without allocating.
type replayTransport struct {
	response *http.Response
	content  string
	body     strings.Reader
}

func (r *replayTransport) RoundTrip(*http.Request) (*http.Response, error) {
	r.body.Reset(r.content)
	return r.response, nil
}

func newReplayViewer() *Viewer {
	request, _ := http.NewRequest(http.MethodGet, "http://a/v1/streams/chess/live", nil)
	response, _ := addHeaders(serveNextSegment, api.HeaderBodyTimeout, "4700")(request)
	content, _ := io.ReadAll(response.Body)
	transport := &replayTransport{response: response, content: string(content)}
	response.Body, response.ContentLength = io.NopCloser(&transport.body), int64(len(content))
	viewer, _ := NewViewer(ViewerOptions{DirectoryURLs: []string{"http://a"}, Stream: "chess", Transport: transport})
	return viewer
}

func TestPollReusesItsRequestAndContext(t *testing.T) {
	viewer := newReplayViewer()
	if actual := testing.AllocsPerRun(100, func() {
		if _, err := viewer.ReceiveSegment(t.Context()); err != nil {
			t.Fatal(err)
		}
	}); actual > 4 {
		t.Errorf("a poll makes %v allocations, expected at most 4", actual)
	}
}

func TestCanceledCallKeepsTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, transport := startViewer(t, map[string]fakeNode{
			"d": newRedirectingNode("a"), "a": newSequenceNode(serveNextSegment, hangRequest, serveNextSegment),
		}, "d")
		expectDelivery(t, viewer, "a", 10)
		transport.setNode("d", nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := viewer.ReceiveSegment(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("ReceiveSegment = %v, expected the error of its context", err)
		}
		expectDelivery(t, viewer, "a", 11)
	})
}

func BenchmarkViewerNext(b *testing.B) {
	viewer := newReplayViewer()
	b.ReportAllocs()
	for b.Loop() {
		if _, err := viewer.ReceiveSegment(b.Context()); err != nil {
			b.Fatal(err)
		}
	}
}
