package segment

import (
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// An HLS playlist stays open for EndListDelay after the last segment of a broadcast, and for RestartDelay after its end.
// Players stop for good at EXT-X-ENDLIST, and a broadcaster that restarts ends its broadcast first.
const (
	EndListDelay = 15 * time.Second
	RestartDelay = 5 * time.Second
)

// BroadcastEnd describes the end of a stream's latest broadcast. The zero value is no end.
type BroadcastEnd struct {
	LastNumber uint64
	// ReturnDeadline is the earliest result of ComputeReturnDeadline at a holder.
	ReturnDeadline time.Time
}

// ComputeReturnDeadline returns when a broadcaster has had its time to return, if its last segment was saved at savedAt.
func ComputeReturnDeadline(savedAt, endedAt time.Time) time.Time {
	return timing.GetLater(savedAt.Add(EndListDelay), endedAt.Add(RestartDelay))
}

// EstimateSaveTime returns lowerBound, or now if it has the window's age. A restarted holder gives that age to a segment of any age.
func EstimateSaveTime(lowerBound, now time.Time) time.Time {
	if now.Sub(lowerBound) >= WindowDuration {
		return now
	}
	return lowerBound
}
