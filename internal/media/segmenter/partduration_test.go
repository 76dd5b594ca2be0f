package segmenter

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

const testPartDuration = 400 * time.Millisecond

// cutDroppedVideo returns the parts of renditionCount video tracks that lack the pictures from start to end, with continuous audio.
func cutDroppedVideo(t *testing.T, renditionCount uint8, start, end time.Duration, prefersMP4 bool) (parts []Part) {
	t.Helper()
	arrivals := generatedTrack{isAudio: true, frameDuration: 32 * time.Millisecond}.generateFrames(0)
	for id := range renditionCount {
		video := generatedTrack{stopAt: start, resumeAt: end}.generateFrames(id)
		video[0].frame.Format.Codec = &codecs.H264{SPS: []byte("\x67\x42\xC0\x1E\xDA\x79\x00"), PPS: []byte("\x68\xCE")}
		arrivals = append(arrivals, video...)
	}
	writeArrivals(t, arrivals, Options{
		SegmentDuration: 2 * time.Second, PartDuration: testPartDuration, MaxSegmentBytes: 4 << 20, PrefersMP4: prefersMP4,
		EmitPart: func(part Part) error {
			part.Body = slices.Clone(part.Body)
			parts = append(parts, part)
			return nil
		},
	})
	return parts
}

// A longer part raises the PART-TARGET of every running session.
func TestPartsKeepTheirDurationWhileAnEncoderDropsVideo(t *testing.T) {
	for renditionCount := uint8(1); renditionCount <= 2; renditionCount++ {
		for start := 4040 * time.Millisecond; start < 4500*time.Millisecond; start += 80 * time.Millisecond {
			for end := 6 * time.Second; end > start; end -= 280 * time.Millisecond {
				name, durations := fmt.Sprintf("%d renditions without video from %v to %v", renditionCount, start, end), make([]time.Duration, renditionCount)
				for _, part := range cutDroppedVideo(t, renditionCount, start, end, false) {
					if durations[part.Rendition] += part.Duration; part.Duration > testPartDuration+time.Millisecond {
						t.Fatalf("%s: a part lasts %v, expected at most %v", name, part.Duration, testPartDuration)
					}
					if actual := durations[part.Rendition]; part.IsLast && (actual-time.Duration(part.Index+1)*2*time.Second).Abs() > maxJitter {
						t.Fatalf("%s: segment %d ends at %v, expected segments of 2 s", name, part.Index, actual)
					}
				}
			}
		}
	}
}

func TestMP4SamplesAbutAcrossDroppedVideo(t *testing.T) {
	var nextTicks uint64
	for _, part := range cutDroppedVideo(t, 1, 4200*time.Millisecond, 5*time.Second, true) {
		body := part.Body
		if _, fragments, hasInitialization := media.SplitMP4(body); hasInitialization {
			body = fragments
		}
		var fragments fmp4.Parts
		if err := fragments.Unmarshal(body); err != nil {
			t.Fatal(err)
		}
		if track := fragments[0].Tracks[0]; track.ID == int(kindVideo)+1 {
			if nextTicks != 0 && track.BaseTime != nextTicks {
				t.Errorf("video continues at tick %d, expected %d", track.BaseTime, nextTicks)
			}
			nextTicks = track.BaseTime
			for _, sample := range track.Samples {
				nextTicks += uint64(sample.Duration)
			}
		}
	}
}

func TestPartsWithoutAudioKeepTheirDurationWhileAnEncoderDropsVideo(t *testing.T) {
	var longestDuration time.Duration
	writeArrivals(t, generatedTrack{stopAt: 4200 * time.Millisecond, resumeAt: 6 * time.Second}.generateFrames(0), Options{
		SegmentDuration: 2 * time.Second, PartDuration: testPartDuration, MaxSegmentBytes: 4 << 20,
		EmitPart: func(part Part) error {
			longestDuration = max(longestDuration, part.Duration)
			return nil
		},
	})
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if longestDuration > testPartDuration {
			t.Errorf("the longest part lasts %v, expected at most %v", longestDuration, testPartDuration)
		}
	})
}
