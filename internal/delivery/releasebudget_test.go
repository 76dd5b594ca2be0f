package delivery

import (
	"net/http"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestServerWithoutSourcesRedirectsItsViewersOnAnIdleNetwork(t *testing.T) {
	const viewerCount = 2 * minReleaseBurst
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // The race detector crashes if two threads run the timers of one bubble.
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 10*viewerCount*testBitrateBps, viewerCount)
		links := f.joinViewers("a", viewerCount)
		f.servers["a"].isPartitioned.Store(true)
		f.setRouteTarget("b")
		time.Sleep(timeouts.MaxProofAge)
		refusalCount := 0
		for _, link := range links {
			if isGeneralRefusal(f.sendRequest(http.MethodGet, link)) {
				refusalCount++
			}
		}
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if refusalCount > 0 {
				t.Errorf("%d of %d viewers were refused, expected a redirect for each", refusalCount, viewerCount)
			}
		})
	})
}
