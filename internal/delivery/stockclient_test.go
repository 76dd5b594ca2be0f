package delivery

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timeouts"
)

func checkOutcomeTime(t testing.TB, outcome string, since time.Time) {
	t.Helper()
	if elapsed := time.Since(since); elapsed > timeouts.FreshnessBound {
		t.Errorf("%s took %v, expected at most %v", outcome, elapsed, timeouts.FreshnessBound)
	}
}

// resumeAsStockClient sends url to each of servers in turn, with the timeout of the rules for a viewer. The paused ones read nothing.
func (f *fixture) resumeAsStockClient(network shapedNetwork, url string, servers []string, paused ...string) (status int) {
	f.t.Helper()
	transport := network.newTransport(1, func() int64 { return 100 * shapedBitrateBps })
	defer transport.CloseIdleConnections()
	dialRunning := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if slices.Contains(paused, strings.TrimSuffix(address, ":80")) {
			connection, _ := net.Pipe()
			return connection, nil
		}
		return dialRunning(ctx, network, address)
	}
	for _, server := range servers {
		if response, err := (&http.Client{Transport: transport, Timeout: timeouts.SilenceTimeout}).Get(replaceServer(url, server)); err == nil {
			response.Body.Close()
			return response.StatusCode
		}
	}
	f.t.Fatalf("none of the servers %v has answered", servers)
	return 0
}

func TestRefusalAfterAResetIsInTimeIfTheClientAsksPausedNodes(t *testing.T) {
	runScenarioWithCapacity(t, 100*shapedBitrateBps, func(t *testing.T, f *fixture) {
		f.saveShapedSegment()
		network, link := f.startNetwork(), f.expectStatus(shapedJoinURL, http.StatusOK).next
		f.saveShapedSegment()
		savedAt := time.Now()
		if _, isComplete := f.receiveOnLink(network, link, 20*time.Second); isComplete {
			t.Fatal("a body of 20s is complete, expected a reset")
		}
		if status := f.resumeAsStockClient(network, link, []string{"b", "c", "a"}, "b", "c"); status != http.StatusServiceUnavailable {
			t.Fatalf("status = %d, expected 503", status)
		}
		knownissue.ExpectFailure(t, func(t testing.TB) { checkOutcomeTime(t, "the refusal", savedAt) })
	})
}

func TestRedirectIsAnsweredInTimeIfItsRegionPauses(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		network, link := f.startNetwork(), f.joinViewers("a", 1)[0]
		f.setRouteTarget("b")
		f.servers["a"].options.Hub.SetDraining(testStream, true)
		response := f.sendRequest(http.MethodGet, link)
		for attempt := 0; response.Code == http.StatusNoContent && attempt < 5; attempt++ {
			response = f.sendRequest(http.MethodGet, response.next)
		}
		if response.Code != http.StatusTemporaryRedirect {
			t.Fatalf("status = %d, expected the redirect of a move", response.Code)
		}
		redirectedAt := time.Now()
		// The target, the viewer's own server as its first standby, and the target as the next one.
		f.resumeAsStockClient(network, response.next, []string{"b", "a", "b", "c"}, "a", "b")
		knownissue.ExpectFailure(t, func(t testing.TB) { checkOutcomeTime(t, "the answer to the redirect", redirectedAt) })
	})
}

func TestBodyBehindABufferingProxyIsInTimeOrRefused(t *testing.T) {
	runScenarioWithCapacity(t, 100*shapedBitrateBps, func(t *testing.T, f *fixture) {
		f.saveShapedSegment()
		link := f.expectStatus(shapedJoinURL, http.StatusOK).next
		proxy := f.startNetwork().newTransport(1, func() int64 { return 100 * shapedBitrateBps })
		defer proxy.CloseIdleConnections()
		f.saveShapedSegment()
		savedAt := time.Now()
		response, err := (&http.Client{Transport: proxy}).Get(link)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		buffered, err := io.ReadAll(response.Body)
		if err != nil {
			t.Fatal(err)
		}
		proxyEnd, viewerEnd := net.Pipe()
		defer viewerEnd.Close()
		slowLink := &shapedConn{Conn: proxyEnd, getRateBps: func() int64 { return shapedBitrateBps / 5 }, serverLink: &serverLink{capacityBps: shapedBitrateBps}}
		_, _ = slowLink.Write(buffered) // It only buffers.
		if _, err := io.ReadFull(viewerEnd, buffered); err != nil {
			t.Fatal(err)
		}
		knownissue.ExpectFailure(t, func(t testing.TB) { checkOutcomeTime(t, "the body", savedAt) })
	})
}

// pausingRecorder stops its process for pause at the first write.
type pausingRecorder struct {
	*httptest.ResponseRecorder
	pause time.Duration
}

func (r *pausingRecorder) Write(body []byte) (int, error) {
	time.Sleep(r.pause)
	r.pause = 0
	return r.ResponseRecorder.Write(body)
}

func TestServerThatIsPausedJustBeforeItsWriteSendsNoLateBody(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.saveSegment(testStream, testBitrateBps)
		savedAt, recorder := time.Now(), &pausingRecorder{httptest.NewRecorder(), 10 * time.Second}
		f.servers["a"].mux.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, link, nil))
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if recorder.Body.Len() == segmentSize {
				checkOutcomeTime(t, "the body", savedAt)
			}
		})
	})
}

