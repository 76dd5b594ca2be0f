package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

// TakeSaveDelayGrowth returns by how much the longest delay of a save has exceeded its recent peak, and
// records the new peak. A constant delay, as of a slow backup, thus yields only the decay of the peak.
func (n *Node) TakeSaveDelayGrowth() time.Duration {
	peak := n.saveDelay.getValue(n.now)
	if n.lacksCPU() { // The acknowledgement may be in this server's own queue.
		return 0
	}
	for _, s := range n.streams {
		n.saveDelay.observeDelay(n.now, s.getSaveDelay())
	}
	return n.saveDelay.getValue(n.now) - peak
}

// getSaveDelay returns how much longer than timeouts.PathAllowance the pending save has waited for its backup. It
// is 0 unless the backup has answered a later ping, and for an epoch's first save, which may be in slow start.
func (s *stream) getSaveDelay() time.Duration {
	pending := s.pending
	if s.role != roleOwner || pending == nil || !pending.replicating || s.tail.Epoch != s.record.Epoch || s.confirmedAt.Before(pending.replicatingAt) {
		return 0
	}
	return max(s.node.now.Sub(pending.replicatingAt)-timeouts.PathAllowance, 0)
}
