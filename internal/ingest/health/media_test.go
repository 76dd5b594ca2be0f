package health

import (
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/media/mediatest"
)

func TestMediaHealthDescribesTheEncoderSettings(t *testing.T) {
	for options, expectedInterval := range map[string]float64{
		"-f mpegts": 1, "-g 100 -f mpegts": 4, "-movflags frag_keyframe+empty_moov -f mp4": 1, "-movflags empty_moov -frag_duration 9000000 -f mp4": 1,
	} {
		body := mediatest.RunFFmpeg(t, nil, append(mediatest.BuildEncoderArguments(4, false), strings.Fields(options+" -")...)...)
		actual := describeMedia(body, 4*time.Second)
		if len(actual.Codecs) != 2 || actual.Height != 144 || actual.FrameRate != mediatest.FrameRate ||
			actual.KeyframeIntervalSeconds != expectedInterval || (actual.Warnings != nil) != (expectedInterval == 4) {
			t.Errorf("%s: media = %+v, expected a keyframe interval of %v s", options, actual, expectedInterval)
		}
	}
	if actual := describeMedia(make([]byte, 1000), time.Second); actual != nil {
		t.Errorf("media of zero bytes = %+v, expected nil", actual)
	}
}
