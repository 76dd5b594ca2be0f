package delivery

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/token"
)

// restartServer makes server lose its slots, as a new process would.
func restartServer(server *testServer) {
	for viewerID := range server.slots.slots {
		server.slots.dropSlot(viewerID)
	}
}

func TestRestartedServerMeasuresTheLinkByItsOwnToken(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.startBroadcast()
		link := f.joinViewers("a", 1)[0]
		time.Sleep(3 * time.Second)
		restartServer(f.servers["a"])
		time.Sleep(4 * time.Second)
		f.expectStatus(link, http.StatusServiceUnavailable)
	})
}

func TestRestartedServerMeasuresALongTransfer(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.saveSegment(testStream, testBitrateBps/2) // The segment now holds 4 s of the declared bitrate.
		link := f.joinViewers("a", 1)[0]
		restartServer(f.servers["a"])
		time.Sleep(13 * time.Second)
		f.saveSegment(testStream, testBitrateBps/2)
		f.expectStatus(link, http.StatusServiceUnavailable)
	})
}

func TestExpiredSlotIsMeasuredWithoutTheWallClock(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.saveSegment(testStream, testBitrateBps/2)
		f.joinViewers("a", 1)
		server := f.servers["a"]
		var link string
		for viewerID := range server.slots.slots { // The clock has been stepped back since this token was issued.
			claims := token.Claims{ViewerID: viewerID, Stream: testStream, Server: "a", ExpiresAt: time.Now().Add(7 * time.Minute)}
			link = formatJoinURL("a") + "?after=2&token=" + server.options.Signer.SignToken(claims)
		}
		time.Sleep(13 * time.Second)
		f.expectViewerCounts(0, 0, 0)
		f.saveSegment(testStream, testBitrateBps/2)
		f.expectStatus(link, http.StatusServiceUnavailable)
	})
}

func TestLinkThatIsTooSlowStaysKnownOnAnotherServer(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.saveSegment(testStream, testBitrateBps)
		time.Sleep(2600 * time.Millisecond)
		link = f.expectSegment(link, 2, "").next
		time.Sleep(7 * time.Second)
		link = replaceServer(f.expectStatus(link, http.StatusNoContent).next, "b")
		link = f.expectStatus(link, http.StatusNoContent).next
		f.saveSegment(testStream, testBitrateBps)
		f.expectStatus(link, http.StatusServiceUnavailable)
	})
}

func TestDoubtAboutALinkOutlastsAnIdleBroadcast(t *testing.T) {
	for _, nextServer := range []string{"a", "b"} {
		for transferTime, isRefused := range map[time.Duration]bool{time.Second: false, 7 * time.Second: true} {
			runScenario(t, func(t *testing.T, f *fixture) {
				link := replaceServer(f.joinViewers("a", 1)[0], nextServer)
				time.Sleep(transferTime)
				for range 15 {
					link = f.expectStatus(link, http.StatusNoContent).next
				}
				f.saveSegment(testStream, testBitrateBps)
				if isRefused {
					f.expectStatus(link, http.StatusServiceUnavailable)
				}
				f.expectSegment(link, 2, "")
			})
		}
	}
}
