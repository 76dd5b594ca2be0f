package delivery

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/knownissue"
)

// The link is fast, but has lost packets during both of the viewer's bodies. A slow link gives the same reports.
func TestFastLinkWithOutagesInItsOnlyTwoBodiesIsNotRefused(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		const smallSize = segmentSize / 50
		f.saveSegmentOfSize(testStream, testBitrateBps, segmentDuration, smallSize)
		link := f.joinViewers("a", 1)[0]
		f.transferReport.Store(&api.TransferReport{Time: 800 * time.Millisecond, Size: smallSize})
		f.saveSegmentOfSize(testStream, testBitrateBps, segmentDuration, smallSize)
		link = f.expectSegment(link, 3, "").next
		f.transferReport.Store(&api.TransferReport{Time: 810 * time.Millisecond, Size: smallSize})
		f.saveSegment(testStream, testBitrateBps)
		status := f.sendRequest(http.MethodGet, link).Code
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if status != http.StatusOK {
				t.Errorf("status = %d, expected 200", status)
			}
		})
	})
}
