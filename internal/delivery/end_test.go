package delivery

import (
	"net/http"
	"testing"
	"time"
)

func TestEndOfBroadcastNeedsARecentProof(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.endBroadcast()
		f.expectStatus(link, http.StatusGone)

		// A new broadcast may have begun on the other side of a partition.
		f.isDirectoryDown.Store(true)
		f.servers["a"].isCutOff.Store(true)
		time.Sleep(maxProofAge)
		f.expectStatus(link, http.StatusServiceUnavailable)
		f.expectStatus(formatJoinURL("a"), http.StatusServiceUnavailable)

		// Proofs also stop when the window has expired. The directory then confirms the end.
		f.isDirectoryDown.Store(false)
		f.expectStatus(formatJoinURL("a"), http.StatusNotFound)
		time.Sleep(maxProofAge)
		f.expectStatus(link, http.StatusGone)
	})
}
