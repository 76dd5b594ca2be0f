package httpserver

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

func TestOnlyASteadilySlowBodyIsLostBeforeItsDeadline(t *testing.T) {
	for name, testCase := range map[string]struct {
		receivedPercents []int // From firstSampleDelay on.
		expectedLossTime time.Duration
	}{
		"slow link":             {[]int{5, 7, 10}, 2 * time.Second},
		"slow link with a loss": {[]int{5, 7, 7, 12}, 2500 * time.Millisecond},
		"link that just fits":   {[]int{19, 29, 39, 49, 59, 69, 79}, 0},
		"link that turns slow":  {[]int{25, 37, 38, 39, 40}, 3 * time.Second},
		"slow start":            {[]int{3, 7, 30, 62}, 0},
		"outage of a fast link": {[]int{5, 5, 5, 5, 6, 90}, 0},
		"stalled reader":        {[]int{20, 20, 20, 20, 20, 20, 20}, 0},
	} {
		var forecast bodyForecast
		var actual time.Duration
		for index, percent := range testCase.receivedPercents {
			elapsed := firstSampleDelay + time.Duration(index)*sampleInterval
			if forecast.addSample(bodyProgress{percent, elapsed, true}, 100, timeouts.BodyDeadline-elapsed); forecast.isLost() {
				actual = elapsed
				break
			}
		}
		if actual != testCase.expectedLossTime {
			t.Errorf("%s: the body is lost after %v, expected %v", name, actual, testCase.expectedLossTime)
		}
	}
}
