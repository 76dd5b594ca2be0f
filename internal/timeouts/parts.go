package timeouts

import "time"

// Values of parts.
const (
	// PartDuration is the default media duration of a part. It is a whole number of frames at 25, 30, 50 and 60 a second.
	// journal/watch-page-latency.md has the latency and the cost of others.
	PartDuration = 400 * time.Millisecond
	// PartHoldTime is the longest silence of a running server towards a viewer that receives parts with an offset.
	PartHoldTime = time.Second
	// MaxStreamingTime ends the streamed response of such a viewer, whose next request renews its token or follows a move.
	MaxStreamingTime = MoveLease / 2
)
