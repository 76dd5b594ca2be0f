package media_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/publish/demo"
)

func encodeMPEGTS(t testing.TB, seconds int, options ...string) []byte {
	t.Helper()
	return mediatest.RunFFmpeg(t, nil, slices.Concat(mediatest.BuildEncoderArguments(seconds, false), options, []string{"-f", "mpegts", "-"})...)
}

func cutSegments(input []byte, targetDuration time.Duration) ([]media.Segment, error) {
	var segments []media.Segment
	err := media.CutMPEGTS(bytes.NewReader(input), targetDuration, media.JoinParts(func(segment media.Segment) error {
		segments = append(segments, segment)
		return nil
	}), func(string) {})
	return segments, err
}

func TestEverySegmentDecodesAlone(t *testing.T) {
	for name, options := range map[string][]string{
		"H.264 and AAC":     nil,
		"H.265 and Opus":    {"-c:v", "libx265", "-x265-params", "log-level=none:open-gop=0:scenecut=0", "-c:a", "libopus"},
		"timestamp wrap":    {"-output_ts_offset", "95440"},
		"audio track first": {"-map", "1:a", "-map", "0:v"},
	} {
		t.Run(name, func(t *testing.T) {
			input := encodeMPEGTS(t, 7, options...)
			segments, err := cutSegments(input, 2*time.Second)
			if err != nil {
				t.Fatal(err)
			}
			var (
				durations []time.Duration
				frames    []string
				previous  media.Timing
			)
			for index, segment := range segments {
				durations = append(durations, segment.Duration.Round(100*time.Millisecond))
				frames = append(frames, mediatest.DecodeFrames(t, segment.Body)...)
				timing, err := media.MeasureMPEGTS(segment.Body)
				gap, _ := timing.MeasureGap(previous)
				if err != nil || (timing.Duration-segment.Duration).Abs() > 10*time.Millisecond || (index > 0 && gap.Abs() > time.Millisecond) {
					t.Errorf("segment %d of %v measures %+v, %v after %+v", index, segment.Duration, timing, err, previous)
				}
				previous = timing
			}
			if expected := []time.Duration{2 * time.Second, 2 * time.Second, 2 * time.Second, time.Second}; !slices.Equal(durations, expected) {
				t.Errorf("durations = %v, expected %v", durations, expected)
			}
			if expected := mediatest.DecodeFrames(t, input); !slices.Equal(frames, expected) {
				t.Errorf("the %d frames of the segments differ from the %d frames of the input", len(frames), len(expected))
			}
		})
	}
}

func TestTimestampResetIsDiscontinuity(t *testing.T) {
	input := encodeMPEGTS(t, 3)
	segments, err := cutSegments(slices.Concat(input, input), 2*time.Second)
	var markers []bool
	for _, segment := range segments {
		markers = append(markers, segment.Discontinuity)
	}
	if expected := []bool{false, false, true, false}; err != nil || !slices.Equal(markers, expected) {
		t.Errorf("discontinuities = %v, %v; expected %v", markers, err, expected)
	}
}

func TestTrackChangeWithEarlierTimestampsKeepsDurations(t *testing.T) {
	segments, err := cutSegments(slices.Concat(encodeMPEGTS(t, 4), encodeMPEGTS(t, 4, "-mpegts_start_pid", "300"), encodeMPEGTS(t, 4, "-vn")), 2*time.Second)
	var total time.Duration
	for _, segment := range segments {
		total += segment.Duration
	}
	if err != nil || (total-12*time.Second).Abs() > 200*time.Millisecond {
		t.Errorf("total duration = %v, %v; expected 12s", total, err)
	}
}

func TestAudioWithoutVideoIsCut(t *testing.T) {
	if segments, err := cutSegments(encodeMPEGTS(t, 5, "-vn"), 2*time.Second); err != nil || len(segments) != 3 {
		t.Errorf("%d segments, %v; expected 3", len(segments), err)
	}
}

func TestUnusableInputIsRejected(t *testing.T) {
	for expected, input := range map[string][]byte{
		"sync byte":                     []byte("FLV\x01"),
		"EOF":                           nil,
		"no packet in the 262144 bytes": make([]byte, 1<<20),
		"no program":                    bytes.Repeat(append([]byte{0x47, 1, 0, 0x10}, make([]byte, 184)...), 100_000),
	} {
		if _, err := cutSegments(input, 2*time.Second); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one that contains %q", err, expected)
		}
	}
}

func TestMP4IsSplitAndMeasured(t *testing.T) {
	directory := t.TempDir()
	mediatest.RunFFmpeg(t, nil, append(mediatest.BuildEncoderArguments(6, false),
		"-f", "hls", "-hls_time", "3", "-hls_segment_type", "fmp4", filepath.Join(directory, "index.m3u8"))...)
	initialization, initializationErr := os.ReadFile(filepath.Join(directory, "init.mp4"))
	fragments, fragmentsErr := os.ReadFile(filepath.Join(directory, "index1.m4s"))
	if err := errors.Join(initializationErr, fragmentsErr); err != nil {
		t.Fatal(err)
	}
	for _, expected := range [][2][]byte{{initialization, nil}, {nil, fragments}, {initialization, fragments}} {
		prefix, suffix, isMP4 := media.SplitMP4(slices.Concat(expected[0], expected[1]))
		if !isMP4 || !bytes.Equal(prefix, expected[0]) || !bytes.Equal(suffix, expected[1]) {
			t.Errorf("SplitMP4 = %d and %d bytes, %v; expected %d and %d", len(prefix), len(suffix), isMP4, len(expected[0]), len(expected[1]))
		}
	}
	timing, err := media.MeasureMP4(initialization, fragments)
	if expected := (media.Timing{Start: 3 * time.Second, Duration: 3 * time.Second}); err != nil || timing != expected {
		t.Errorf("MeasureMP4 = %+v, %v; expected %+v", timing, err, expected)
	}
}

