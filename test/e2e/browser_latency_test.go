package e2e

import (
	"testing"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/testcluster"
)

// The target duration of a session never falls, so it must not set the page's latency.
func TestWatchPageReturnsToTheNewestSegmentAfterALongOne(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	segments := encodeBrowserSegments(t, 110, "160x90", "-c:a", "aac")
	var long media.Segment
	for _, part := range segments[3:8] {
		long.Body, long.Duration = append(long.Body, part.Body...), long.Duration+part.Duration
	}
	continueBroadcast := startSegmentBroadcast(t, c, "show", segments[:3], 3)
	page := openBrowserPlayer(t, browser, c.DirectoryURLs[0]+"/watch/show")
	page.waitForText("#status", "Waiting for the broadcaster")
	continueBroadcast([]media.Segment{long}, 1)
	page.waitForText("#status", "Live")
	continueBroadcast(segments[8:], 11)
	page.waitForLatency(9, 45)
	page.waitForLatency(0, 8)
}
