package segmenter

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// cutArrivals returns the durations of the first rendition's segments, rounded to 100 ms, and its concatenated parts.
func cutArrivals(t *testing.T, arrivals []arrival) (durations []time.Duration, output []byte) {
	t.Helper()
	var duration time.Duration
	writeArrivals(t, arrivals, Options{SegmentDuration: 2 * time.Second, PartDuration: time.Second / 2, MaxSegmentBytes: 4 << 20, EmitPart: func(part Part) error {
		if part.Rendition != 0 {
			return nil
		}
		if duration, output = duration+part.Duration, append(output, part.Body...); part.IsLast {
			durations, duration = append(durations, duration.Round(100*time.Millisecond)), 0
		}
		return nil
	}})
	return durations, output
}

// writeArrivals writes arrivals to a new Group in the order of their times, and flushes it.
func writeArrivals(t *testing.T, arrivals []arrival, options Options) {
	t.Helper()
	group := NewGroup(options)
	slices.SortStableFunc(arrivals, func(a, b arrival) int { return int((a.at - b.at).Microseconds()) })
	for _, next := range arrivals {
		if _, err := group.DeclareTrack(next.frame.GetTrack()); err != nil {
			t.Fatal(err)
		}
	}
	for _, next := range arrivals {
		if err := group.WriteFrame(next.frame); err != nil {
			t.Fatal(err)
		}
	}
	if err := group.Flush(); err != nil {
		t.Fatal(err)
	}
}

// The audio arrives in bursts before the pictures, and its last burst after them, as from ffmpeg's MPEG-TS muxer.
func TestLowFrameRateKeepsSegmentDurations(t *testing.T) {
	for _, frameDuration := range []time.Duration{time.Second, 2 * time.Second} {
		arrivals := generatedTrack{frameDuration: frameDuration, keyframeInterval: 2 * frameDuration, reorderDelay: frameDuration}.generateFrames(0)
		for _, audio := range (generatedTrack{isAudio: true}).generateFrames(0) {
			audio.at = audio.at.Truncate(900*time.Millisecond) - frameDuration
			arrivals = append(arrivals, audio)
		}
		expected := slices.Repeat([]time.Duration{2 * frameDuration}, int(groupInputDuration/(2*frameDuration)))
		if actual, _ := cutArrivals(t, arrivals); !slices.Equal(actual, expected) {
			t.Errorf("frames of %v: durations = %v, expected %v", frameDuration, actual, expected)
		}
	}
}

func TestDelayOfAllRenditionsKeepsSegmentDurations(t *testing.T) {
	arrivals := slices.Concat(generatedTrack{}.generateFrames(0), generatedTrack{}.generateFrames(1), generatedTrack{isAudio: true}.generateFrames(0))
	for index, next := range arrivals {
		if next.frame.SampleCount == 0 && next.at > 5*time.Second {
			arrivals[index].at = max(next.at, 8500*time.Millisecond)
		}
	}
	actual, _ := cutArrivals(t, arrivals)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if expected := slices.Repeat([]time.Duration{2 * time.Second}, 8); !slices.Equal(actual, expected) {
			t.Errorf("durations = %v, expected %v", actual, expected)
		}
	})
}

// Chromium cannot decode an H.264 recovery point twice in a row.
func TestStillPictureOfAnOpenGOPIsAnIDRPicture(t *testing.T) {
	const recoveryPoint = "\x41\x88picture"
	arrivals := generatedTrack{end: 3 * time.Second}.generateFrames(0)
	arrivals[50].frame.Units = [][]byte{[]byte(recoveryPoint)} // The keyframe at 2 s.
	_, output := cutArrivals(t, append(arrivals, generatedTrack{isAudio: true}.generateFrames(0)...))
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if count := bytes.Count(output, []byte(recoveryPoint)); count != 1 {
			t.Errorf("the output has the recovery point %d times, expected once", count)
		}
	})
}
