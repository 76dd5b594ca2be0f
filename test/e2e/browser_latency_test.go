package e2e

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

func TestWatchPageReturnsToTheNewestSegmentAfterALongOne(t *testing.T) {
	t.Parallel()
	checkLatencyAfterLongSegment(t, 5)
}

func TestWatchPageReturnsToTheNewestSegmentAfterAVeryLongOne(t *testing.T) {
	t.Parallel()
	checkLatencyAfterLongSegment(t, 14)
}

// The page's buffer holds 28 s, which it must not play.
func TestWatchPageNoticesATakedownAfterALongSegment(t *testing.T) {
	t.Parallel()
	const maxDelay = 8 * time.Second
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	segments := encodeBrowserSegments(t, 40, "64x36", "-c:a", "aac")
	continueBroadcast := startSegmentBroadcast(t, c, "show", segments[:3], 3)
	page := openWindow(t, browser, c.DirectoryURLs[0]+"/watch/show")
	page.waitForText("#status", "Waiting for the broadcaster")
	continueBroadcast([]media.Segment{concatenateSegments(segments[3:17])}, 1)
	page.waitForLatency(20, 45)
	c.RunCommand("takedown", "show")
	takenDownAt := time.Now()
	page.waitForText("#status", "The stream is offline")
	if delay := time.Since(takenDownAt); delay > maxDelay {
		t.Errorf("the page stopped %v after the takedown, expected at most %v", delay, maxDelay)
	}
}

func concatenateSegments(parts []media.Segment) (joined media.Segment) {
	for _, part := range parts {
		joined.Body, joined.Duration = append(joined.Body, part.Body...), joined.Duration+part.Duration
	}
	return joined
}

// checkLatencyAfterLongSegment joins partCount segments into one.
func checkLatencyAfterLongSegment(t *testing.T, partCount int) {
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	segments := encodeBrowserSegments(t, 110, "160x90", "-c:a", "aac")
	long := concatenateSegments(segments[3 : 3+partCount])
	continueBroadcast := startSegmentBroadcast(t, c, "show", segments[:3], 3)
	page := openBrowserPlayer(t, browser, c.DirectoryURLs[0]+"/watch/show")
	page.waitForText("#status", "Waiting for the broadcaster")
	continueBroadcast([]media.Segment{long}, 1)
	page.waitForText("#status", "Live")
	const backlogCount = 11
	continueBroadcast(segments[3+partCount:], backlogCount)
	page.waitForLatency(9, 2*(partCount+backlogCount+1)) // The page may already have the long segment and the whole backlog.
	page.waitForLatency(0, 8)
}
