package ownership

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	// repairTargetTime leaves the rest of the promised 60 s for a takeover and for retries.
	repairTargetTime = 48 * time.Second
	// repairDeadline, from the loss of a copy, is what a repair must keep at the expense of viewers. The
	// rest of the 60 s covers the last fetches.
	repairDeadline = 55 * time.Second
	// minRepairTimeLeft bounds the rate of a repair that is late.
	minRepairTimeLeft = 5 * time.Second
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
	// requiredBps is the part of it that keeps repairDeadline.
	requiredBps int64
	// requested and demanded are the peer's neededBps and requiredBps, according to its last Fetch.
	requested, demanded recentRate
	// standbyBps is what the loss of the peer would need from this server.
	standbyBps int64
	// fetchLatency is the duration of the latest successful fetch of the current repair from the peer.
	fetchLatency time.Duration
	// windowBytes estimates the size of the windows that this server repairs from the peer, and missingBytes the part that it lacks.
	windowBytes, missingBytes float64
}

// getSharedBytes returns the size of the windows that this server holds together with the peer.
func (r *repairRates) getSharedBytes() int64 {
	return r.standbyBps * int64(repairTargetTime/time.Second) / 8
}

// estimateEntrySize returns the mean size of the stored segments, or the size of the tail if there are none.
func (w *window) estimateEntrySize() float64 {
	if len(w.entries) == 0 {
		return float64(w.stream.tail.GetBodySize())
	}
	return float64(w.byteCount) / float64(len(w.entries))
}

// computeRepairBps returns the rate that copies entryCount segments of s within duration.
func (r *repair) computeRepairBps(entryCount int, duration time.Duration) int64 {
	return int64(8 * float64(entryCount) * r.stream.window.estimateEntrySize() / duration.Seconds())
}

// computeBpsUntil is computeRepairBps for the time until deadline, or for minRepairTimeLeft if that is longer.
func (r *repair) computeBpsUntil(entryCount int, deadline time.Time) int64 {
	return r.computeRepairBps(entryCount, max(deadline.Sub(r.stream.node.now), minRepairTimeLeft))
}

// addWindow counts the repair of w, which lacks missingCount entries.
func (r *repairRates) addWindow(w *window, missingCount int) {
	r.windowBytes += w.estimateEntrySize() * float64(len(w.entries)+missingCount)
	r.missingBytes += w.estimateEntrySize() * float64(missingCount)
}

// updateRepairRates computes the rates that end each current and each possible repair within repairTargetTime.
func (n *Node) updateRepairRates() {
	for _, p := range n.peers {
		if p.repairRates.neededBps == 0 {
			p.repairRates.fetchLatency = 0
		}
		p.repairRates.neededBps, p.repairRates.requiredBps, p.repairRates.standbyBps = 0, 0, 0
		p.repairRates.windowBytes, p.repairRates.missingBytes = 0, 0
	}
	for _, s := range n.streams {
		s.interimCopy.addRepairRates()
		if s.role == roleNone {
			continue
		}
		missingCount := s.repair.countFetchable()
		s.partnerPeer.repairRates.standbyBps += s.repair.computeRepairBps(len(s.window.byPosition)+missingCount, repairTargetTime)
		if missingCount == 0 {
			continue
		}
		var requiredBps int64
		if since := s.repair.loss.getSelfLacksSince(); !since.IsZero() {
			requiredBps = s.repair.computeBpsUntil(missingCount, since.Add(repairDeadline))
		}
		fetchCounts, totalCount := s.repair.countFetchesBySource()
		for source, fetchCount := range fetchCounts {
			rates := &n.openPeer(source).repairRates
			rates.neededBps += max(s.repair.computeBpsUntil(missingCount, s.repair.startedAt.Add(repairTargetTime)), requiredBps)
			rates.requiredBps += requiredBps * fetchCount / totalCount // Each source evicts viewers only for its part.
			rates.addWindow(&s.window, missingCount)
		}
	}
}

// countFetchesBySource counts the pending fetches and the next one. Any of their sources may be the only
// server that has the missing segments.
func (r *repair) countFetchesBySource() (counts map[cluster.NodeID]int64, totalCount int64) {
	counts = map[cluster.NodeID]int64{r.getRepairSource(r.sourceIndex): 1}
	for _, pending := range slices.Concat(r.fetches, r.retries) {
		counts[r.getRepairSource(pending.sourceIndex)]++
	}
	return counts, int64(1 + len(r.fetches) + len(r.retries))
}

// GetRequiredRepairBps returns the rate that this server must send, so that no segment stays on one server for over 60 s.
func (n *Node) GetRequiredRepairBps(now time.Time) (requiredBps int64) {
	for _, p := range n.peers {
		requiredBps += p.repairRates.demanded.getBps(now)
	}
	return requiredBps
}

// EstimateLargestRepairBytes returns the most that this server must send after the loss of one partner.
func (n *Node) EstimateLargestRepairBytes() (byteCount int64) {
	for _, p := range n.peers {
		byteCount = max(byteCount, p.repairRates.getSharedBytes())
	}
	return byteCount
}

// GetRepairBps returns the rate to keep free for repair. It always covers the loss of any one partner,
// because only a late repair may drop admitted viewers. Suspected partners add up, because their
// viewers arrive before the takeovers end, unless most peers are late.
func (n *Node) GetRepairBps(now time.Time) int64 {
	var standbyBps, expectedBps, requestedBps int64
	for id, p := range n.peers {
		standbyBps = max(standbyBps, p.repairRates.standbyBps)
		requestedBps += p.repairRates.requested.getBps(now)
		if n.isSuspected(id) && (p.disconnected || !n.budgets.areMostPeersLate) {
			expectedBps += p.repairRates.standbyBps
		}
	}
	if expectedBps >= n.expectedRepair.getBps(now) {
		n.expectedRepair = recentRate{expectedBps, now}
	}
	return max(standbyBps, n.expectedRepair.getBps(now), expectedBps+requestedBps)
}
