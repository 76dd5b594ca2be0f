package segmenter

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/elementary"
)

// The input has 17 s of video with a keyframe every 8 s, and audio that starts or changes at changeTime.
func TestAudioThatStartsOrChangesBetweenKeyframesLosesNoFrame(t *testing.T) {
	newAudioFormat := func(sampleRate int) *elementary.Format {
		config := mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: sampleRate, ChannelConfig: 2}
		return &elementary.Format{Codec: &codecs.MPEG4Audio{Config: config}, ClockRate: int64(sampleRate)}
	}
	aac, opus := newAudioFormat(48000), &elementary.Format{Codec: &codecs.Opus{ChannelCount: 2}, ClockRate: 48000}
	for name, formats := range map[string][2]*elementary.Format{
		"late AAC": {nil, aac}, "late Opus": {nil, opus}, "sample rate": {aac, newAudioFormat(32000)}, "codec": {aac, opus},
		"late AC-3": {nil, {Codec: &codecs.AC3{SampleRate: 48000, ChannelCount: 2}, ClockRate: 48000}},
	} {
		for _, changeTime := range []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 440 * time.Millisecond, time.Second, 3 * time.Second, 7800 * time.Millisecond, 9 * time.Second} {
			for _, prefersMP4 := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s at %v, MP4 %t", name, changeTime, prefersMP4), func(t *testing.T) {
					checkAudioChange(t, formats, changeTime, prefersMP4)
				})
			}
		}
	}
}

func checkAudioChange(t testing.TB, formats [2]*elementary.Format, changeTime time.Duration, prefersMP4 bool) {
	missingCounts, discontinuityCount := map[string]int{"audio frame": 0, "video frame": 0}, 0
	segmenter := New(Options{SegmentDuration: 2 * time.Second, PartDuration: time.Second / 2, MaxSegmentBytes: 4 << 20, PrefersMP4: prefersMP4, EmitPart: func(part Part) error {
		for unit := range missingCounts {
			missingCounts[unit] -= bytes.Count(part.Body, []byte(unit)) // Each frame fits one transport packet.
		}
		if part.Discontinuity {
			if discontinuityCount++; formats[0] == nil && part.ContentType == media.ContentTypeMPEGTS && !part.IsIndependent {
				t.Error("late audio starts an MPEG-TS segment without a keyframe")
			}
		}
		return nil
	}})
	writeFrame := func(frame elementary.Frame, unit string) {
		missingCounts[unit]++
		frame.PTS, frame.Units = frame.DTS, [][]byte{[]byte(unit)}
		if err := segmenter.WriteFrame(frame); err != nil {
			t.Fatal(err)
		}
	}
	video := &elementary.Format{Codec: &codecs.H264{SPS: []byte("\x67\x42\xC0\x1E\xDA\x79\x00"), PPS: []byte("\x68\xCE")}, ClockRate: 90000}
	const frameDuration = 32 * time.Millisecond
	for dts, audio := time.Duration(0), formats[0]; dts < 17*time.Second; dts += frameDuration {
		if writeFrame(elementary.Frame{Format: video, DTS: dts, IsKeyframe: dts%(8*time.Second) == 0}, "video frame"); dts >= changeTime {
			audio = formats[1]
		}
		if audio != nil {
			writeFrame(elementary.Frame{Format: audio, DTS: dts, IsKeyframe: true, SampleCount: elementary.ConvertToTicks(frameDuration, audio.ClockRate)}, "audio frame")
		}
	}
	expectedCount := 1
	if formats[0] == nil && changeTime < probeDuration {
		expectedCount = 0
	}
	if err := segmenter.Flush(); err != nil || missingCounts["audio frame"] != 0 || missingCounts["video frame"] != 0 || discontinuityCount != expectedCount {
		t.Errorf("error %v, missing frames %v and %d discontinuities, expected no missing frame and %d discontinuities", err, missingCounts, discontinuityCount, expectedCount)
	}
}
