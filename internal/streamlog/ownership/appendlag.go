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
func (a *appender) computeAppendLag() (backupLag, diskLag time.Duration) {
	s := a.stream
	n, state := s.node, &a.appendLag
	if !s.repair.loss.partnerLacksSince.IsZero() {
		return 0, 0
	}
	allowedTime := max(a.pending.GetBodyDuration(), timeouts.PathAllowance)
	appendTime := appendTimeout - a.pending.timeoutAt.Sub(n.now) // Without the stalls of this process.
	roundTrip := n.openPeer(s.record.Backup.ID).roundTrip.getValue(n.now)
	// The owner writes twice: the segment and its commit marker.
	return max(state.backupLag+appendTime-roundTrip-allowedTime, 0),
		max(state.diskLag+state.writeTime-max(allowedTime, 2*timeouts.PathAllowance), 0)
}

// recordAppendLag precedes the commit of the owner's pending segment.
func (a *appender) recordAppendLag() {
	a.appendLag.backupLag, a.appendLag.diskLag = a.computeAppendLag()
	a.appendLag.writeTime = 0
}

// checkAppendLag starts the replacement of a holder that repeatedly takes longer than the segments play.
// The cause may be this server's own link, or all disks, so it does that once in each rebalanceDelay.
func (a *appender) checkAppendLag() {
	s := a.stream
	now, state := s.node.now, &a.appendLag
	isGrowing := func(previous, current time.Duration) bool {
		return previous > 0 && current > max(previous, maxAppendLag)
	}
	switch backupLag, diskLag := a.computeAppendLag(); {
	case now.Before(a.nextLagFailoverAt):
	case isGrowing(state.backupLag, backupLag):
		state.replaceUntil, a.nextLagFailoverAt = now.Add(rebalanceTimeout), now.Add(rebalanceDelay)
	case isGrowing(state.diskLag, diskLag) && !s.node.lacksCPU(): // The results of the writes may have waited in the queue.
		s.node.disk.slowUntil, a.nextLagFailoverAt = now.Add(rebalanceTimeout), now.Add(rebalanceDelay)
	}
}

// HandleUnreachableOwner reports that the owner of epoch has left a forwarded upload unanswered for waitTime. It may
// still answer pings, as behind a link that drops large packets. Its backup takes over unless segments keep arriving.
func (n *Node) HandleUnreachableOwner(now time.Time, name string, epoch uint64, waitTime time.Duration) {
	n.beginEvent(now)
	s := n.findHeldStream(name, epoch)
	if s != nil && s.role == roleBackup && now.Sub(s.activity.idleSince) > s.tail.Duration+waitTime &&
		!now.Before(s.appender.nextLagFailoverAt) {
		s.appender.appendLag.replaceUntil, s.appender.nextLagFailoverAt = now.Add(rebalanceTimeout), now.Add(rebalanceDelay)
	}
	n.endEvent(s)
}

func (a *appender) isAppendOverdue() bool {
	return a.stream.role == roleOwner && a.pending != nil && a.pending.replicating && a.stream.node.now.After(a.pending.timeoutAt)
}

// TakeSaveDelayGrowth returns by how much the longest delay of a save has exceeded its recent peak, and
// records the new peak. A constant delay, as of a slow backup, thus yields only the decay of the peak.
func (n *Node) TakeSaveDelayGrowth() time.Duration {
	peak := n.saveDelay.getValue(n.now)
	if n.lacksCPU() { // The acknowledgement may be in this server's own queue.
		return 0
	}
	for _, s := range n.streams {
		n.saveDelay.observeDelay(n.now, s.appender.getSaveDelay())
	}
	return n.saveDelay.getValue(n.now) - peak
}

// getSaveDelay returns how much longer than timeouts.PathAllowance the pending save has waited for its backup. It
// is 0 unless the backup has answered a later ping, and for an epoch's first save, which may be in slow start.
func (a *appender) getSaveDelay() time.Duration {
	s := a.stream
	pending := a.pending
	if s.role != roleOwner || pending == nil || !pending.replicating || s.tail.Epoch != s.record.Epoch ||
		s.detector.confirmedAt.Before(pending.replicatingAt) {
		return 0
	}
	return max(s.node.now.Sub(pending.replicatingAt)-timeouts.PathAllowance, 0)
}
