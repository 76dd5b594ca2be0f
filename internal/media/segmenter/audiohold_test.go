package segmenter

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/media"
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

// Audio ends the parts during the delay, so a segment can become longer. Its duration must still be that of its pictures.
func TestDelayOfAllRenditionsKeepsSegmentDurations(t *testing.T) {
	const frameDuration = 40 * time.Millisecond
	for _, lag := range []time.Duration{0, 300 * time.Millisecond, time.Second} {
		for start := 4 * time.Second; start < 6200*time.Millisecond; start += 490 * time.Millisecond {
			for end := start; end < 13*time.Second; end += 1270 * time.Millisecond {
				name := fmt.Sprintf("video delayed from %v to %v, with a lag of %v in the second track", start, end, lag)
				arrivals := slices.Concat(generatedTrack{}.generateFrames(0), generatedTrack{lag: lag}.generateFrames(1))
				slices.SortStableFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) }) // The delay keeps their order.
				for index, next := range arrivals {
					if next.at > start {
						arrivals[index].at = max(next.at, end)
					}
				}
				var durations, videoDurations [2]time.Duration
				var segmentEnds [2][]time.Duration
				writeArrivals(t, append(arrivals, generatedTrack{isAudio: true}.generateFrames(0)...), Options{
					SegmentDuration: 2 * time.Second, PartDuration: time.Second / 2, MaxSegmentBytes: 4 << 20,
					EmitPart: func(part Part) error {
						index := part.Rendition
						durations[index] += part.Duration
						if videoDurations[index] += time.Duration(media.CountVideoFrames(part.Body).Frames) * frameDuration; !part.IsLast {
							return nil
						}
						if (durations[index] - videoDurations[index]).Abs() > alignmentTolerance {
							t.Fatalf("%s: segment %d of rendition %d ends at %v, expected %v", name, part.Index, index, durations[index], videoDurations[index])
						}
						segmentEnds[index] = append(segmentEnds[index], videoDurations[index])
						return nil
					},
				})
				if !slices.Equal(segmentEnds[0], segmentEnds[1]) {
					t.Fatalf("%s: segments end at %v, expected equal times in both renditions", name, segmentEnds)
				}
				for cut := 2 * time.Second; cut <= groupInputDuration; cut += 2 * time.Second {
					if mayBeOmitted := end-start > maxTimestampStep && cut > start-lag && cut < end; !mayBeOmitted && !slices.Contains(segmentEnds[0], cut) {
						t.Fatalf("%s: segments end at %v, expected one at %v", name, segmentEnds[0], cut)
					}
				}
			}
		}
	}
}

// The parts have reached 8 s when the keyframes at 6 and 8 s arrive, so the segment from 4 s ends at the keyframe at 10 s.
func TestDelayedKeyframeEndsNoSegmentThatHasPassedIt(t *testing.T) {
	const second = time.Second
	arrivals := slices.Concat(generatedTrack{}.generateFrames(0), generatedTrack{}.generateFrames(1), generatedTrack{isAudio: true}.generateFrames(0))
	for index, next := range arrivals {
		if next.frame.SampleCount == 0 && next.at > 5*second {
			arrivals[index].at = max(next.at, 8800*time.Millisecond)
		}
	}
	actual, _ := cutArrivals(t, arrivals)
	if expected := []time.Duration{2 * second, 2 * second, 6 * second, 2 * second, 2 * second, 2 * second}; !slices.Equal(actual, expected) {
		t.Errorf("durations = %v, expected %v", actual, expected)
	}
}

// listedSegment has the duration that a playlist lists for a segment, and that of its pictures.
type listedSegment struct{ duration, videoDuration time.Duration }

// cutStalledVideo returns the segments of two video tracks that stall for delay once in each period, from 300 ms before its start.
func cutStalledVideo(t *testing.T, period, delay time.Duration) (segments []listedSegment) {
	t.Helper()
	const lead, frameDuration = 300 * time.Millisecond, 40 * time.Millisecond
	arrivals := slices.Concat(generatedTrack{}.generateFrames(0), generatedTrack{}.generateFrames(1))
	for index, next := range arrivals {
		if offset := (next.at + lead) % period; next.at > 3*time.Second {
			arrivals[index].at = max(next.at, next.at-offset+delay+offset/8)
		}
	}
	var open listedSegment
	writeArrivals(t, append(arrivals, generatedTrack{isAudio: true}.generateFrames(0)...), Options{
		SegmentDuration: 2 * time.Second, PartDuration: time.Second / 2, MaxSegmentBytes: 4 << 20,
		EmitPart: func(part Part) error {
			if part.Rendition != 0 {
				return nil
			}
			open.duration += part.Duration
			if open.videoDuration += time.Duration(media.CountVideoFrames(part.Body).Frames) * frameDuration; part.IsLast {
				segments, open = append(segments, open), listedSegment{}
			}
			return nil
		},
	})
	return segments
}

func TestRepeatedVideoStallsLimitSegmentDurationsAndTheirErrors(t *testing.T) {
	for _, period := range []time.Duration{2 * time.Second, 3 * time.Second, 4 * time.Second} {
		for delay := 800 * time.Millisecond; delay < period; delay += 100 * time.Millisecond {
			segments := cutStalledVideo(t, period, delay)
			for index, actual := range segments {
				// The input's end can leave a short last segment.
				isTooShort := index < len(segments)-1 && actual.duration < max(time.Second, actual.videoDuration/2)
				if isTooShort || actual.duration > actual.videoDuration*5/4+alignmentTolerance || actual.videoDuration > 2*period+2*time.Second {
					t.Errorf("delay of %v in each %v: segment %d of %v is too long, or has a wrong duration", delay, period, index, segments)
				}
			}
		}
	}
}

// The parts have passed the keyframes at 4 and 6 s, but not that at 8 s, which arrives with the second.
func TestSecondVideoStallEndsItsSegmentAtAKeyframeThatIsInTime(t *testing.T) {
	segments := cutStalledVideo(t, 3*time.Second, 2500*time.Millisecond)
	for _, actual := range segments {
		if (actual.duration - actual.videoDuration).Abs() > alignmentTolerance {
			t.Fatalf("segments = %v, expected the durations of their pictures", segments)
		}
	}
}

// Parts that audio has ended cannot be corrected, and no keyframe arrives in time.
func TestRepeatedStallsKeepExactDurations(t *testing.T) {
	segments := cutStalledVideo(t, 2*time.Second, 1500*time.Millisecond)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		for _, actual := range segments {
			if (actual.duration - actual.videoDuration).Abs() > alignmentTolerance {
				t.Errorf("segment = %v, expected the duration of its pictures", actual)
			}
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
