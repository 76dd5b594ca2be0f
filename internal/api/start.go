package api

import (
	"math/rand/v2"
	"net/http"
	"time"
)

// NewStartRefusal refuses a stream without holders, so that the running broadcasts and viewers keep the CPU time and the link.
// Its retry hint is between half of maxRetryAfter and all of it.
func NewStartRefusal(stream string, maxRetryAfter time.Duration) *Problem {
	return NewProblem(http.StatusServiceUnavailable, ProblemNoCapacity,
		"stream %q cannot start, because the servers need their CPU time or links for running broadcasts and viewers", stream,
	).WithRetryAfter(maxRetryAfter - rand.N(maxRetryAfter/2+1))
}
