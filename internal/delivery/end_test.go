package delivery

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

func TestEndOfBroadcastNeedsARecentProof(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.endBroadcast()
		f.expectStatus(link, http.StatusGone)

		// A new broadcast may have begun on the other side of a partition.
		f.isDirectoryDown.Store(true)
		f.servers["a"].isPartitioned.Store(true)
		time.Sleep(timeouts.MaxProofAge)
		f.expectStatus(link, http.StatusServiceUnavailable)
		f.expectStatus(formatJoinURL("a"), http.StatusServiceUnavailable)

		// Proofs also stop when the window has expired. The directory then confirms the end.
		f.isDirectoryDown.Store(false)
		f.expectStatus(formatJoinURL("a"), http.StatusNotFound)
		time.Sleep(timeouts.MaxProofAge)
		f.expectStatus(link, http.StatusGone)
	})
}

func TestEndOfBroadcastNeedsAProofFromAfterTheRequest(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.endBroadcast()
		time.Sleep(time.Millisecond)
		// The next broadcast has saved a segment in another region, which is still on its way.
		time.AfterFunc(40*time.Millisecond, func() { f.saveSegment(testStream, testBitrateBps) })
		link = f.expectSegment(link, 2, "").next

		f.endBroadcast()
		time.Sleep(time.Millisecond)
		if elapsed := f.expectStatus(link, http.StatusGone).elapsed; elapsed > 500*time.Millisecond {
			t.Errorf("410 took %v, expected at most the interval of proofs", elapsed)
		}
	})
}

func TestSessionDoesNotReportAnOutdatedEnd(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.endBroadcast()
		time.Sleep(time.Millisecond)
		time.AfterFunc(40*time.Millisecond, func() { f.saveSegment(testStream, testBitrateBps) })
		f.isDirectoryDown.Store(true) // Otherwise its answer is the proof.
		session, err := f.servers["a"].OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), SessionRequest{Stream: testStream})
		if err != nil {
			t.Fatal(err)
		}
		defer session.Close()
		if snapshot, err := session.WaitUntilCurrent(t.Context()); err != nil || snapshot.Ended {
			t.Fatalf("WaitUntilCurrent = %+v, %v, expected the new broadcast", snapshot, err)
		}
	})
}

// The last proof of the end is recent enough for the whole hold, but precedes the request.
func TestJoinIsRefusedWhileAnEndIsUnconfirmed(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.joinViewers("a", 1)
		f.endBroadcast()
		time.Sleep(time.Millisecond)
		f.isDirectoryDown.Store(true)
		f.servers["a"].isPartitioned.Store(true)
		f.expectStatus(formatJoinURL("a"), http.StatusServiceUnavailable)
	})
}
