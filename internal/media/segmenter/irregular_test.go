package segmenter

import (
	"bytes"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"bitlark.example/bitlark/internal/media/elementary"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// irregularInput changes 24 s of both tracks, with frames of 40 ms and a keyframe every 2 s. It omits frame by returning false.
type irregularInput func(group *Group, frame *elementary.Frame, isVideo bool, at time.Duration) bool

type irregularResult struct {
	// segments has the seconds of each, after ! for a discontinuity.
	segments                 string
	pictureCount, audioCount int
	hasWarning               bool
}

func cutIrregularInput(t *testing.T, change irregularInput) (result irregularResult) {
	var duration, audioDuration time.Duration
	const frameDuration = 40 * time.Millisecond
	group := NewGroup(Options{
		SegmentDuration: 2 * time.Second, PartDuration: time.Second / 2, MaxSegmentBytes: 4 << 20, ReportWarning: func(string) { result.hasWarning = true },
		EmitPart: func(part Part) error {
			audioCount := bytes.Count(part.Body, []byte("sound")) // Each frame fits one transport packet.
			result.pictureCount, result.audioCount = result.pictureCount+bytes.Count(part.Body, []byte("picture")), result.audioCount+audioCount
			if duration, audioDuration = duration+part.Duration, audioDuration+time.Duration(audioCount)*frameDuration; part.Discontinuity {
				result.segments += "!"
			}
			if part.IsLast {
				if audioDuration > duration+time.Second {
					t.Errorf("a segment of %v has %v of audio", duration, audioDuration)
				}
				result.segments, duration, audioDuration = result.segments+fmt.Sprintf("%.0f ", duration.Seconds()), 0, 0
			}
			return nil
		},
	})
	video := &elementary.Format{Codec: &codecs.H264{}, ClockRate: 90000}
	audio := &elementary.Format{Codec: &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{Type: 2, SampleRate: 48000, ChannelConfig: 2}}, ClockRate: 48000}
	_, err := group.DeclareTrack(elementary.Track{IsVideo: true})
	for at := time.Duration(0); err == nil && at < 24*time.Second; at += frameDuration {
		for _, frame := range []elementary.Frame{
			{Format: video, DTS: at, IsKeyframe: at%(2*time.Second) == 0, Units: [][]byte{[]byte("picture")}},
			{Format: audio, DTS: at, IsKeyframe: true, SampleCount: 1920, Units: [][]byte{[]byte("sound")}},
		} {
			if err == nil && change(group, &frame, frame.Format == video, at) {
				frame.PTS = frame.DTS
				err = group.WriteFrame(frame)
			}
		}
	}
	if err != nil || group.Flush() != nil {
		t.Fatalf("error of WriteFrame = %v, or Flush has failed", err)
	}
	result.segments = strings.TrimSpace(result.segments)
	return result
}

func TestIrregularTrackCostsNoFrameOfTheOther(t *testing.T) {
	const second, regular, markedAtSix = time.Second, "2 2 2 2 2 2 2 2 2 2 2 2", "2 2 2 !2 2 2 2 2 2 2 2 2"
	shiftTracks := func(start, videoOffset, audioOffset time.Duration) irregularInput {
		return func(_ *Group, frame *elementary.Frame, isVideo bool, at time.Duration) bool {
			if at >= start {
				frame.DTS += map[bool]time.Duration{true: videoOffset, false: audioOffset}[isVideo]
			}
			return true
		}
	}
	omitFrames := func(ofVideo, isLoss bool, start, end time.Duration) irregularInput {
		return func(group *Group, frame *elementary.Frame, isVideo bool, at time.Duration) bool {
			isOmitted := isVideo == ofVideo && at >= start && at < end
			if isOmitted && isLoss && group.MarkLoss(frame.GetTrack(), "loss") != nil {
				t.Error("MarkLoss has failed")
			}
			return !isOmitted
		}
	}
	for name, test := range map[string]struct {
		change   irregularInput
		expected irregularResult
	}{
		"audio an hour ahead":            {shiftTracks(0, 0, time.Hour), irregularResult{regular, 600, 600, true}},
		"audio 12 s behind":              {shiftTracks(0, 12*second, 0), irregularResult{regular, 600, 600, true}},
		"audio 9 s behind":               {shiftTracks(0, 9*second, 0), irregularResult{regular, 600, 600, false}},
		"jump between keyframes":         {shiftTracks(5*second, -time.Hour, -time.Hour), irregularResult{markedAtSix, 600, 600, false}},
		"jump of only the audio":         {shiftTracks(5*second, 0, time.Hour), irregularResult{regular, 600, 600, false}},
		"gap between keyframes":          {shiftTracks(5*second, 3*second, 3*second), irregularResult{"2 2 5 !2 2 2 2 2 2 2 2 2", 600, 600, false}},
		"gap at a keyframe":              {shiftTracks(6*second, 3*second, 3*second), irregularResult{markedAtSix, 600, 600, false}},
		"loss of video":                  {omitFrames(true, true, 4400*time.Millisecond, 4440*time.Millisecond), irregularResult{markedAtSix, 560, 600, true}},
		"loss of audio":                  {omitFrames(false, true, 4400*time.Millisecond, 4600*time.Millisecond), irregularResult{markedAtSix, 600, 595, true}},
		"short pause of video":           {omitFrames(true, false, 4*second, 10*second), irregularResult{"2 8 2 2 2 2 2 2 2", 450, 600, false}},
		"long pause has a still picture": {omitFrames(true, false, 4*second, 20*second), irregularResult{"2 12 2 2 2 2 2", 209, 600, true}},
		"video that starts late":         {omitFrames(true, false, 0, 6*second), irregularResult{"2 2 2 2 2 2 2 2 2", 450, 473, true}},
		"declared video without frames":  {omitFrames(true, false, 0, time.Hour), irregularResult{strings.Repeat("2 ", 13) + "1", 0, 600, false}},
	} {
		if actual := cutIrregularInput(t, test.change); actual != test.expected {
			t.Errorf("%s: result = %+v, expected %+v", name, actual, test.expected)
		}
	}
}

