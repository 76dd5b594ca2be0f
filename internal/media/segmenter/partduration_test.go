package segmenter

import (
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"bitlark.example/bitlark/internal/media/elementary"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// A longer part raises the PART-TARGET of every running session.
func TestPartsKeepTheirDurationWhileAnEncoderDropsVideo(t *testing.T) {
	const frameDuration, partDuration = 32 * time.Millisecond, 400 * time.Millisecond
	var longestDuration time.Duration
	segmenter := New(Options{SegmentDuration: 2 * time.Second, PartDuration: partDuration, MaxSegmentBytes: 4 << 20, EmitPart: func(part Part) error {
		longestDuration = max(longestDuration, part.Duration)
		return nil
	}})
	config := mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 32000, ChannelConfig: 2}
	audio := &elementary.Format{Codec: &codecs.MPEG4Audio{Config: config}, ClockRate: 32000}
	video := &elementary.Format{Codec: &codecs.H264{SPS: []byte("\x67\x42\xC0\x1E\xDA\x79\x00"), PPS: []byte("\x68\xCE")}, ClockRate: 90000}
	for index := range 256 {
		frames := []elementary.Frame{{Format: video, IsKeyframe: index%64 == 0}, {Format: audio, IsKeyframe: true, SampleCount: 1024}}
		if 138 < index && index < 192 {
			frames = frames[1:]
		}
		for _, frame := range frames {
			frame.DTS, frame.PTS, frame.Units = time.Duration(index)*frameDuration, time.Duration(index)*frameDuration, [][]byte{[]byte("frame")}
			if err := segmenter.WriteFrame(frame); err != nil {
				t.Fatal(err)
			}
		}
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if longestDuration > partDuration {
			t.Errorf("the longest part lasts %v, expected at most %v", longestDuration, partDuration)
		}
	})
}
