package baseline

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// pullThroughBalancer is a CDN whose entry server always serves, and fetches on a miss.
type pullThroughBalancer struct{}

func (pullThroughBalancer) observeReport(time.Time, *server) {}

func (pullThroughBalancer) acceptsSpill(s *server) bool { return s.load.NewViewerFreeBps > 0 }

// chooseServer ignores replicas. Without an entry server it stands in for DNS over the servers with capacity.
func (pullThroughBalancer) chooseServer(q *query) cluster.NodeID {
	if q.entryServer != "" {
		return q.entryServer
	}
	if target := q.chooseUniformly(func(s *server) bool { return s.load.NewViewerFreeBps >= q.location.BitrateBps }); target != "" {
		return target
	}
	return q.chooseSpillServer(anyDistance)
}
