package ownership

import "time"

// HandleResume reports the total time for which the monotonic clock has stopped since NewNode. It
// backdates the evidence that expires, so that a suspended machine is treated as a paused process.
func (n *Node) HandleResume(suspendedTotal time.Duration) {
	duration := suspendedTotal - n.suspendedTotal
	if duration <= 0 {
		return
	}
	n.suspendedTotal = suspendedTotal
	if duration > silenceTimeout {
		n.pauseEndedAt = n.now
	}
	backdateTimes := func(instants ...*time.Time) {
		for _, instant := range instants {
			if !instant.IsZero() {
				*instant = instant.Add(-duration)
			}
		}
	}
	// Pongs name the send time of their ping relative to startedAt.
	backdateTimes(&n.startedAt, &n.isolation.contactAt, &n.isolation.isolatedAt)
	for _, p := range n.peers {
		backdateTimes(&p.nextPingAt, &p.lastPingAt, &p.answeredPingAt)
	}
	for _, s := range n.streams {
		backdateTimes(&s.detector.confirmedAt, &s.detector.provedAt, &s.detector.partnerVerifiedAt, &s.access.verifiedAt, &s.access.readStartedAt)
		backdateTimes(&s.detector.votes.quorumAt, &s.appender.enteredAt)
		for index := range s.detector.votes.sentAt {
			backdateTimes(&s.detector.votes.sentAt[index])
		}
		if s.access.swap != nil {
			backdateTimes(&s.access.swap.startedAt)
		}
		for _, stored := range s.window.entries {
			backdateTimes(&stored.savedAt)
		}
	}
}
