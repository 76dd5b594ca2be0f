package api

import (
	"math/rand/v2"
	"net/http"
	"time"
)

// NewStartRefusal refuses a stream without holders, so that the running broadcasts keep the CPU time. Its retry hint is
// between half of maxRetryAfter and all of it.
func NewStartRefusal(stream string, maxRetryAfter time.Duration) *Problem {
	return NewProblem(http.StatusServiceUnavailable, ProblemNoCapacity,
		"stream %q cannot start, because the servers lack CPU time for their running broadcasts", stream,
	).WithRetryAfter(maxRetryAfter - rand.N(maxRetryAfter/2+1))
}
