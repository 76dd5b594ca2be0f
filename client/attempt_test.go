package client

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// newDelayedNode completes a TLS handshake at once, and responds after delay.
func newDelayedNode(delay time.Duration, node fakeNode) fakeNode {
	return func(request *http.Request) (*http.Response, error) {
		if trace := httptrace.ContextClientTrace(request.Context()); trace != nil {
			trace.TLSHandshakeDone(tls.ConnectionState{}, nil)
		}
		if !timing.SleepFor(request.Context(), delay) {
			return nil, context.Cause(request.Context())
		}
		return node(request)
	}
}

// addHeaders adds pairs of a name and a value to the responses of node.
func addHeaders(node fakeNode, pairs ...string) fakeNode {
	return func(request *http.Request) (*http.Response, error) {
		response, err := node(request)
		for pair := range slices.Chunk(pairs, 2) {
			response.Header.Set(pair[0], pair[1])
		}
		return response, err
	}
}

// serveSlowly sends one byte of the next segment every 500 ms.
func serveSlowly(request *http.Request) (*http.Response, error) {
	response, err := serveNextSegment(request)
	content := response.Body
	reader, writer := io.Pipe()
	response.Body = reader
	go func() {
		var err error
		for err == nil && timing.SleepFor(request.Context(), 500*time.Millisecond) {
			_, err = io.CopyN(writer, content, 1)
		}
		writer.CloseWithError(request.Context().Err())
	}()
	return response, err
}

func TestJoinPassesListenerThatNeverHandshakes(t *testing.T) {
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer paused.Close()
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		response, _ := serveNextSegment(request)
		for name, values := range response.Header {
			writer.Header()[name] = values
		}
		_, _ = io.Copy(writer, response.Body)
	}))
	defer server.Close()
	var causes []error
	viewer, err := NewViewer(ViewerOptions{
		Stream: "chess", ExactJoins: true, Transport: NewViewerTransport(server.Client().Transport.(*http.Transport)),
		OnRetry: func(cause error, _ time.Duration) { causes = append(causes, cause) },
		EntryList: &EntryList{Servers: []EntryServer{
			{URL: "https://" + paused.Addr().String(), Region: "near", Weight: 1}, {URL: server.URL, Region: "far", Weight: 1},
		}},
	})
	if err != nil {
		t.Fatal(err)
	}
	expectDelivery(t, viewer, "", 10)
	if len(causes) == 0 || !errors.Is(causes[0], ErrStalled) {
		t.Errorf("OnRetry causes = %v, expected ErrStalled first", causes)
	}
	abandoned, err := paused.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer abandoned.Close()
	_ = abandoned.SetDeadline(time.Now().Add(30 * time.Second)) // A failure appears in the read.
	if _, err := io.ReadAll(abandoned); err != nil {
		t.Errorf("read of the abandoned connection = %v, expected its end", err)
	}
}

func TestSlowPollCompetesWithStandby(t *testing.T) {
	for standbyDelay, winner := range map[time.Duration]string{time.Second: "near", 2 * time.Second: "a"} {
		synctest.Test(t, func(t *testing.T) {
			viewer, transport := startViewer(t, map[string]fakeNode{
				"a": newSequenceNode(addHeaders(serveNextSegment, api.HeaderStandby, "http://near, http://far"),
					newDelayedNode(4*time.Second, serveNextSegment), serveNextSegment),
				"near": newSequenceNode(newDelayedNode(standbyDelay, serveNextSegment), serveNextSegment),
			}, "a", "d")
			expectDelivery(t, viewer, "a", 10)
			expectDelivery(t, viewer, winner, 11)
			expectDelivery(t, viewer, winner, 12)
			const path = "/v1/streams/chess/live"
			expectURLs(t, transport, "http://a"+path, "http://a"+path+"?after=10&token=a", "http://near"+path+"?after=10&token=a",
				"http://"+winner+path+"?after=11&token="+winner)
		})
	}
}

func TestLateBodyIsAbandonedAndReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, transport := startViewer(t, map[string]fakeNode{"a": newSequenceNode(
			addHeaders(serveSlowly, api.HeaderBodyTimeout, "4200"),
			newRejectingNode(http.StatusServiceUnavailable, api.ProblemSlowLink, 2*time.Second), serveNextSegment,
		)}, "a", "d")
		if _, elapsed := expectDelivery(t, viewer, "a", 10); elapsed != 6200*time.Millisecond {
			t.Errorf("join took %v, expected the body timeout of 4.2s and the hint of 2s", elapsed)
		}
		const joinURL = "http://a/v1/streams/chess/live"
		expectURLs(t, transport, joinURL, joinURL+"?token=a", joinURL+"?token=a")
		for index, expected := range []string{"time=0, size=0", "time=4000, size=8", "time=0, size=0"} {
			if actual := transport.requests[index].Header.Get(api.HeaderTransfer); actual != expected {
				t.Errorf("%s of request %d = %q, expected %q", api.HeaderTransfer, index, actual, expected)
			}
		}
	})
}

func TestViewerFollowsRaid(t *testing.T) {
	announce := func(delay string) fakeNode {
		return addHeaders(serveNextSegment, api.HeaderRaid, "go", api.HeaderRaidDelay, delay)
	}
	full := newRejectingNode(http.StatusServiceUnavailable, api.ProblemNoCapacity, 0)
	offline, ended := newRejectingNode(http.StatusNotFound, api.ProblemStreamOffline, 0), newRejectingNode(http.StatusGone, api.ProblemBroadcastEnded, 0)
	for name, testCase := range map[string]struct {
		isEnabled   bool
		responses   []fakeNode
		expectedURL string
	}{
		"due":            {true, []fakeNode{announce("1500"), announce("0")}, "go/live?token=a"},
		"not enabled":    {false, []fakeNode{announce("0")}, "chess/live?after=10&token=a"},
		"canceled":       {true, []fakeNode{announce("1"), serveNextSegment}, "chess/live?after=11&token=a"},
		"source ends":    {true, []fakeNode{announce("9000"), addHeaders(ended, api.HeaderRaid, "go", api.HeaderRaidDelay, "0")}, "go/live?token=a"},
		"only in 410":    {true, []fakeNode{serveNextSegment, addHeaders(ended, api.HeaderRaid, "go", api.HeaderRaidDelay, "0")}, "go/live?token=a"},
		"target full":    {true, []fakeNode{announce("0"), addHeaders(newRedirectingNode("a"), "Location", "/v1/streams/go/live?token=moved"), full}, "chess/live?after=10&token=a"},
		"target offline": {true, []fakeNode{announce("0"), offline, announce("0")}, "chess/live?after=11&token=a"},
	} {
		t.Run(name, func(t *testing.T) {
			viewer, transport := startViewer(t, map[string]fakeNode{"a": newSequenceNode(append(testCase.responses, serveNextSegment)...)}, "a")
			viewer.options.FollowRaids = testCase.isEnabled
			for len(transport.requests) <= len(testCase.responses) {
				if _, err := viewer.ReceiveSegment(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
			if urls := transport.listURLs(); urls[len(testCase.responses)] != "http://a/v1/streams/"+testCase.expectedURL {
				t.Errorf("requests = %v, expected the last to end with %s", urls, testCase.expectedURL)
			}
		})
	}
}

func TestViewerJoinsAtFetchedEntry(t *testing.T) {
	serveList := api.NewJSONHandler(func(request *http.Request) (EntryList, error) {
		return EntryList{Servers: []EntryServer{{URL: "http://a", Region: request.URL.Query().Get(api.QueryRegion), Weight: 1}}}, nil
	})
	transport := &fakeTransport{nodes: map[string]fakeNode{"a": serveNextSegment, "d": func(request *http.Request) (*http.Response, error) {
		return buildResponse(func(writer http.ResponseWriter) { serveList(writer, request) })
	}}}
	list, err := FetchEntryList(t.Context(), EntryListOptions{URLs: buildBaseURLs("stopped", "d"), Region: "a&b", Transport: transport})
	if err != nil {
		t.Fatal(err)
	}
	viewer, err := NewViewer(ViewerOptions{EntryList: list, DirectoryURLs: buildBaseURLs("d"), Stream: "chess", Transport: transport})
	if err != nil {
		t.Fatal(err)
	}
	expectDelivery(t, viewer, "a", 10)
	expectURLs(t, transport, "http://stopped/v1/entry?region=a%26b", "http://d/v1/entry?region=a%26b", "http://a/v1/streams/chess/live?max_stale=2.5")
}

func TestInvalidEntryListIsRejected(t *testing.T) {
	for _, servers := range [][]EntryServer{nil, {{URL: "http://a"}}, {{URL: "ftp://a", Weight: 1}}} {
		if _, err := NewViewer(ViewerOptions{EntryList: &EntryList{Servers: servers}, Stream: "chess"}); err == nil {
			t.Errorf("NewViewer accepted the entry servers %v", servers)
		}
	}
}

// delayedCloser stands for a process that stalls after the last byte of a body.
type delayedCloser struct{ io.Reader }

func (delayedCloser) Close() error {
	time.Sleep(DefaultStallTimeout + 100*time.Millisecond)
	return nil
}

func TestCompletionCancelsAnAttemptThatStartedAfterTheLastByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, _ := startViewer(t, map[string]fakeNode{"b": hangRequest, "a": func(request *http.Request) (*http.Response, error) {
			response, err := serveNextSegment(request)
			response.Body = delayedCloser{response.Body}
			return response, err
		}}, "a", "b")
		expectDelivery(t, viewer, "a", 10)
		expectDelivery(t, viewer, "a", 11)
	})
}

