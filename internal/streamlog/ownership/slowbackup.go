package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

// maxAppendLag is the backlog that a slow holder may cause. It leaves the rest of a publisher's 15 s for
// one slow save and a takeover.
const maxAppendLag = 3 * time.Second

// appendLag is by how much each holder alone has put the completed saves of an epoch behind real time.
type appendLag struct {
	backupLag, diskLag time.Duration
	// writeTime is what the owner's disk has taken since the last of those saves.
	writeTime time.Duration
	// replaceUntil ends the attempt to replace the partner, which still works if that is impossible.
	replaceUntil time.Time
}

// computeAppendLag includes the pending append. Neither a round trip nor a short wait counts, because no other holder may
// be faster. Nor does the time of a repair, which shares the path and would start again on another backup.
func (s *stream) computeAppendLag() (backupLag, diskLag time.Duration) {
	n, state := s.node, &s.appendLag
	if !s.repair.loss.partnerLacksSince.IsZero() {
		return 0, 0
	}
	allowedTime := max(s.pending.Duration, timeouts.PathAllowance)
	appendTime := appendTimeout - s.pending.timeoutAt.Sub(n.now) // Without the stalls of this process.
	roundTrip := n.openPeer(s.record.Backup.ID).roundTrip.getValue(n.now)
	// The owner writes twice: the segment and its receipt.
	return max(state.backupLag+appendTime-roundTrip-allowedTime, 0), max(state.diskLag+state.writeTime-max(allowedTime, 2*timeouts.PathAllowance), 0)
}

// recordAppendLag precedes the commit of the owner's pending segment.
func (s *stream) recordAppendLag() {
	s.appendLag.backupLag, s.appendLag.diskLag = s.computeAppendLag()
	s.appendLag.writeTime = 0
}

// checkAppendLag starts the replacement of a holder that repeatedly takes longer than the segments play.
// The cause may be this server's own link, or all disks, so it does that once in each rebalanceDelay.
func (s *stream) checkAppendLag() {
	now, state := s.node.now, &s.appendLag
	isGrowing := func(previous, current time.Duration) bool {
		return previous > 0 && current > max(previous, maxAppendLag)
	}
	switch backupLag, diskLag := s.computeAppendLag(); {
	case now.Before(s.nextLagFailoverAt):
	case isGrowing(state.backupLag, backupLag):
		state.replaceUntil, s.nextLagFailoverAt = now.Add(rebalanceTimeout), now.Add(rebalanceDelay)
	case isGrowing(state.diskLag, diskLag) && !s.node.lacksCPU(): // The results of the writes may have waited in the queue.
		s.node.disk.slowUntil, s.nextLagFailoverAt = now.Add(rebalanceTimeout), now.Add(rebalanceDelay)
	}
}

// HandleUnreachableOwner reports that the owner of epoch has left a forwarded upload unanswered for waitTime. It may
// still answer pings, as behind a link that drops large packets. Its backup takes over unless segments keep arriving.
func (n *Node) HandleUnreachableOwner(now time.Time, name string, epoch uint64, waitTime time.Duration) {
	n.beginEvent(now)
	s := n.findHeldStream(name, epoch)
	if s != nil && s.role == roleBackup && now.Sub(s.idleSince) > s.tail.Duration+waitTime && !now.Before(s.nextLagFailoverAt) {
		s.appendLag.replaceUntil, s.nextLagFailoverAt = now.Add(rebalanceTimeout), now.Add(rebalanceDelay)
	}
	n.endEvent(s)
}