func TestResetBodyIsNotRefusedToAnotherProgramAtItsAddress(t *testing.T) {
	runScenarioWithCapacity(t, 100*shapedBitrateBps, func(t *testing.T, f *fixture) {
		f.saveShapedSegment()
		if _, isComplete := f.receiveOnLink(f.startNetwork(), shapedJoinURL, 20*time.Second); isComplete {
			t.Fatal("a body of 20s is complete, expected a reset")
		}
		request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodGet, shapedJoinURL, nil), httptest.NewRecorder()
		request.Header.Set("User-Agent", "another")
		if f.servers["b"].mux.ServeHTTP(recorder, request); recorder.Code != http.StatusOK {
			t.Errorf("status = %d, expected 200", recorder.Code)
		}
		f.expectSlowLink(shapedJoinURL)
		time.Sleep(time.Second) // The links finish their last packets.
	})
}

// A new connection takes 1.5 s on the slow link, as at 40 kbit/s.
func TestMeasuringViewerWhoseLinkCollapsesIsRefusedInTime(t *testing.T) {
	for name, testCase := range map[string]struct {
		ratio float64
		// collapseDelay is the time from the save.
		collapseDelay time.Duration
	}{"before the body": {16, 0}, "late in the body": {0.5, 3500 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			runScenarioWithCapacity(t, 1000*shapedBitrateBps, func(t *testing.T, f *fixture) {
				f.saveShapedSegment()
				const saveDelay = 5 * time.Second
				collapsesAt := time.Now().Add(saveDelay + testCase.collapseDelay)
				var failures []error
				viewer := &shapedViewer{f: f, kind: measuringClient, trace: []string{name}, recordFailure: func(message string) { failures = append(failures, errors.New(message)) }}
				viewer.getRateBps = func() int64 {
					if time.Now().Before(collapsesAt) {
						return int64(testCase.ratio * shapedBitrateBps)
					}
					return shapedBitrateBps / 20
				}
				viewer.transport = f.startNetwork().newTransport(1, viewer.getRateBps)
				dial := viewer.transport.DialContext
				viewer.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
					if time.Now().After(collapsesAt) {
						time.Sleep(1500 * time.Millisecond)
					}
					return dial(ctx, network, address)
				}
				time.AfterFunc(saveDelay, f.saveShapedSegment)
				ctx, cancel := context.WithTimeout(t.Context(), saveDelay+timeouts.FreshnessBound)
				defer cancel()
				viewer.watchStream(ctx)
				time.Sleep(time.Second) // The links finish their last packets.
				if trace := strings.Join(viewer.trace, "\n"); !strings.Contains(trace, " 503 ") {
					t.Fatalf("the viewer got no 503, expected one:\n%s", trace)
				}
				knownissue.ExpectFailure(t, func(t testing.TB) {
					if err := errors.Join(failures...); err != nil {
						t.Error(err)
					}
				})
			})
		})
	}
}

func TestSlowViewerWhoseOnlyMeasurementIsLostIsRefusedInTime(t *testing.T) {
	runScenarioWithCapacity(t, 100*shapedBitrateBps, func(t *testing.T, f *fixture) {
		f.saveShapedSegment()
		network, savedAt := f.startNetwork(), time.Now().Add(100*time.Millisecond)
		time.AfterFunc(time.Until(savedAt), f.saveShapedSegment)
		const transferTime = 4800 * time.Millisecond
		link, isComplete := f.receiveOnLink(network, shapedJoinURL, transferTime)
		if !isComplete {
			t.Fatal("the first body is reset, expected it to be complete")
		}
		f.sendRequest(http.MethodDelete, link) // As after a restart, the server has neither the slot nor its measurement.
		transport := network.newTransport(1, func() int64 { return int64(8 * shapedSegmentSize / transferTime.Seconds()) })
		defer transport.CloseIdleConnections()
		response, err := (&http.Client{Transport: transport}).Get(link)
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.Copy(io.Discard, response.Body) // A reset is no earlier than the refusal that follows it.
		response.Body.Close()
		knownissue.ExpectFailure(t, func(t testing.TB) { checkOutcomeTime(t, "the body or refusal", savedAt) })
		time.Sleep(time.Second) // The links finish their last packets.
	})
}

func TestMeasuringViewerKeepsItsBodyThroughADipOfItsLink(t *testing.T) {
	runScenarioWithCapacity(t, 1000*shapedBitrateBps, func(t *testing.T, f *fixture) {
		f.saveShapedSegment()
		const saveDelay, dipDuration = 5 * time.Second, 2300 * time.Millisecond
		dipsAt := time.Now().Add(saveDelay)
		viewer := &shapedViewer{f: f, kind: measuringClient, isAdequate: true, mustNotSkip: true, trace: []string{"dip"}}
		viewer.getRateBps = func() int64 {
			if elapsed := time.Since(dipsAt); elapsed >= 0 && elapsed < dipDuration {
				return shapedBitrateBps / 6
			}
			return 10 * shapedBitrateBps
		}
		viewer.transport = f.startNetwork().newTransport(1, viewer.getRateBps)
		time.AfterFunc(saveDelay, f.saveShapedSegment)
		ctx, cancel := context.WithTimeout(t.Context(), saveDelay+timeouts.FreshnessBound)
		defer cancel()
		if viewer.watchStream(ctx); viewer.deliveryCount != 2 {
			t.Errorf("the viewer got %d segments, expected 2", viewer.deliveryCount)
		}
		time.Sleep(time.Second) // The links finish their last packets.
	})
}
