package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timeouts"
)

// receiveInShortCalls returns the first delivery within limit, or the zero value.
func receiveInShortCalls(t *testing.T, viewer *Viewer, callTimeout, limit time.Duration) Delivery {
	for startedAt := time.Now(); time.Since(startedAt) < limit; {
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		delivery, err := viewer.ReceiveSegment(ctx)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) {
			return delivery
		}
	}
	return Delivery{}
}

func startServedViewer(t *testing.T) (*Viewer, *fakeTransport) {
	viewer, transport := startViewer(t, map[string]fakeNode{
		"d": newRedirectingNode("a"), "a": addHeaders(serveNextSegment, api.HeaderStandby, "http://b"), "b": serveNextSegment,
	}, "d")
	expectDelivery(t, viewer, "a", 10)
	t.Cleanup(func() { viewer.Close(t.Context()) })
	return viewer, transport
}

func TestViewerWithShortCallsLeavesPausedServer(t *testing.T) {
	for _, callTimeout := range []time.Duration{100 * time.Millisecond, time.Second, 2500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			viewer, transport := startServedViewer(t)
			transport.setNode("a", hangRequest)
			if delivery := receiveInShortCalls(t, viewer, callTimeout, 3500*time.Millisecond); delivery.Server != "b" {
				t.Errorf("with calls of %v, the requests were %v, expected a segment from b within 3.5s", callTimeout, transport.listURLs())
			}
		})
	}
}

func TestViewerWithShortCallsStaysAtIdleServer(t *testing.T) {
	holdRequest := func(request *http.Request) (*http.Response, error) {
		var holdTime time.Duration
		if !slices.Contains(request.Header["Prefer"], api.PreferNoHold) {
			holdTime = timeouts.HoldTime
		}
		response, err := newDelayedNode(holdTime, serveNextSegment)(request)
		if err == nil {
			response.StatusCode = http.StatusNoContent
		}
		return response, err
	}
	synctest.Test(t, func(t *testing.T) {
		viewer, transport := startServedViewer(t)
		transport.setNode("a", holdRequest)
		if delivery := receiveInShortCalls(t, viewer, time.Second, time.Minute); delivery.Server != "" {
			t.Errorf("the viewer has changed to server %s, expected it to stay", delivery.Server)
		}
	})
}

func TestViewerThatKeepsSwitchingLeavesPausedServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, transport := startServedViewer(t)
		transport.setNode("a", hangRequest)
		for index := range 10 {
			timer := time.AfterFunc(time.Duration(index+1)*time.Second, func() { _ = viewer.SwitchStream([]string{"go", "poker"}[index%2]) })
			defer timer.Stop()
		}
		if _, elapsed := expectDelivery(t, viewer, "b", 10); elapsed > 5*time.Second {
			t.Errorf("the resume took %v, expected at most 5s", elapsed)
		}
	})
}

// newOneNameTransport resolves every name to two addresses. The node at the first accepts connections and
// never answers, and handler serves the second.
func newOneNameTransport(t *testing.T, handler http.Handler) rotatingTransport {
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	running := httptest.NewServer(handler)
	transport := newRotatingTransport(&http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == "127.0.0.2:80" {
			return new(net.Dialer).DialContext(ctx, network, running.Listener.Addr().String())
		}
		return new(net.Dialer).DialContext(ctx, network, paused.Addr().String())
	}})
	transport.rotation.lookUpHost = func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("::1"), netip.MustParseAddr("127.0.0.2")}, nil
	}
	t.Cleanup(func() {
		transport.CloseIdleConnections()
		running.Close()
		paused.Close()
	})
	return transport
}

func serveFakeNode(node fakeNode) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		response, _ := node(request)
		for name, values := range response.Header {
			writer.Header()[name] = values
		}
		writer.WriteHeader(response.StatusCode)
		_, _ = io.Copy(writer, response.Body)
	}
}

func TestClientsReachEveryAddressOfOneName(t *testing.T) {
	urls := []string{"http://live.example.test"}
	for name, call := range map[string]func(t *testing.T) error{
		"viewer": func(t *testing.T) error {
			viewer, _ := NewViewer(ViewerOptions{DirectoryURLs: urls, Stream: "chess", Transport: newOneNameTransport(t, serveFakeNode(serveNextSegment))})
			defer viewer.Close(t.Context())
			expectDelivery(t, viewer, "", 10)
			return nil
		},
		"entry list": func(t *testing.T) error {
			serveList := api.NewJSONHandler(func(*http.Request) (EntryList, error) { return EntryList{}, nil })
			_, err := FetchEntryList(t.Context(), EntryListOptions{URLs: urls, Transport: newOneNameTransport(t, serveList)})
			return err
		},
		"publisher": func(t *testing.T) error {
			publisher, _ := NewPublisher(PublisherOptions{URLs: urls, Stream: "chess", Key: "k", Transport: newOneNameTransport(t, serveFakeNode(acknowledgeUpload))})
			_, err := publishSegment(t, publisher)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := call(t); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestCanceledUploadWithoutUnknownOutcomeIsNeverCompleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var body io.Reader
		publisher, _ := startPublisher(t, func(request *http.Request) (*http.Response, error) {
			body = request.Body
			return hangRequest(request)
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := publisher.PublishSegment(ctx, Segment{Body: []byte("body")}); err == nil || errors.Is(err, ErrOutcomeUnknown) {
			t.Fatalf("PublishSegment = %v, expected only the error of its context", err)
		}
		// The goroutine in which an http.Transport writes a request outlives RoundTrip.
		if content, err := io.ReadAll(body); err == nil {
			t.Errorf("the transport has read %q after the call, expected an error", content)
		}
	})
}
