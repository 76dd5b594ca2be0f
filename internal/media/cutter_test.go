package media

import (
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
)

func TestJumpBetweenKeyframesMarksTheNextSegment(t *testing.T) {
	const frameTicks, keyframeInterval, jumpIndex = ClockRate / 25, 100, 110
	var markers []bool
	c := &cutter{targetDuration: 2 * time.Second, emitSegment: func(segment Segment) error {
		markers = append(markers, segment.Discontinuity)
		return nil
	}}
	c.writer = mpegts.Writer{W: &c.buffer, Tracks: []*mpegts.Track{{Codec: &codecs.H264{}}}}
	if err := c.writer.Initialize(); err != nil {
		t.Fatal(err)
	}
	// The next keyframe follows the jump by 3.6 s, which is more than targetDuration.
	for index := range int64(4*keyframeInterval + 1) {
		dts := index * frameTicks
		if index >= jumpIndex {
			dts += 2 * maxFrameTicks
		}
		if err := c.writeMainFrame(dts, index%keyframeInterval == 0, func() error { return nil }); err != nil {
			t.Fatal(err)
		}
	}
	if expected := []bool{false, false, true, false}; !slices.Equal(markers, expected) {
		t.Errorf("discontinuities = %v, expected %v", markers, expected)
	}
}
