package timeouts

import "time"

// Values of parts.
const (
	// PartDuration is the default media duration of a part.
	PartDuration = 500 * time.Millisecond
	// PartHoldTime is the longest silence of a running server towards a viewer that receives parts with an offset.
	PartHoldTime = 2 * PartDuration
	// MaxStreamingTime ends the streamed response of such a viewer, whose next request renews its token or follows a move.
	MaxStreamingTime = MoveLease / 2
)
