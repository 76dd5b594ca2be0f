package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	// maxIncomingBurst is the link time that the budget accumulates, and maxIncomingDebt the most that it owes for saves.
	maxIncomingBurst = 300 * time.Millisecond
	maxIncomingDebt  = 10 * time.Second
	// The incoming link has a standing queue if all pongs of one pingInterval are later than maxIncomingQueueDelay.
	maxIncomingQueueDelay = 25 * time.Millisecond
	// incomingGrowthFactor raises the rate in each pingInterval in which it limits a repair and the link has no such queue.
	incomingGrowthFactor = 1.1
	// incomingBackoffFactor lowers it in each with a queue, but not below the declared capacity.
	incomingBackoffFactor = 0.7
	// Each source gets one fetch in maxFetchInterval beyond the budget, which keeps its reservation for repairRateLifetime.
	maxFetchInterval = 2 * time.Second
)

// incomingBudget makes saves precede repairs on the incoming link. Each source paces only its own link, so the requester
// spends on fetches what the saves leave. The rate starts at the declared capacity, which is that of the outgoing direction.
// It grows above that while the round trips show no queue.
type incomingBudget struct {
	// bytesPerSecond is 0 if the capacity is unknown. Nothing is limited then.
	bytesPerSecond, availableBytes float64
	refilledAt, adaptedAt          time.Time
	fetchSentAt                    time.Time
	isFetching                     bool
	// These describe the time since adaptedAt.
	wasExhausted, hasTimelyPong, hasLatePong bool
}

// chargeBytes accepts a negative byteCount as a refund.
func (b *incomingBudget) chargeBytes(byteCount int64) { b.availableBytes -= float64(byteCount) }

func (b *incomingBudget) observeRoundTrip(p *peer, roundTrip time.Duration) {
	if !b.isFetching || p.unloadedRoundTrip == 0 || roundTrip < p.unloadedRoundTrip {
		p.unloadedRoundTrip = roundTrip
	}
	if roundTrip > p.unloadedRoundTrip+maxIncomingQueueDelay {
		b.hasLatePong = true
	} else {
		b.hasTimelyPong = true
	}
}

func (n *Node) refillIncomingBudget() {
	b := &n.incoming
	self, _ := n.membership.GetRoster().GetMember(n.self.ID)
	declaredRate := float64(self.CapacityBps) / 8
	b.isFetching = n.now.Sub(b.fetchSentAt) < repairRateLifetime
	if n.now.Sub(b.adaptedAt) >= pingInterval {
		switch {
		case !b.isFetching:
			b.bytesPerSecond = declaredRate
		case b.hasLatePong && !b.hasTimelyPong:
			b.bytesPerSecond *= incomingBackoffFactor
		case b.wasExhausted && b.hasTimelyPong:
			b.bytesPerSecond *= incomingGrowthFactor
		}
		b.adaptedAt, b.wasExhausted, b.hasTimelyPong, b.hasLatePong = n.now, false, false, false
	}
	b.bytesPerSecond = max(b.bytesPerSecond, declaredRate)
	minBytes := -b.bytesPerSecond * maxIncomingDebt.Seconds()
	if !b.isFetching { // Earlier saves have left the link.
		minBytes = 0
	}
	refilledBytes := max(b.availableBytes, minBytes) + b.bytesPerSecond*n.now.Sub(b.refilledAt).Seconds()
	b.availableBytes, b.refilledAt = min(refilledBytes, b.bytesPerSecond*maxIncomingBurst.Seconds()), n.now
}

// canFetchFrom reports whether this server's disk and incoming link have time for another entry from source.
func (n *Node) canFetchFrom(source cluster.NodeID) bool {
	b := &n.incoming
	switch {
	case n.repairWrites.isQueueFull():
		return false
	case b.bytesPerSecond == 0 || b.availableBytes > 0:
		return true
	}
	b.wasExhausted = true
	return n.now.Sub(n.openPeer(source).fetchSentAt) >= maxFetchInterval
}

func (n *Node) chargeFetch(source cluster.NodeID, estimatedBytes int64) {
	n.incoming.chargeBytes(estimatedBytes)
	n.incoming.isFetching, n.incoming.fetchSentAt, n.openPeer(source).fetchSentAt = true, n.now, n.now
}
