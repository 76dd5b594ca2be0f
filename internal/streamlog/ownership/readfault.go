package ownership

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// A disk that fails reads still accepts writes, and a repair may heal it by writing its entries to another file. Its server
// therefore refuses nothing. It is the last choice for each epoch, and hands its streams over if a working disk can replace it.

// readFaultHandoverInterval separates the attempts of one stream to find such a disk.
const readFaultHandoverInterval = 10 * time.Second

func (n *Node) hasReadFault() bool {
	return n.disk.faults.readFault.getFault(n.now, readFaultLifetime) != ""
}

// isReadFaultHandoverDue reports whether this holder should now look for a successor. An attempt ends after rebalanceTimeout.
func (co *coordinator) isReadFaultHandoverDue() bool {
	s, t := co.stream, co.transition
	n := s.node
	if s.role == roleNone || !n.hasReadFault() || !n.hasLease() {
		return false
	}
	if t != nil && !t.admittedAt.IsZero() && n.now.Sub(t.admittedAt) >= rebalanceTimeout {
		co.nextReadFaultHandoverAt = n.now.Add(readFaultHandoverInterval)
	}
	return !n.now.Before(co.nextReadFaultHandoverAt)
}

// demoteReadFaults returns ranking with the servers last that have reported a read fault. If only this server's read fault
// is the reason for the epoch, it omits those servers except the partner, so each such epoch has fewer faulty holders.
func (co *coordinator) demoteReadFaults(ranking []cluster.NodeID) []cluster.NodeID {
	s := co.stream
	var faulty []cluster.NodeID
	for _, c := range co.transition.candidates {
		if c.hasReadFault {
			faulty = append(faulty, c.holder.ID)
		}
	}
	if len(faulty) == 0 {
		return ranking
	}
	isOptional := s.sealReason == reasonNone && co.findReason() == ReasonHandover && !co.mustHandOver()
	var working, demoted []cluster.NodeID
	for _, id := range ranking {
		switch {
		case !slices.Contains(faulty, id):
			working = append(working, id)
		case !isOptional || id == s.getPartner().ID:
			demoted = append(demoted, id)
		}
	}
	return append(working, demoted...)
}
