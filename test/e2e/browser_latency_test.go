package e2e

import (
	"testing"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/testcluster"
)

// The target duration of a session never falls, so it must not set the page's latency.
func TestWatchPageReturnsToTheNewestSegmentAfterALongOne(t *testing.T) {
	t.Parallel()
	checkLatencyAfterLongSegment(t, 5)
}

// hls.js neither seeks nor plays faster if the target duration exceeds the sum of both latency limits.
func TestWatchPageReturnsToTheNewestSegmentAfterAVeryLongOne(t *testing.T) {
	t.Parallel()
	checkLatencyAfterLongSegment(t, 14)
}

// checkLatencyAfterLongSegment joins partCount segments into one.
func checkLatencyAfterLongSegment(t *testing.T, partCount int) {
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	segments := encodeBrowserSegments(t, 110, "160x90", "-c:a", "aac")
	var long media.Segment
	for _, part := range segments[3 : 3+partCount] {
		long.Body, long.Duration = append(long.Body, part.Body...), long.Duration+part.Duration
	}
	continueBroadcast := startSegmentBroadcast(t, c, "show", segments[:3], 3)
	page := openBrowserPlayer(t, browser, c.DirectoryURLs[0]+"/watch/show")
	page.waitForText("#status", "Waiting for the broadcaster")
	continueBroadcast([]media.Segment{long}, 1)
	page.waitForText("#status", "Live")
	continueBroadcast(segments[3+partCount:], 11)
	page.waitForLatency(9, 45)
	page.waitForLatency(0, 8)
}
