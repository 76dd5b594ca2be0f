package delivery

import (
	"context"
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

func TestDrainMovesAViewerThatAsksRarely(t *testing.T) {
	for period := 8 * time.Second; period < 10*time.Second; period += 100 * time.Millisecond {
		runScenario(t, func(t *testing.T, f *fixture) {
			f.startBroadcast()
			link := f.joinViewers("a", 1)[0]
			f.setRouteTarget("b")
			peertest.StartService(t, func(ctx context.Context) error { _ = f.servers["a"].DrainViewers(ctx); return nil })
			for range 5 {
				time.Sleep(period)
				result := f.sendRequest(http.MethodGet, link)
				if link = result.next; result.Code == http.StatusTemporaryRedirect {
					f.expectStatus(link, http.StatusOK)
					time.Sleep(time.Second)
					f.expectViewerCounts(0, 1, 0)
					return
				}
			}
			t.Errorf("a viewer with a period of %v was not redirected in 5 requests", period)
		})
	}
}
