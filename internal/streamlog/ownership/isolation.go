package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// isolation detects that this server may have lost its lease in the metadata store. A forced failover, which
// seals nothing, may then close its epochs unless their voters prevent that.
type isolation struct {
	contactAt  time.Time
	isolatedAt time.Time // The last time at which the lease may have expired.
}

func (n *Node) checkIsolation() {
	state := &n.isolation
	if n.now.Sub(state.contactAt) <= isolationTimeout/2 {
		return
	}
	// The check precedes the update, because a contact after a pause does not cover the pause.
	wasIsolated := n.now.Sub(state.contactAt) > isolationTimeout
	if wasIsolated {
		state.isolatedAt = n.now
	}
	state.contactAt = timing.GetLater(state.contactAt, n.membership.GetLastContact())
	if wasIsolated && n.hasLease() {
		for _, s := range n.streams { // A takedown or an operator's removal of the holders needs no votes.
			s.access.readNeeded = s.access.readNeeded || s.role != roleNone
		}
	}
}

func (n *Node) hasLease() bool { return n.now.Sub(n.isolation.contactAt) <= isolationTimeout }

// isVerified reports whether this holder excludes a forced failover until confirmationLifetime from now: by recent
// votes, or by a lease that it has held since a read of the record or since votes.
func (d *failureDetector) isVerified() bool {
	n, votedAt := d.stream.node, d.getVotedAt()
	return n.now.Sub(votedAt) <= isolationTimeout ||
		(n.hasLease() && !timing.GetLater(d.stream.access.verifiedAt, votedAt).Before(n.isolation.isolatedAt))
}

// isTrusted reports whether a forced failover cannot have closed the epoch. A forced failover requires the silence of
// both holders, so one verified holder is enough.
func (d *failureDetector) isTrusted() bool {
	return d.isVerified() || d.stream.node.now.Sub(d.partnerVerifiedAt) <= confirmationLifetime
}
