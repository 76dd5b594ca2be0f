package baseline

import (
	"fmt"
	"math"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// boundedLoadSettings configure our adaptation of HAProxy's consistent hashing with bounded loads:
// one ring per region, the stream as the key, one viewer per slot, and saturated servers skipped.
type boundedLoadSettings struct {
	// BalanceFactor is hash-balance-factor: a server's bound in percent of the mean load.
	BalanceFactor int
	commonSettings
}

func (s boundedLoadSettings) ValidateValues() error {
	if s.BalanceFactor <= 100 {
		return fmt.Errorf("balance_factor is %d, expected more than 100", s.BalanceFactor)
	}
	return s.commonSettings.ValidateValues()
}

const haproxyPointsPerServer = 16

// boundedLoadBalancer approximates one counter shared by the region's routers. A server's load is
// its last report plus this node's redirects since then, multiplied by the number of routers.
type boundedLoadBalancer struct {
	settings boundedLoadSettings
	ring     hashRing
}

func (*boundedLoadBalancer) observeReport(_ time.Time, s *server) { s.pendingBps = 0 }

func (*boundedLoadBalancer) acceptsSpill(s *server) bool {
	return s.load.NewViewerFreeBps > s.member.CapacityBps/100
}

func (b *boundedLoadBalancer) chooseServer(q *query) cluster.NodeID {
	bitrate := float64(max(q.location.BitrateBps, 1))
	estimateViewerCount := func(s *server) int { return s.load.ViewerCount + int(s.pendingBps/bitrate) }
	hasRoom := func(s *server) bool { return s.isEligible && float64(s.load.NewViewerFreeBps)-s.pendingBps >= bitrate }
	totalCount, anyHasRoom := 0, false
	for _, s := range q.servers {
		if s.isEligible {
			totalCount += estimateViewerCount(s)
			anyHasRoom = anyHasRoom || hasRoom(s)
		}
	}
	if !anyHasRoom {
		return q.chooseSpillServer(anyDistance)
	}
	totalSlots := int(math.Ceil(float64(totalCount+1) * float64(b.settings.BalanceFactor) / 100))
	for index := range b.ring.walkForward(q.servers, q.location.Stream) {
		s := q.servers[index]
		slotCount := max(1, (index+1)*totalSlots/q.eligibleCount-index*totalSlots/q.eligibleCount)
		if hasRoom(s) && estimateViewerCount(s) < slotCount {
			s.pendingBps += bitrate * float64(max(1, len(q.roster.ListMembers(cluster.RoleDirectory, q.self.Region))))
			return s.member.ID
		}
	}
	return q.chooseUniformly(hasRoom)
}
