//go:build !linux

package suspension

import "time"

// newSuspendedTimeReader has only the wall clock on this system, so every forward step counts as a suspension.
func newSuspendedTimeReader() func() time.Duration { return newClockOffsetReader() }
