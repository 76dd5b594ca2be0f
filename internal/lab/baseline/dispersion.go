package baseline

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// dispersionSettings configure our implementation of Apache Traffic Control's Traffic Router. A
// region is a cache group, and the other regions are its backups in order of distance.
type dispersionSettings struct {
	// Dispersion is the number of caches over which each stream is spread. 0 is the whole group.
	Dispersion   int
	PollInterval time.Duration
	// MaxLoad is the share of the link above which a cache is flagged unavailable.
	MaxLoad float64
	commonSettings
}

func (s dispersionSettings) ValidateValues() error {
	if s.Dispersion < 0 {
		return fmt.Errorf("dispersion is %d, expected 0 (the whole group) or more", s.Dispersion)
	}
	return errors.Join(validatePollInterval(s.PollInterval), validateShare("max_load", s.MaxLoad), s.commonSettings.ValidateValues())
}

const trafficRouterPointsPerServer = 999

type dispersionBalancer struct {
	settings dispersionSettings
	ring     hashRing
}

func (b *dispersionBalancer) observeReport(now time.Time, s *server) {
	if s.startPoll(now, b.settings.PollInterval) {
		s.polledShare = s.getLoadShare()
	}
}

func (b *dispersionBalancer) acceptsSpill(s *server) bool { return s.polledShare < b.settings.MaxLoad }

func (b *dispersionBalancer) chooseServer(q *query) cluster.NodeID {
	availableCount := 0
	for _, s := range q.servers {
		if s.isEligible && b.acceptsSpill(s) {
			availableCount++
		}
	}
	if availableCount == 0 {
		return q.chooseSpillServer(anyDistance)
	}
	if b.settings.Dispersion == 0 || b.settings.Dispersion >= availableCount {
		return q.chooseUniformly(b.acceptsSpill)
	}
	// A uniform choice among the nearest Dispersion caches is the cache at a uniform rank.
	rank := q.random.IntN(b.settings.Dispersion)
	var nearest []*server
	for index := range b.ring.walkOutward(q.servers, q.location.Stream) {
		if s := q.servers[index]; s.isEligible && b.acceptsSpill(s) && !slices.Contains(nearest, s) {
			if nearest = append(nearest, s); len(nearest) > rank {
				break
			}
		}
	}
	return nearest[rank].member.ID
}
