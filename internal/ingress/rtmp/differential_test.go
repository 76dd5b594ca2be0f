package rtmp

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/ingress/ingresstest"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/mediatest"
)

var seedCount = flag.Uint64("seeds", 9, "the number of streams of TestViewersGetThePicturesSoundAndTimingOfTheInput")

// Each seed draws a valid stream and its packetization, for RTMP, SRT's demultiplexer or the cutter of bitlark publish.
func TestViewersGetThePicturesSoundAndTimingOfTheInput(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := drawSource(t, seed)
			defer func() { t.Logf("traits: %q", s.traits) }()
			recorder, err := ingresstest.NewRecorder(), error(nil)
			switch seed % 3 {
			case 0:
				_, recorder, err = receiveInput(t, s.multiplexRTMP())
			case 1:
				demuxer := media.NewDemuxer(recorder)
				err = cmp.Or(demuxer.WriteInput(s.multiplexMPEGTS(t)), demuxer.Flush(), recorder.Flush())
			default:
				err = media.CutMPEGTS(bytes.NewReader(s.multiplexMPEGTS(t)), 2*time.Second, media.JoinParts(func(segment media.Segment) error {
					recorder.Segments = append(recorder.Segments, segment)
					return nil
				}), func(string) {})
			}
			if err != nil {
				t.Fatal(err)
			}
			output := s.checkContent(t, recorder.Segments)
			if seed%3 != 2 { // The cutter changes no timestamp.
				s.checkTiming(t, output)
			}
			if slices.ContainsFunc(recorder.Segments, func(segment media.Segment) bool { return segment.Discontinuity }) ||
				slices.ContainsFunc(recorder.Warnings, func(cause string) bool { return !strings.Contains(cause, "apart") }) {
				t.Errorf("a discontinuity, or the warnings %q, expected neither", recorder.Warnings)
			}
		})
	}
}

func decodeAudio(t *testing.T, input []byte) []byte {
	return mediatest.RunFFmpeg(t, input, strings.Fields("-v error -analyzeduration 2G -i - -map 0:a -f s16le -")...)
}

// checkContent returns the concatenated segments.
func (s *source) checkContent(t *testing.T, segments []media.Segment) (output []byte) {
	var duration time.Duration
	for _, segment := range segments {
		output, duration = append(output, segment.Body...), duration+segment.Duration
	}
	expected := mediatest.DecodeFrames(t, s.reference)
	if actual := mediatest.DecodeFrames(t, output); !slices.Equal(actual, expected) {
		t.Errorf("%d pictures differ from the %d of the input", len(actual), len(expected))
	}
	if actual, expected := decodeAudio(t, output), decodeAudio(t, s.reference); !bytes.Equal(actual, expected) {
		t.Errorf("%d bytes of sound differ from the %d of the input", len(actual), len(expected))
	}
	// Audio that lags extends the last segment.
	if len(segments) < sourceSeconds/2 || duration < sourceSeconds*time.Second-time.Second/2 || duration > (sourceSeconds+2)*time.Second {
		t.Fatalf("%d segments last %v, expected %d of 2 s", len(segments), duration, sourceSeconds/2)
	}
	// A viewer can start at the last segment. The cutter may leave the end of a frame at its start.
	last := mediatest.ParseFrameChecksums(mediatest.RunFFmpeg(t, segments[len(segments)-1].Body, strings.Fields("-v fatal -i - -map 0:v -vsync passthrough -f framecrc -")...))
	if len(last) < 25 || !slices.Equal(last[len(last)-25:], expected[len(expected)-25:]) {
		t.Errorf("the last segment alone has %d pictures, which differ from those of the input", len(last))
	}
	return output
}

// checkTiming allows 2 ms for RTMP's resolution. It compares the tracks with each other unless their origins are over 10 s apart.
func (s *source) checkTiming(t *testing.T, output []byte) {
	const toleranceTicks = 180
	var offset int64
	for _, isVideo := range []bool{true, false} {
		expected := slices.DeleteFunc(slices.Clone(s.frames), func(frame sourceFrame) bool { return frame.isVideo != isVideo })
		actual, _ := readFrames(t, output, isVideo)
		if len(actual) != len(expected) {
			t.Fatalf("%d frames have timestamps (video: %t), expected %d", len(actual), isVideo, len(expected))
		}
		if own := actual[0].pts - expected[0].pts; isVideo || max(own-offset, offset-own) > 10*ticksPerSecond {
			offset = own
		}
		for index, frame := range actual {
			if moved := frame.pts - expected[index].pts - offset; max(moved, -moved) > toleranceTicks || frame.dts > frame.pts || (index > 0 && frame.dts <= actual[index-1].dts) {
				t.Fatalf("frame %d (video: %t) has moved by %d ticks, and has the PTS %d and the DTS %d", index, isVideo, moved, frame.pts, frame.dts)
			}
		}
	}
}
