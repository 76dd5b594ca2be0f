package playback

import (
	"testing"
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
