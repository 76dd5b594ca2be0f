package playback

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/segment"
)

func TestTargetDurationOutlastsAnIncompleteListing(t *testing.T) {
	getTargetDuration := func(unlistedCount int) int {
		f := newFixture(t)
		f.saveSegments(1, func(next *segment.Segment) { next.Duration = 9 * time.Second })
		f.saveSegments(29, func(next *segment.Segment) { next.Duration = 2 * time.Second })
		f.unlistedCount = unlistedCount
		return f.expectListed(t, f.buildPath(1, playlistFile), 16, 30).TargetDuration
	}
	if complete := getTargetDuration(0); complete != 9 {
		t.Fatalf("target duration = %d with a complete listing, expected 9", complete)
	}
	actual := getTargetDuration(1)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual != 9 {
			t.Errorf("target duration = %d with a listing that lacks segment 1, expected 9", actual)
		}
	})
}

// A watch page that has played segments 1 to 3 joins again for the next broadcast.
func TestJoinOfABroadcastWithLongSegmentsOmitsThePreviousBroadcast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.saveSegments(3, func(next *segment.Segment) { next.Duration = 10 * time.Second })
		time.Sleep(time.Minute)
		f.saveSegments(1, func(next *segment.Segment) { next.Duration, next.Discontinuity = 10*time.Second, true })
		entry := f.sendGet("/hls/show/index.m3u8")
		if entry.Code != http.StatusOK {
			t.Fatalf("entry = %d %s, expected 200", entry.Code, entry.Body)
		}
		lines := strings.Fields(entry.Body.String())
		playlist := f.sendGet(lines[len(lines)-1]).Body.String()
		if !strings.Contains(playlist, "\n4.ts") {
			t.Fatalf("playlist = %q, expected segment 4", playlist)
		}
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if strings.Contains(playlist, "\n3.ts") {
				t.Errorf("playlist = %q, expected a start at segment 4", playlist)
			}
		})
	})
}
