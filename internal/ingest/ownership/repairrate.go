package ownership

import "time"

const (
	// repairTargetTime leaves the rest of the promised 60 s for a takeover and for retries.
	repairTargetTime = 40 * time.Second
	// minRepairTimeLeft bounds the rate of a repair that is late.
	minRepairTimeLeft = 5 * time.Second
	// repairRateLifetime covers the pauses of a requester.
	repairRateLifetime = 5 * time.Second
)

// repairRates is the repair traffic between this server and one peer.
type repairRates struct {
	// neededBps is what this server needs from the peer, and requestedBps what the peer needs from
	// this server, according to its Fetch at requestedAt.
	neededBps, requestedBps int64
	requestedAt             time.Time
}

// updateRepairRates computes the rate from each source that ends every repair within repairTargetTime.
func (n *Node) updateRepairRates() {
	for _, p := range n.peers {
		p.repairRates.neededBps = 0
	}
	for _, s := range n.streams {
		if missingCount := len(s.repair.queue); missingCount > 0 {
			timeLeft := max(repairTargetTime-n.now.Sub(s.repair.startedAt), minRepairTimeLeft)
			n.openPeer(s.getRepairSource()).repairRates.neededBps += int64(8 * float64(missingCount) * float64(s.tail.Size) / timeLeft.Seconds())
		}
	}
}

// GetRepairBps returns the rate that other servers need from this one for repair.
func (n *Node) GetRepairBps(now time.Time) (repairBps int64) {
	for _, p := range n.peers {
		if now.Sub(p.repairRates.requestedAt) < repairRateLifetime {
			repairBps += p.repairRates.requestedBps
		}
	}
	return repairBps
}
