package placement

import (
	"sync/atomic"
	"time"
)

// A join and a new replica each cost their server one segment at once: 0.5 ms of a 25 Gbit/s link,
// and 30 ms of a 400 Mbit/s link. Reports come too late to show that load, so each directory node
// estimates it from its own decisions. journal/small-servers.md has the measurements.
const (
	// nominalSegmentDuration converts a bitrate to the size of a first segment.
	nominalSegmentDuration = 2 * time.Second
	// backlogDrainDivisor makes a backlog fall at half of the link's rate, because a first
	// segment in slow start stays on the link for longer than its link time.
	backlogDrainDivisor = 2
	// maxBacklog bounds how long a burst of lookups affects a server's weight.
	maxBacklog = 500 * time.Millisecond
	// halfWeightBacklog is the backlog that halves a server's weight in a draw.
	halfWeightBacklog = 15 * time.Millisecond
	// sourceBacklogStep is the difference in backlog that outweighs the depth of a source.
	sourceBacklogStep = 30 * time.Millisecond
	// replicaLinkTime is the link time of a region's recent joins that justifies one more replica.
	replicaLinkTime = 60 * time.Millisecond
)

// backlog estimates the link time of the first segments that one server has yet to send. Lookups
// use it without a lock.
type backlog struct {
	emptyAt atomic.Int64 // An instant.
}

func (b *backlog) addLinkTime(now instant, linkTime time.Duration) {
	for {
		previous := b.emptyAt.Load()
		next := min(max(instant(previous), now)+backlogDrainDivisor*linkTime, now+backlogDrainDivisor*maxBacklog)
		if b.emptyAt.CompareAndSwap(previous, int64(next)) {
			return
		}
	}
}

func (b *backlog) getLinkTime(now instant) time.Duration {
	return max(instant(b.emptyAt.Load())-now, 0) / backlogDrainDivisor
}

// discountWeight lowers weight with the square of the backlog. A positive weight stays positive,
// so a backlog never causes a refusal.
func (b *backlog) discountWeight(now instant, weight int64) int64 {
	ratio := float64(b.getLinkTime(now)) / float64(halfWeightBacklog)
	return max(int64(float64(weight)/(1+ratio*ratio)), min(weight, 1))
}

// computeLinkTime returns how long one segment of bitrateBps occupies the link of s.
func (s *serverState) computeLinkTime(bitrateBps int64) time.Duration {
	capacityBps := max(s.capacityBps.Load(), bitrateBps, 1)
	return time.Duration(float64(nominalSegmentDuration) * float64(bitrateBps) / float64(capacityBps))
}

// computeRedirectsPerReplica returns the number of this node's recent redirects that justifies one
// more replica on servers like server. It is below RedirectsPerReplica on a small link, whose
// copies to new replicas would otherwise wait behind the first segments of that many viewers.
func (l *lookup) computeRedirectsPerReplica(server *serverState) float64 {
	linkTimePerRedirect := server.computeLinkTime(l.location.BitrateBps) * time.Duration(len(l.topology.directories))
	return min(max(float64(replicaLinkTime)/float64(max(linkTimePerRedirect, 1)), 1), float64(l.policy.settings.RedirectsPerReplica))
}
