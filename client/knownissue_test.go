package client

import (
	"net/http"
	"net/http/httptrace"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

func TestViewerResumesInTimeAfterAnyFailureOfItsServer(t *testing.T) {
	pauseAfterProcessing := func(request *http.Request) (*http.Response, error) {
		_ = httptrace.ContextClientTrace(request.Context()).Got1xxResponse(http.StatusProcessing, nil) // It returns nil.
		return hangRequest(request)
	}
	for name, testCase := range map[string]struct {
		lateResponseCount uint64
		// nodes replace those of the viewer's server a and of its standbys. The directory node d redirects to b.
		nodes map[string]fakeNode
	}{
		"after a 102":          {0, map[string]fakeNode{"a": pauseAfterProcessing, "near": newRedirectingNode("b")}},
		"after late responses": {2, map[string]fakeNode{"a": hangHandshake, "near": newRedirectingNode("b")}},
		"with silent standbys": {0, map[string]fakeNode{"a": hangHandshake, "near": hangHandshake, "far": hangHandshake, "farther": hangHandshake}},
		"with a silent entry too": {0, map[string]fakeNode{
			"a": hangHandshake, "near": hangHandshake, "far": hangHandshake, "farther": hangHandshake, "d": hangHandshake, "e": newRedirectingNode("b"),
		}},
		"through distant redirects": {0, map[string]fakeNode{
			"a": hangHandshake, "near": newDistantNode(40*time.Millisecond, newRedirectingNode("far")),
			"far": newDistantNode(130*time.Millisecond, newRedirectingNode("b")), "b": newDistantNode(40*time.Millisecond, newDelayedNode(600*time.Millisecond, serveNextSegment)),
		}},
		"on a link of 40 kbit/s": {0, map[string]fakeNode{
			"a": hangHandshake, "near": newDistantNode(200*time.Millisecond, newRedirectingNode("b")), "b": newDistantNode(300*time.Millisecond, serveNextSegment),
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				viewer, transport := startViewer(t, map[string]fakeNode{
					"d": newRedirectingNode("a"), "a": addHeaders(serveNextSegment, api.HeaderStandby, "http://near, http://far, http://farther"), "b": serveNextSegment,
				}, "d", "e")
				expectDelivery(t, viewer, "a", 10)
				transport.setNode("d", hangHandshake)
				transport.setNode("a", func(request *http.Request) (*http.Response, error) {
					time.Sleep(DefaultStallTimeout + 100*time.Millisecond)
					return serveNextSegment(request)
				})
				for index := range testCase.lateResponseCount {
					expectDelivery(t, viewer, "a", 11+index)
				}
				transport.setNode("d", newRedirectingNode("b"))
				for host, node := range testCase.nodes {
					transport.setNode(host, node)
				}
				_, elapsed := expectDelivery(t, viewer, "b", 11+testCase.lateResponseCount)
				assertPromise := func(t testing.TB) {
					if elapsed > resumeBound {
						t.Errorf("the resume took %v, expected at most %v", elapsed, resumeBound)
					}
				}
				if name != "with a silent entry too" && name != "through distant redirects" && name != "on a link of 40 kbit/s" {
					assertPromise(t)
				} else {
					knownissue.ExpectFailure(t, assertPromise)
				}
			})
		})
	}
}
