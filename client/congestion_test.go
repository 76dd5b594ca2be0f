package client

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
)

func TestViewerRepeatsAGeneralRefusalAtItsServer(t *testing.T) {
	for isGeneral, expected := range map[bool]string{true: "a", false: "near"} {
		synctest.Test(t, func(t *testing.T) {
			viewer, transport := startViewer(t, map[string]fakeNode{
				"a": addHeaders(serveNextSegment, api.HeaderStandby, "http://near"), "near": serveNextSegment,
			}, "a")
			expectDelivery(t, viewer, "a", 10)
			refuse := func(*http.Request) (*http.Response, error) {
				return buildResponse(func(writer http.ResponseWriter) {
					api.WriteError(writer, &api.Problem{Status: http.StatusServiceUnavailable, Type: api.ProblemStaleReplica, IsGeneral: isGeneral})
				})
			}
			transport.setNode("a", newSequenceNode(refuse, refuse, refuse, serveNextSegment))
			expectDelivery(t, viewer, expected, 11)
		})
	}
}

func TestViewerSendsOneSecondSYNWhileNoNodeAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int64
		transport := NewViewerTransport(&http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			dialCount.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}})
		viewer, err := NewViewer(ViewerOptions{Stream: "show", DirectoryURLs: buildBaseURLs("a", "b", "c"), Transport: transport})
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := viewer.ReceiveSegment(ctx); err == nil || dialCount.Load() != 4 {
			t.Errorf("ReceiveSegment = %v after %d dials, expected a timeout after 4: one for each node, and a second for the first", err, dialCount.Load())
		}
	})
}
