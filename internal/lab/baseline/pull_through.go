package baseline

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// pullThroughBalancer is a CDN whose entry server always serves, and fetches on a miss.
type pullThroughBalancer struct{}

func (pullThroughBalancer) observeReport(time.Time, *server) {}

// acceptsSpill keeps a margin of 1%, because many viewers arrive between two reports.
func (pullThroughBalancer) acceptsSpill(s *server) bool {
	return s.load.NewViewerFreeBps > s.member.CapacityBps/100
}

// chooseServer ignores replicas. Without an entry server it stands in for DNS over the servers with capacity.
func (b pullThroughBalancer) chooseServer(q *query) cluster.NodeID {
	if q.entryServer != "" {
		return q.entryServer
	}
	if target := q.chooseUniformly(b.acceptsSpill); target != "" {
		return target
	}
	return q.chooseSpillServer(anyDistance)
}
