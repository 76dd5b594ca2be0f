package segmenter

import (
	"bytes"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"bitlark.example/bitlark/internal/media/elementary"
)

// newVideoSource returns a function that writes the next second of 25 frames and 6 Mbit/s.
func newVideoSource(t testing.TB, keyframeInterval int, emitPart func(Part)) (writeSecond func()) {
	segmenter := New(Options{SegmentDuration: 2 * time.Second, PartDuration: time.Second / 2, MaxSegmentBytes: 4 << 20, EmitPart: func(part Part) error {
		emitPart(part)
		return nil
	}})
	format, units, index := &elementary.Format{Codec: &codecs.H264{}, ClockRate: 90000}, [][]byte{bytes.Repeat([]byte{0x41}, 30000)}, 0
	return func() {
		for end := index + 25; index < end; index++ {
			dts := time.Duration(index) * time.Second / 25
			if err := segmenter.WriteFrame(elementary.Frame{Format: format, DTS: dts, PTS: dts, IsKeyframe: index%keyframeInterval == 0, Units: units}); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestPartsAndSegmentsStayWithinTheirLimitsWithoutKeyframes(t *testing.T) {
	segmentBytes, segmentCount := 0, 0
	writeSecond := newVideoSource(t, 1e6, func(part Part) {
		if segmentBytes += len(part.Body); segmentBytes > 4<<20 || part.Duration > time.Second/2 || part.Discontinuity {
			t.Errorf("part has %v and the discontinuity %v, and ends at byte %d of its segment", part.Duration, part.Discontinuity, segmentBytes)
		}
		if part.IsLast {
			segmentBytes, segmentCount = 0, segmentCount+1
		}
	})
	for range 12 {
		writeSecond()
	}
	if segmentCount != 2 {
		t.Errorf("9 MB gave %d whole segments, expected 2", segmentCount)
	}
}

func BenchmarkOneSecondOfVideo(b *testing.B) {
	writeSecond := newVideoSource(b, 50, func(Part) {})
	b.ReportAllocs()
	for b.Loop() {
		writeSecond()
	}
}
