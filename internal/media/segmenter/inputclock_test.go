package segmenter

import (
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"bitlark.example/bitlark/internal/media/elementary"
)

// The values are the milliseconds of the video and the audio in turn. The last two have equal input times.
func TestTracksThatReachOneClockAreSynchronous(t *testing.T) {
	formats := []*elementary.Format{{Codec: &codecs.H264{}}, {Codec: &codecs.Opus{}}}
	for name, times := range map[string][]int{
		"first picture at 0":        {0, 900300, 900040, 900340, 900380, 900380},
		"first audio frame at 0":    {900000, 0, 900040, 900340, 900380, 900380},
		"jump of about 10 s":        {0, 0, 10100, 9900, 10140, 10140},
		"one picture 5 s ahead":     {0, 0, 5040, 40, 80, 80, 120, 120},
		"one audio frame 2 s ahead": {0, 0, 40, 2040, 80, 80, 120, 120},
		"fall of about 1 s":         {5000, 4900, 3950, 3990, 4030, 4030},
	} {
		var clock inputClock
		var outputs [2]time.Duration
		for index, milliseconds := range times {
			frame := elementary.Frame{Format: formats[index%2], DTS: time.Duration(milliseconds) * time.Millisecond}
			clock.convertFrame(&frame, func(string) {})
			outputs[index%2] = frame.DTS
		}
		if outputs[0] != outputs[1] {
			t.Errorf("%s: output times = %v, expected equal ones", name, outputs)
		}
	}
}
