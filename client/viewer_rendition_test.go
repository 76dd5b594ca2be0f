package client

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"bitlark.example/bitlark/internal/api"
)

// serveLowRendition denies every rise.
func serveLowRendition(request *http.Request) (*http.Response, error) {
	response, err := addHeaders(serveNextSegment, api.HeaderRendition, "low",
		api.HeaderRenditions, `[{"name":"high","bitrate_bps":6000},{"name":"low","bitrate_bps":800}]`)(request)
	response.Header.Set("Link", strings.Replace(response.Header.Get("Link"), ">", "&rendition=low>", 1))
	return response, err
}

func TestViewerRepeatsADeniedRiseExceptInAResume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, transport := startViewer(t, map[string]fakeNode{
			"a": newSequenceNode(serveLowRendition, serveLowRendition, serveLowRendition, serveLowRendition, hangRequest), "b": serveLowRendition,
		}, "a", "b")
		switchRendition := func(name string) {
			if err := viewer.SwitchRendition(name); err != nil {
				t.Fatal(err)
			}
		}
		switchRendition("low")
		if delivery, _ := expectDelivery(t, viewer, "a", 10); delivery.Rendition != "low" || len(delivery.Renditions) != 2 {
			t.Errorf("the delivery has %q of %v, expected low of two renditions", delivery.Rendition, delivery.Renditions)
		}
		expectDelivery(t, viewer, "a", 11)
		expectLastURL(t, transport, "http://a/v1/streams/chess/live?after=10&token=a&rendition=low")
		switchRendition("high")
		expectDelivery(t, viewer, "a", 12)
		expectDelivery(t, viewer, "a", 13)
		expectLastURL(t, transport, "http://a/v1/streams/chess/live?after=12&after_rendition=low&rendition=high&token=a")
		expectDelivery(t, viewer, "b", 14)
		expectLastURL(t, transport, "http://b/v1/streams/chess/live?after=13&after_rendition=low&rendition=low&token=a")
	})
}

func TestUnknownRenditionIsNotAnOfflineStream(t *testing.T) {
	viewer, _ := startViewer(t, map[string]fakeNode{"a": newRejectingNode(http.StatusNotFound, api.ProblemRenditionUnknown, 0)}, "a")
	if _, err := viewer.ReceiveSegment(t.Context()); !errors.Is(err, ErrRenditionUnknown) || errors.Is(err, ErrStreamOffline) {
		t.Errorf("ReceiveSegment returned %v, expected only ErrRenditionUnknown", err)
	}
	if viewer.SwitchRendition("a/b") == nil {
		t.Error("SwitchRendition accepted a malformed name")
	}
}

func TestViewerJoinsALaterBroadcastThatLacksItsRendition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		viewer, transport := startViewer(t, map[string]fakeNode{"a": newSequenceNode(serveLowRendition,
			newRejectingNode(http.StatusGone, api.ProblemBroadcastEnded, 0), newRejectingNode(http.StatusNotFound, api.ProblemRenditionUnknown, 0),
			serveNextSegment)}, "a")
		if err := viewer.SwitchRendition("low"); err != nil {
			t.Fatal(err)
		}
		expectDelivery(t, viewer, "a", 10)
		if _, err := viewer.ReceiveSegment(t.Context()); !errors.Is(err, ErrBroadcastEnded) {
			t.Fatalf("ReceiveSegment returned %v, expected ErrBroadcastEnded", err)
		}
		expectDelivery(t, viewer, "a", 11)
		expectLastURL(t, transport, "http://a/v1/streams/chess/live?after=10&after_rendition=low")
		expectDelivery(t, viewer, "a", 12)
		expectLastURL(t, transport, "http://a/v1/streams/chess/live?after=11&rendition=low&token=a")
	})
}
