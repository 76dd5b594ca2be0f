package directory_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/placement"
)

func TestRefusalStatesThatAStreamIsOffline(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.metadata.setStream("ended", false)
		f.setFreeRate(0)
		expectOffline := func(request placement.RouteRequest, expected bool) {
			t.Helper()
			if _, _, err := f.servers["east-server-0"].RouteViewer(t.Context(), request); errors.Is(err, placement.ErrStreamOffline) != expected {
				t.Errorf("RouteViewer(%+v) = %v, expected ErrStreamOffline: %v", request, err, expected)
			}
		}
		expectOffline(placement.RouteRequest{Stream: "unknown"}, true)
		expectOffline(placement.RouteRequest{Stream: "unknown", IsRefused: true}, true)
		expectOffline(placement.RouteRequest{Stream: "ended"}, true)
		expectOffline(placement.RouteRequest{Stream: "ended", AcceptsEnded: true}, false)
		expectOffline(placement.RouteRequest{Stream: "chess"}, false)
		f.metadata.stopEtcd()
		expectOffline(placement.RouteRequest{Stream: "unknown"}, false)
	})
}

func TestServerConfirmsAnOfflineStreamFarFromEtcd(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.metadata.setStream("ended", false)
		f.setFreeRate(0)
		f.metadata.barrierDelay.Store(int64(400 * time.Millisecond))
		server := f.servers["east-server-0"]
		expectOffline := func(request placement.RouteRequest, expectedErr error, expected bool) {
			t.Helper()
			_, _, err := server.RouteViewer(t.Context(), request)
			if isOffline := server.ConfirmOffline(t.Context(), request); !errors.Is(err, expectedErr) || isOffline != expected {
				t.Errorf("for %+v, RouteViewer = %v and ConfirmOffline = %v, expected %v and %v", request, err, isOffline, expectedErr, expected)
			}
		}
		expectOffline(placement.RouteRequest{Stream: "unknown"}, placement.ErrStreamUnconfirmed, true)
		expectOffline(placement.RouteRequest{Stream: "ended"}, placement.ErrStreamUnconfirmed, true)
		expectOffline(placement.RouteRequest{Stream: "ended", AcceptsEnded: true}, placement.ErrStreamUnconfirmed, false)
		expectOffline(placement.RouteRequest{Stream: "chess"}, nil, false)
		f.metadata.stopEtcd()
		expectOffline(placement.RouteRequest{Stream: "unknown"}, placement.ErrStreamUnconfirmed, false)
		expectOffline(placement.RouteRequest{Stream: "ended"}, placement.ErrStreamUnconfirmed, false)
	})
}

func TestViewerOfTakenDownStreamGetsItsEnd(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		const bannedURL = "http://east-directory-0/v1/streams/banned/live"
		f.lookUp(bannedURL+"?after=100&token=any", http.StatusGone)
		f.lookUp(bannedURL+"?after=101&token=any", http.StatusNotFound)
		f.lookUp(bannedURL, http.StatusNotFound)
	})
}

func TestRefusalInFullRegionHoldsNoRegionWithRoom(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		for _, full := range []*fakeServer{f.servers["east-server-0"], f.servers["east-server-1"]} {
			full.updateState(func() { full.freeBps = 0 })
		}
		time.Sleep(time.Second)
		f.refuseAtHopLimit("west")
		time.Sleep(time.Second)
		f.checkWaitingViewers("east", true)
		f.checkWaitingViewers("west", false)
	})
}