// delayTrack holds the frames of one track while isDelayed is true for their time, and then writes them together.
func delayTrack(t *testing.T, ofVideo bool, isDelayed func(at time.Duration) bool) irregularInput {
	var delayed []elementary.Frame
	return func(group *Group, frame *elementary.Frame, isVideo bool, at time.Duration) bool {
		if isVideo != ofVideo {
			return true
		}
		frame.PTS = frame.DTS
		if delayed = append(delayed, *frame); !isDelayed(at) {
			for _, frame := range delayed {
				if err := group.WriteFrame(frame); err != nil {
					t.Fatal(err)
				}
			}
			delayed = nil
		}
		return false
	}
}

func TestInterleavingInRunsKeepsSegmentDurations(t *testing.T) {
	expected := irregularResult{"2 2 2 2 2 2 2 2 2 2 2 2", 600, 600, false}
	for _, ofVideo := range []bool{false, true} {
		actual := cutIrregularInput(t, delayTrack(t, ofVideo, func(at time.Duration) bool { return at.Milliseconds()%1200 != 1160 }))
		if actual != expected {
			t.Errorf("runs of 1.2 s (video: %t): result = %+v, expected %+v", ofVideo, actual, expected)
		}
	}
}

func TestSingleDelayOfVideoKeepsSegmentDurations(t *testing.T) {
	expected := irregularResult{"2 2 2 2 2 2 2 2 2 2 2 2", 600, 600, false}
	for _, delay := range []time.Duration{1500 * time.Millisecond, 3500 * time.Millisecond, 9 * time.Second} {
		actual := cutIrregularInput(t, delayTrack(t, true, func(at time.Duration) bool { return at > 5*time.Second && at < 5*time.Second+delay }))
		if actual != expected {
			t.Errorf("delay of %v: result = %+v, expected %+v", delay, actual, expected)
		}
	}
}

// hls.js stops where a video track appears, which has a discontinuity.
func TestVideoAfterTenSecondsOfAudioIsPlayable(t *testing.T) {
	for start, expectedCount := range map[time.Duration]int{0: 200, 3 * time.Second: 275} {
		result := cutIrregularInput(t, func(_ *Group, frame *elementary.Frame, isVideo bool, at time.Duration) bool {
			frame.IsKeyframe = !isVideo || at == 0 || (at == 16*time.Second && start == 0)
			return !isVideo || at < start || at >= 16*time.Second
		})
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if result.pictureCount < expectedCount || strings.Contains(result.segments, "!") {
				t.Errorf("result = %+v, expected %d pictures and no discontinuity", result, expectedCount)
			}
		})
	}
}

// Players wait for the audio of each segment, and cannot add a track.
func TestPausedOrLateAudioCausesNoDiscontinuity(t *testing.T) {
	for _, start := range []time.Duration{0, 4 * time.Second} {
		result := cutIrregularInput(t, func(_ *Group, _ *elementary.Frame, isVideo bool, at time.Duration) bool {
			return isVideo || at < start || at >= 16*time.Second
		})
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if strings.Contains(result.segments, "!") {
				t.Errorf("no audio from %v to 16 s: result = %+v, expected silence instead of a discontinuity", start, result)
			}
		})
	}
}

// Each keyframe of the probe has another format, and the last is large.
func TestProbeCopiesEachFrameOnce(t *testing.T) {
	const keyframeCount, largeBytes = 200, 1 << 20
	segmentCount := 0
	segmenter := New(Options{SegmentDuration: 2 * time.Second, PartDuration: time.Second / 2, MaxSegmentBytes: largeBytes, EmitPart: func(Part) error {
		segmentCount++
		return nil
	}})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for index := range keyframeCount {
		dts, size := time.Duration(index)*time.Millisecond, 1+largeBytes*((index+1)/keyframeCount)
		frame := elementary.Frame{Format: &elementary.Format{Codec: &codecs.H264{}, ClockRate: 90000}, DTS: dts, PTS: dts, IsKeyframe: true, Units: [][]byte{make([]byte, size)}}
		if err := segmenter.WriteFrame(frame); err != nil {
			t.Fatal(err)
		}
	}
	err := segmenter.Flush()
	if runtime.ReadMemStats(&after); err != nil || segmentCount != keyframeCount || after.TotalAlloc-before.TotalAlloc > 32*largeBytes {
		t.Errorf("error %v, %d segments and %d allocated bytes, expected %d and at most %d", err, segmentCount, after.TotalAlloc-before.TotalAlloc, keyframeCount, 32*largeBytes)
	}
}