func FuzzMPEGTS(f *testing.F) {
	f.Add([]byte{0x47})
	f.Add(slices.Concat(generateStream(1).output[:40*packetSize], generateStream(2).output[:40*packetSize]))
	_ = demo.GenerateParts(media.JoinParts(func(segment media.Segment) error {
		f.Add(slices.Concat(segment.Body[:4*188], segment.Body[len(segment.Body)-20*188:]))
		return io.EOF
	}))
	for _, input := range buildCostlyMPEGTS(f, 200) {
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		expectLinearCost(t, len(input), measureBytesPerInputByte, func() { _, _ = media.MeasureMPEGTS(input) })
		expectLinearCost(t, len(input), cutBytesPerInputByte, func() { _, _ = cutSegments(input, time.Second) })
		if timing, err := media.MeasureMPEGTS(input); err == nil && timing.Duration <= 0 {
			t.Errorf("duration = %v, expected a positive value", timing.Duration)
		}
		segments, _ := cutSegments(input, time.Second)
		for _, segment := range segments {
			if len(segment.Body)%188 != 0 || segment.Duration <= 0 {
				t.Errorf("segment has %d bytes and duration %v", len(segment.Body), segment.Duration)
			}
		}
	})
}

func FuzzMP4(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x08ftyp\x00\x00\x00\x08moov\x00\x00\x00\x08moof"))
	f.Add(mediatest.RunFFmpeg(f, nil, strings.Fields(
		"-v error -f lavfi -i color=size=16x16 -t 0.2 -c:v libx264 -movflags empty_moov+default_base_moof+frag_keyframe -f mp4 -")...))
	for _, input := range buildCostlyMP4() {
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		expectLinearCost(t, len(input), measureBytesPerInputByte, func() { inspectMP4(input) })
		initialization, fragments, isMP4 := media.SplitMP4(input)
		if isMP4 && !bytes.Equal(slices.Concat(initialization, fragments), input) {
			t.Error("the two parts do not add up to the input")
		}
		if timing, err := media.MeasureMP4(initialization, fragments); err == nil && timing.Duration <= 0 {
			t.Errorf("duration = %v, expected a positive value", timing.Duration)
		}
	})
}

func encodeBox(boxType string, contents ...[]byte) []byte {
	content := slices.Concat(contents...)
	return slices.Concat(encodeWords(uint32(8+len(content))), []byte(boxType), content)
}

func encodeWords(words ...uint32) []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, words)
	return encoded
}

func TestMP4DurationEqualsThatOfTheLibrary(t *testing.T) {
	for _, flags := range []string{"empty_moov+frag_keyframe+default_base_moof", "cmaf+frag_keyframe+delay_moov"} {
		// The variable frame rate makes ffmpeg write a duration for each sample.
		initialization, fragments, _ := media.SplitMP4(mediatest.RunFFmpeg(t, nil, append(mediatest.BuildEncoderArguments(3, false),
			"-vf", "select=mod(n\\,3)", "-vsync", "vfr", "-video_track_timescale", "1000", "-movflags", flags, "-f", "mp4", "-")...))
		var parts fmp4.Parts
		if err := parts.Unmarshal(fragments); err != nil {
			t.Fatal(err)
		}
		var expected time.Duration
		for _, part := range parts {
			for _, sample := range part.Tracks[0].Samples {
				expected += time.Duration(sample.Duration) * time.Millisecond
			}
		}
		if actual, err := media.MeasureMP4(initialization, fragments); err != nil || actual.Duration != expected {
			t.Errorf("MeasureMP4 with %s = %+v, %v; expected the duration %v", flags, actual, err, expected)
		}
	}
}

func TestMP4SampleCountsCostNoMemory(t *testing.T) {
	initialization, _, _ := media.SplitMP4(mediatest.RunFFmpeg(t, nil, strings.Fields(
		"-v error -f lavfi -i color=size=16x16 -t 0.2 -c:v libx264 -video_track_timescale 1000000 -movflags empty_moov -f mp4 -")...))
	// 200 runs of 20 bytes each declare 19,000 samples with a default duration and size of 1.
	runs := bytes.Repeat(encodeBox("trun", encodeWords(0x1, 19_000, 0)), 200)
	track := encodeBox("traf", encodeBox("tfhd", encodeWords(0x18, 1, 1, 1)), encodeBox("tfdt", encodeWords(0, 0)), runs)
	fragments := slices.Concat(encodeBox("moof", encodeBox("mfhd", encodeWords(0, 1)), track), encodeBox("mdat", make([]byte, 19_000)))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	timing, err := media.MeasureMP4(initialization, fragments)
	runtime.ReadMemStats(&after)
	if expected := 3800 * time.Millisecond; err != nil || timing.Duration != expected {
		t.Errorf("MeasureMP4 = %+v, %v; expected the duration %v", timing, err, expected)
	}
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > 1<<20 {
		t.Errorf("MeasureMP4 allocated %d bytes for %d bytes of fragments, expected at most 1 MiB", allocatedBytes, len(fragments))
	}
}
