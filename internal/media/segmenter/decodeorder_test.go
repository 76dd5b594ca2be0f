package segmenter

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/media/elementary"
)

func TestTimestampBetweenConsecutivePicturesIsNoReordering(t *testing.T) {
	for name, test := range map[string]struct {
		milliseconds []int
		expected     bool
	}{
		"one picture 50 ms early":      {[]int{0, 33, 67, 100, 83, 167, 200}, false},
		"one picture 100 ms early":     {[]int{0, 33, 67, 100, 33, 167, 200}, false},
		"all pictures 50 ms earlier":   {[]int{0, 33, 67, 100, 83, 117, 150}, false},
		"B-frames from the start":      {[]int{0, 100, 33, 67}, true},
		"one B-frame after P-frames":   {[]int{0, 33, 67, 133, 100}, true},
		"B-frame after an early frame": {[]int{0, 33, 67, 100, 83, 167, 200, 267, 233}, true},
		"leading pictures":             {[]int{67, 0, 33}, true},
	} {
		var order decodeOrder
		for index, milliseconds := range test.milliseconds {
			pts := time.Duration(milliseconds) * time.Millisecond
			order.measureFrame(elementary.Frame{DTS: pts, PTS: pts, IsKeyframe: index == 0})
		}
		if actual := order.isReordering(); actual != test.expected {
			t.Errorf("%s: isReordering = %t, expected %t", name, actual, test.expected)
		}
	}
}
