package baseline

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// holderFirstSettings configure our implementation of Catalyst's catabalancer, with its bandwidth
// figure corrected to bits.
type holderFirstSettings struct {
	PollInterval time.Duration
	// A server has load grade 2 up to LowLoad, grade 1 up to HighLoad, and grade 0 above.
	LowLoad  float64
	HighLoad float64
	commonSettings
}

func (s holderFirstSettings) ValidateValues() error {
	return errors.Join(validatePollInterval(s.PollInterval), validateShare("low_load", s.LowLoad),
		validateShare("high_load", s.HighLoad), s.commonSettings.ValidateValues())
}

const (
	nearbyKilometers = 1500
	holderRankBonus  = 2
	topRankedCount   = 3
)

type holderFirstBalancer struct{ settings holderFirstSettings }

func (b *holderFirstBalancer) observeReport(now time.Time, s *server) {
	if s.startPoll(now, b.settings.PollInterval) {
		s.polledShare = s.getLoadShare()
	}
}

func (b *holderFirstBalancer) acceptsSpill(s *server) bool {
	return s.polledShare <= b.settings.LowLoad
}

func (b *holderFirstBalancer) chooseServer(q *query) cluster.NodeID {
	q.flagReplicas()
	if target := q.chooseUniformly(func(s *server) bool { return s.hasReplica && b.acceptsSpill(s) }); target != "" {
		return target
	}
	if target := cmp.Or(q.chooseUniformly(b.acceptsSpill), q.chooseSpillServer(nearbyKilometers)); target != "" {
		return target
	}
	ranked := slices.DeleteFunc(slices.Clone(q.servers), func(s *server) bool { return !s.isEligible })
	if len(ranked) == 0 {
		return q.chooseSpillServer(anyDistance)
	}
	// Catalyst leaves the order of ties unspecified. A random order spreads the load best.
	q.random.Shuffle(len(ranked), func(i, j int) { ranked[i], ranked[j] = ranked[j], ranked[i] })
	slices.SortFunc(ranked, func(first, second *server) int { return b.computeRank(second) - b.computeRank(first) })
	return ranked[q.random.IntN(min(topRankedCount, len(ranked)))].member.ID
}

// computeRank is for servers above LowLoad.
func (b *holderFirstBalancer) computeRank(s *server) int {
	rank := 0
	if s.polledShare <= b.settings.HighLoad {
		rank++
	}
	if s.hasReplica {
		rank += holderRankBonus
	}
	return rank
}
