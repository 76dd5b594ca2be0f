package timing

import "time"

// NewStoppedTimer returns a timer that fires only after a Reset.
func NewStoppedTimer() *time.Timer {
	timer := time.NewTimer(time.Hour)
	timer.Stop()
	return timer
}
