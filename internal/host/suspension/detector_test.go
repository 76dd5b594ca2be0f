package suspension

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAgesIncludeSuspensions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var offset, readError time.Duration
		detector := NewDetector(func() time.Duration {
			defer func() { readError = 0 }()
			return offset - readError
		})
		checkAge := func(phase string, instant time.Time, expected time.Duration) {
			t.Helper()
			if actual := time.Since(detector.GetHistory().BackdateTime(instant)); actual != expected {
				t.Errorf("age %s = %v, expected %v", phase, actual, expected)
			}
		}
		first := time.Now()
		time.Sleep(time.Second)
		readError = time.Minute
		checkAge("with a descheduled read", first, time.Second)
		checkAge("after a descheduled read", first, time.Second)
		offset -= time.Hour
		checkAge("after a backward step", first, time.Second)
		offset += 20 * time.Second
		checkAge("after a suspension", first, 21*time.Second)
		offset += 60 * time.Millisecond
		checkAge("after a jump below minJump", first, 21*time.Second)
		offset += 60 * time.Millisecond
		checkAge("after two such jumps", first, 21120*time.Millisecond)

		time.Sleep(2 * seriesInterval)
		second := time.Now()
		checkAge("of a later instant", second, 0)
		offset += time.Second
		checkAge("in a new series", second, time.Second)
	})
}
