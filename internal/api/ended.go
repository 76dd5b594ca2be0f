package api

import "net/http"

// NewEndedProblem is the answer to a viewer whose last segment of stream is after, and is the last of its broadcast.
func NewEndedProblem(stream string, after uint64) *Problem {
	return NewProblem(http.StatusGone, ProblemBroadcastEnded, "the broadcast of stream %s has ended and has no segment after %d", stream, after)
}