func TestViewerReturnsToItsServerWhenAnotherRefusesTheRaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, _ := startViewer(t, map[string]fakeNode{
			"d": newSequenceNode(newRedirectingNode("a"), hangRequest),
			"a": newSequenceNode(addHeaders(serveNextSegment, api.HeaderRaid, "go", api.HeaderRaidDelay, "0"), newRedirectingNode("b"), serveNextSegment),
			"b": newDelayedNode(0, newRejectingNode(http.StatusServiceUnavailable, api.ProblemNoCapacity, 0)),
		}, "d")
		viewer.options.FollowRaids = true
		expectDelivery(t, viewer, "a", 10)
		if delivery, elapsed := expectDelivery(t, viewer, "a", 11); delivery.Stream != "chess" || elapsed != 0 {
			t.Errorf("delivery of stream %q after %v, expected chess at once", delivery.Stream, elapsed)
		}
	})
}

func TestPreparedResumeSendsNoRequestBeforeThePollIsOverdue(t *testing.T) {
	t.Parallel()
	for pollDelay, expectedCount := range map[time.Duration]int32{100 * time.Millisecond: 0, time.Minute: 1} {
		var connectionCount, requestCount atomic.Int32
		var standbyURL string
		isConnected := make(chan struct{})
		serveSegment := func(writer http.ResponseWriter, request *http.Request) {
			response, _ := serveNextSegment(request)
			maps.Copy(writer.Header(), response.Header)
			writer.Header().Set(api.HeaderStandby, standbyURL)
			_, _ = io.Copy(writer, response.Body)
		}
		standby := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			serveSegment(writer, request)
		}))
		standby.Config.ConnState = func(_ net.Conn, state http.ConnState) {
			if state == http.StateNew && connectionCount.Add(1) == 1 {
				close(isConnected)
			}
		}
		standby.StartTLS()
		defer standby.Close()
		standbyURL = standby.URL
		own := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has(api.QueryAfter) {
				<-isConnected
				timing.SleepFor(request.Context(), pollDelay)
			}
			serveSegment(writer, request)
		}))
		defer own.Close()
		viewer, err := NewViewer(ViewerOptions{
			Stream: "chess", ExactJoins: true, DirectoryURLs: []string{own.URL}, Transport: NewViewerTransport(own.Client().Transport.(*http.Transport)),
		})
		if err != nil {
			t.Fatal(err)
		}
		expectDelivery(t, viewer, "", 10)
		_, elapsed := expectDelivery(t, viewer, "", 11)
		standby.Close() // It waits for requests that have arrived.
		if isOverdue := elapsed >= timeouts.SilenceTimeout; requestCount.Load() > 0 && !isOverdue || requestCount.Load() < expectedCount {
			t.Errorf("the standby has got %d requests within %v, expected %d", requestCount.Load(), elapsed, expectedCount)
		}
	}
}
