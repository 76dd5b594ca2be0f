package ownership

import "time"

const (
	// repairTargetTime leaves the rest of the promised 60 s for a takeover and for retries.
	repairTargetTime = 48 * time.Second
	// minRepairTimeLeft bounds the rate of a repair that is late.
	minRepairTimeLeft = time.Second
	// repairRateLifetime covers the pauses of a requester, and the time until its first Fetch.
	repairRateLifetime = 5 * time.Second
)

// recentRate is a rate that counts for repairRateLifetime.
type recentRate struct {
	rateBps    int64
	observedAt time.Time
}

func (r recentRate) getBps(now time.Time) int64 {
	if now.Sub(r.observedAt) >= repairRateLifetime {
		return 0
	}
	return r.rateBps
}

// repairRates is the repair traffic between this server and one peer.
type repairRates struct {
	// neededBps is what this server needs from the peer.
	neededBps int64
	// requested is what the peer needs from this server, according to its last Fetch.
	requested recentRate
}

// computeRepairBps returns the rate that copies segmentCount segments of s within duration.
func (s *stream) computeRepairBps(segmentCount int, duration time.Duration) int64 {
	return int64(8 * float64(segmentCount) * float64(s.tail.Size) / duration.Seconds())
}

// updateRepairRates computes the rate from each source that ends every repair within repairTargetTime.
func (n *Node) updateRepairRates() {
	for _, p := range n.peers {
		p.repairRates.neededBps = 0
	}
	for _, s := range n.streams {
		if missingCount := len(s.repair.queue) + len(s.repair.fetches); missingCount > 0 {
			timeLeft := max(repairTargetTime-n.now.Sub(s.repair.startedAt), minRepairTimeLeft)
			n.openPeer(s.getRepairSource()).repairRates.neededBps += s.computeRepairBps(missingCount, timeLeft)
		}
	}
}

// GetRepairBps returns the rate that other servers need from this one for repair. It includes the
// windows whose partner is suspected, because that server's viewers arrive before the takeover ends.
func (n *Node) GetRepairBps(now time.Time) int64 {
	var expectedBps, requestedBps int64
	for _, s := range n.streams {
		if s.role != roleNone && n.isSuspected(s.getPartner().ID) {
			expectedBps += s.computeRepairBps(len(s.window.byNumber), repairTargetTime)
		}
	}
	if expectedBps >= n.expectedRepair.getBps(now) {
		n.expectedRepair = recentRate{expectedBps, now}
	}
	for _, p := range n.peers {
		requestedBps += p.repairRates.requested.getBps(now)
	}
	return max(n.expectedRepair.getBps(now), expectedBps+requestedBps)
}
