package client

import "time"

const (
	// lossMemory is how long a lost request counts.
	lossMemory = 30 * time.Second
	// On a lossy route, a request has up to lossyAttemptLimit attempts in flight, and lossyWaitingAttemptLimit while it
	// waits for an earlier part. If half of all requests hang, three would let saves of 300 ms only just keep up with parts of 400 ms.
	lossyAttemptLimit        = 8
	lossyWaitingAttemptLimit = 4
)

// routeLosses detects a route on which requests hang independently of each other, as behind a proxy that keeps choosing a
// paused node. A failover also leaves a request unanswered, but only one, because the publisher then prefers another node.
type routeLosses struct {
	latestAt, previousAt time.Time
}

// recordSuccess counts a loss if a hedge has answered request while its first attempt was silent. A late answer to any
// attempt shows a slow cluster instead, which more hedges would only slow further.
func (l *routeLosses) recordSuccess(request *hedgedRequest) {
	switch now := time.Now(); {
	case !request.isHedged:
	case request.isFinalAttemptLate():
		*l = routeLosses{}
	case request.final != request.first && request.isRouteLossy:
		l.previousAt, l.latestAt = now, now
	case request.final != request.first:
		l.previousAt, l.latestAt = l.latestAt, now
	case now.Sub(request.startedAt) > maxUploadHedgeDelay:
		*l = routeLosses{}
	}
}

// isLossy reports whether two requests were lost within lossMemory.
func (l *routeLosses) isLossy() bool { return time.Since(l.previousAt) < lossMemory }
