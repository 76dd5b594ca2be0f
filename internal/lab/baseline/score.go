package baseline

import (
	"errors"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// scoreSettings configure our implementation of MistServer's load balancer, with Catalyst's
// preference for the answering node's region.
type scoreSettings struct {
	PollInterval time.Duration
	// HolderBonus is added for a server that has the stream. An idle link scores 1000.
	HolderBonus int
	// MaxLoad is the configured bandwidth limit, as a share of the link.
	MaxLoad float64
	commonSettings
}

func (s scoreSettings) ValidateValues() error {
	return errors.Join(validatePollInterval(s.PollInterval), validateShare("max_load", s.MaxLoad), s.commonSettings.ValidateValues())
}

const (
	bandwidthWeight = 1000
	pendingDecay    = 0.75
)

// scoreBalancer omits the CPU, memory and distance terms, which are equal within a region.
type scoreBalancer struct{ settings scoreSettings }

func (b *scoreBalancer) observeReport(now time.Time, s *server) {
	s.shareSum += s.getLoadShare()
	s.shareCount++
	if s.startPoll(now, b.settings.PollInterval) {
		s.polledShare, s.shareSum, s.shareCount = s.shareSum/s.shareCount, 0, 0
		s.pendingBps *= pendingDecay
	}
}

// computeFreeShare returns the unused share of the bandwidth limit.
func (b *scoreBalancer) computeFreeShare(s *server) float64 {
	return 1 - (s.polledShare+s.pendingBps/float64(s.member.CapacityBps))/b.settings.MaxLoad
}

func (b *scoreBalancer) acceptsSpill(s *server) bool { return b.computeFreeShare(s) > 0 }

func (b *scoreBalancer) chooseServer(q *query) cluster.NodeID {
	q.flagReplicas()
	var best *server
	var bestScore int
	for _, s := range q.servers {
		freeShare := b.computeFreeShare(s)
		if !s.isEligible || freeShare <= 0 {
			continue
		}
		score := int(bandwidthWeight * freeShare)
		if s.hasReplica {
			score += b.settings.HolderBonus
		}
		if best == nil || score > bestScore {
			best, bestScore = s, score
		}
	}
	if best == nil {
		return q.chooseSpillServer(anyDistance)
	}
	best.pendingBps += float64(q.location.BitrateBps)
	return best.member.ID
}
