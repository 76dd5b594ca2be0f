package suspension

import (
	"time"

	"golang.org/x/sys/unix"
)

// newSuspendedTimeReader returns a function that reads CLOCK_BOOTTIME, which counts suspensions and ignores steps,
// minus the monotonic clock.
func newSuspendedTimeReader() func() time.Duration {
	origin := time.Now()
	return func() time.Duration {
		var bootTime unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &bootTime) // Every kernel that Go supports has this clock.
		return time.Duration(bootTime.Nano()) - time.Since(origin)
	}
}
