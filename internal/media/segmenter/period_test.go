package segmenter

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/media/elementary"
)

// countOmittedAudioFrames writes 12 s of video with a keyframe every 8 s, and audio from audioStart on.
func countOmittedAudioFrames(t *testing.T, audioStart time.Duration) (omittedCount int) {
	t.Helper()
	audioUnit := []byte("audio frame")
	segmenter := New(Options{SegmentDuration: 2 * time.Second, PartDuration: time.Second / 2, MaxSegmentBytes: 4 << 20, EmitPart: func(part Part) error {
		omittedCount -= bytes.Count(part.Body, audioUnit) // Each frame fits one transport packet.
		return nil
	}})
	video := &elementary.Format{Codec: &codecs.H264{}, ClockRate: 90000}
	audio := &elementary.Format{Codec: &codecs.AC3{SampleRate: 48000, ChannelCount: 2}, ClockRate: 48000}
	var err error
	for dts := time.Duration(0); dts < 12*time.Second && err == nil; dts += 32 * time.Millisecond {
		err = segmenter.WriteFrame(elementary.Frame{Format: video, DTS: dts, PTS: dts, IsKeyframe: dts%(8*time.Second) == 0, Units: [][]byte{{0x41}}})
		if err == nil && dts >= audioStart {
			omittedCount++
			err = segmenter.WriteFrame(elementary.Frame{Format: audio, DTS: dts, PTS: dts, IsKeyframe: true, SampleCount: 1536, Units: [][]byte{audioUnit}})
		}
	}
	if err := errors.Join(err, segmenter.Flush()); err != nil {
		t.Fatal(err)
	}
	return omittedCount
}

func TestAudioThatStartsLateIsSavedBeforeTheNextKeyframe(t *testing.T) {
	if omittedCount := countOmittedAudioFrames(t, time.Second); omittedCount != 0 {
		t.Fatalf("audio that starts after 1 s lacks %d frames, expected 0", omittedCount)
	}
	omittedCount := countOmittedAudioFrames(t, 3*time.Second)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if omittedCount != 0 {
			t.Errorf("audio that starts after 3 s lacks %d frames, expected 0", omittedCount)
		}
	})
}
