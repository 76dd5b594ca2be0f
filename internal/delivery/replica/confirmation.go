package replica

import (
	"context"
	"slices"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/replica/replicapb"
)

// deliveryTimeout ends the wait for a confirmation. By then the freshness promise has made every
// server send the segment or give up the viewer.
const deliveryTimeout = retentionDuration

// deliveryQuery waits for other servers to confirm the delivery of one segment. Replica.mu guards
// pendingServers.
type deliveryQuery struct {
	number         uint64
	pendingServers []cluster.NodeID
	confirmed      chan struct{} // Closed when pendingServers is empty.
}

// WaitForDelivery returns once no viewer on an adequate link still waits for segment number, on any
// server below the origins of location. It also returns when ctx ends, and after deliveryTimeout.
// If isFlush is true, each server first raises its Snapshot.FlushedNumber to the following number.
func (h *Hub) WaitForDelivery(ctx context.Context, location cluster.StreamLocation, number uint64, isFlush bool) {
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	if isFlush {
		h.recordFlush(location.Stream, number+1)
	}
	h.waitForSubtree(ctx, location.Stream, number, location.Backup)
}

// recordFlush raises Snapshot.FlushedNumber of stream to flushedNumber.
func (h *Hub) recordFlush(stream string, flushedNumber uint64) {
	if flushedNumber == 0 {
		return
	}
	h.updateReplica(stream, func(r *Replica) {
		if flushedNumber > r.flushedNumber {
			r.flushedNumber = flushedNumber
			r.publishSnapshot(false)
		}
	})
}

// waitForSubtree waits for the viewers of this server, for its subscribers and for otherRoots.
func (h *Hub) waitForSubtree(ctx context.Context, stream string, number uint64, otherRoots ...cluster.NodeID) {
	query := &deliveryQuery{number: number, pendingServers: otherRoots, confirmed: make(chan struct{})}
	var isFlush bool
	if !h.updateReplica(stream, func(r *Replica) {
		isFlush = number < r.flushedNumber
		r.sendDeliveryQuery(query)
	}) {
		return
	}
	h.options.WaitForViewers(ctx, stream, number, isFlush)
	select {
	case <-query.confirmed:
	case <-ctx.Done():
		h.updateReplica(stream, func(r *Replica) {
			r.deliveryQueries = slices.DeleteFunc(r.deliveryQueries, func(other *deliveryQuery) bool { return other == query })
		})
	}
}

func (r *Replica) sendDeliveryQuery(query *deliveryQuery) {
	for id := range r.subscribers {
		if !slices.Contains(query.pendingServers, id) {
			query.pendingServers = append(query.pendingServers, id)
		}
	}
	if len(query.pendingServers) == 0 {
		close(query.confirmed)
		return
	}
	r.deliveryQueries = append(r.deliveryQueries, query)
	for _, id := range query.pendingServers {
		r.hub.getLink(id).sendControl(&replicapb.Control{
			Stream: r.stream, FlushedNumber: r.flushedNumber, Kind: &replicapb.Control_DeliveryQueryNumber{DeliveryQueryNumber: query.number}}, true)
	}
}

// handleDeliveryQuery ignores any server but the source and the owner, so a query cannot follow a
// cycle of outdated subscriptions. Without an answer the owner saves at the declared bitrate.
func (r *Replica) handleDeliveryQuery(from cluster.NodeID, number uint64) {
	if from != r.upstream.source && (!r.isOrigin || from != r.location.Owner) {
		return
	}
	r.hub.startTask(deliveryTimeout, func(ctx context.Context) {
		r.hub.waitForSubtree(ctx, r.stream, number)
		if ctx.Err() != nil {
			return // A shutdown or a timeout confirms nothing.
		}
		r.hub.getLink(from).sendControl(&replicapb.Control{
			Stream: r.stream, Kind: &replicapb.Control_DeliveredNumber{DeliveredNumber: number}}, true)
	})
}

// recordDelivery ends the wait for server id in the queries up to number.
func (r *Replica) recordDelivery(id cluster.NodeID, number uint64) {
	r.deliveryQueries = slices.DeleteFunc(r.deliveryQueries, func(query *deliveryQuery) bool {
		if query.number <= number {
			query.pendingServers = slices.DeleteFunc(query.pendingServers, func(other cluster.NodeID) bool { return other == id })
		}
		if len(query.pendingServers) > 0 {
			return false
		}
		close(query.confirmed)
		return true
	})
}
