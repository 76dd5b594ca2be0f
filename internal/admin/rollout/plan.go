package rollout

import (
	"cmp"
	"math"
	"slices"

	"bitlark.example/bitlark/internal/api"
)

// maxLoadShare bounds the reservations of the servers that stay in service, as a share of their capacity.
// Servers admit new viewers up to 88%, so the difference is left for joins during the batch.
const maxLoadShare = 0.8

// serverGroup is the load and the servers in service of one region, or of the fleet, during a batch.
type serverGroup struct {
	reservedBps, capacityBps int64
	serverCount, batchCount  int
}

func (g *serverGroup) addServer(server api.ServerStatus) {
	g.serverCount++
	g.reservedBps += server.ReservedBps
	if server.State == api.NodeServing {
		g.capacityBps += server.CapacityBps
	}
}

func (g *serverGroup) canSpareServer(server api.ServerStatus, share float64) bool {
	isBelowShare := float64(g.batchCount) < math.Ceil(share*float64(g.serverCount))
	return isBelowShare && float64(g.reservedBps) <= maxLoadShare*float64(g.capacityBps-server.CapacityBps)
}

func (g *serverGroup) withdrawServer(server api.ServerStatus) {
	g.batchCount++
	g.capacityBps -= server.CapacityBps
}

// regionQueue has the servers of a region that may still join the batch.
type regionQueue struct {
	serverGroup
	candidates []api.ServerStatus
}

// getPendingShare orders the regions, so that all of them finish with the same batch.
func (q *regionQueue) getPendingShare() float64 {
	return float64(len(q.candidates)) / float64(q.serverCount)
}

// PlanBatch returns the servers among pendingIDs that can be out of service at once. It is empty if none can.
//
// A batch has at most share of the fleet and of each region, rounded up. The servers that remain have room for all
// reservations, in the fleet and in each region. A region without room gives one server, whose viewers then
// spill. Pending servers that are already draining are the next batch by themselves.
func PlanBatch(status api.ClusterStatus, pendingIDs map[string]bool, share float64) (batch []api.ServerStatus) {
	var fleet serverGroup
	var queues []*regionQueue
	servingCounts := make(map[string]int) // By failure domain. A server that is down keeps its domain in the map.
	for _, region := range status.Regions {
		queue := new(regionQueue)
		for _, server := range region.Servers {
			fleet.addServer(server)
			queue.addServer(server)
			switch {
			case isDraining(server) && pendingIDs[server.ID]:
				batch = append(batch, server)
			case server.State == api.NodeServing:
				servingCounts[server.FailureDomain]++
				if pendingIDs[server.ID] {
					queue.candidates = append(queue.candidates, server)
				}
			case !isDraining(server):
				servingCounts[server.FailureDomain] += 0
			}
		}
		// Servers of one failure domain go together, so a mistake in a batch reaches few domains.
		slices.SortStableFunc(queue.candidates, func(a, b api.ServerStatus) int { return cmp.Compare(a.FailureDomain, b.FailureDomain) })
		queues = append(queues, queue)
	}
	if len(batch) > 0 {
		return batch
	}
	for {
		queues = slices.DeleteFunc(queues, func(queue *regionQueue) bool { return len(queue.candidates) == 0 })
		if len(queues) == 0 {
			return batch
		}
		queue := slices.MaxFunc(queues, func(a, b *regionQueue) int { return cmp.Compare(a.getPendingShare(), b.getPendingShare()) })
		server := queue.candidates[0]
		queue.candidates = queue.candidates[1:]
		servingCounts[server.FailureDomain]--
		if fleet.canSpareServer(server, share) && (queue.batchCount == 0 || queue.canSpareServer(server, share)) && canSaveTwice(servingCounts) {
			fleet.withdrawServer(server)
			queue.withdrawServer(server)
			batch = append(batch, server)
		} else {
			servingCounts[server.FailureDomain]++
		}
	}
}

// canSaveTwice reports whether two servers remain, in different failure domains if the cluster has several.
func canSaveTwice(servingCounts map[string]int) bool {
	domainCount, serverCount := 0, 0
	for _, count := range servingCounts {
		domainCount, serverCount = domainCount+min(count, 1), serverCount+count
	}
	return serverCount >= 2 && domainCount >= min(len(servingCounts), 2)
}

func isDraining(server api.ServerStatus) bool {
	return server.State == api.NodeDraining || server.State == api.NodeDrained
}
