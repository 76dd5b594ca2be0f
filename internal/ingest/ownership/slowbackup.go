package ownership

import "time"

// maxAppendLag is the backlog that a backup may cause. It leaves the rest of a publisher's 15 s for
// one slow append and a takeover.
const maxAppendLag = 3 * time.Second

// appendLag is by how much the appends of an epoch have fallen behind real time.
type appendLag struct {
	// lag is that of the acknowledged appends.
	lag time.Duration
	// replaceUntil ends the attempt to replace the backup, which still works if that is impossible.
	replaceUntil time.Time
}

// computeAppendLag includes the pending append. A round trip does not count, because no other backup may be nearer.
// Neither does the time of a repair, which shares the path and would start again on another backup.
func (s *stream) computeAppendLag() time.Duration {
	n, pending := s.node, s.pending
	if !s.repair.loss.partnerLacksSince.IsZero() {
		return 0
	}
	elapsed := appendTimeout - pending.timeoutAt.Sub(n.now) // Without the stalls of this process.
	return max(s.appendLag.lag+elapsed-pending.Duration-n.openPeer(s.record.Backup.ID).roundTrip.getValue(n.now), 0)
}

// checkAppendLag starts the replacement of a backup whose appends repeatedly take longer than their
// segments play. The cause may be this server's own link, so it does that once in each rebalanceDelay.
func (s *stream) checkAppendLag() {
	now := s.node.now
	if lag := s.appendLag.lag; lag > 0 && !now.Before(s.nextLagFailoverAt) && s.computeAppendLag() > max(lag, maxAppendLag) {
		s.appendLag.replaceUntil, s.nextLagFailoverAt = now.Add(rebalanceTimeout), now.Add(rebalanceDelay)
	}
}
