package hls

import (
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

func TestSavedSegmentAfterTheLossOfOneRenditionIsPlayable(t *testing.T) {
	f := newRenditionFixture(t)
	f.saveSegments(1, func(*segment.Segment) {})
	f.saveSegments(1, func(saved *segment.Segment) { saved.AwaitsDiscontinuity = true })
	playlist := f.sendGet(f.buildPath(1, "low~media.m3u8")).Body.String()
	if !strings.Contains(playlist, "low~2.") {
		t.Fatalf("playlist = %s, expected segment 2", playlist)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if strings.Contains(playlist, "#EXT-X-GAP") {
			t.Errorf("playlist = %s, expected no gap for a saved segment", playlist)
		}
	})
}
