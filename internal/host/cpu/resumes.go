package cpu

import "sync/atomic"

// journal/recovery-order.md explains these values.
const (
	// creditsPerResume handshakes pass the limit for each resume. The credits therefore grow while more than
	// a quarter of the new connections are resumes.
	creditsPerResume = 4
	// Each probe interval removes one in creditDecayDivisor credits, so they outlast the round trips of a handshake.
	creditDecayDivisor = 8
)

// resumesPerTurn handshakes take about twice the CPU time of one turn's deliveries.
const resumesPerTurn = 6

// resumeCredits gives the handshakes of resumes more than idle time. A handshake does not show whose it is, so the
// resumes that have just arrived stand for the connections that wait behind them.
type resumeCredits struct {
	count atomic.Int64
	// isSuspended is true while admitted viewers need the CPU time.
	isSuspended atomic.Bool
	// wasUsed is true if a handshake has taken a credit since the last probe.
	wasUsed atomic.Bool
	// isRecovering is the result of Queue.IsRecovering.
	isRecovering atomic.Bool
}

// RecordResume reports the request of a viewer that has a valid token and no slot.
func (q *Queue) RecordResume() { q.resumes.count.Add(creditsPerResume) }

// IsRecovering reports whether the handshakes of resumes compete for CPU time. Repair and catch-up must then
// take only what their deadlines require.
func (q *Queue) IsRecovering() bool { return q.resumes.isRecovering.Load() }

// PrefersResumes reports whether deliveries wait for the handshakes of resumes. That ends once they have waited for too long.
func (q *Queue) PrefersResumes() bool { return q.IsRecovering() && !q.resumes.isSuspended.Load() }

// takeCredit is called by one goroutine at a time.
func (r *resumeCredits) takeCredit() (isTaken bool) {
	if isTaken = !r.isSuspended.Load() && r.count.Load() > 0; isTaken {
		r.count.Add(-1)
		r.wasUsed.Store(true)
	}
	return isTaken
}

// expireCredits applies the decay of intervalCount probe intervals.
func (r *resumeCredits) expireCredits(intervalCount int) {
	for range intervalCount {
		r.count.Add(-(max(r.count.Load(), 0) + creditDecayDivisor - 1) / creditDecayDivisor)
	}
}
