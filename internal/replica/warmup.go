package replica

import (
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// A warm-up repeats a segment warmUpSegmentCount times, or until placement.MaxWarmUpBytes. The congestion window
	// then holds the three segments of an HLS join.
	warmUpSegmentCount = 4
)

// gatewayWarmer keeps the connections from an origin to its gateways open and past TCP's slow start, so that
// the first copy into a region takes one round trip. journal/first-copy.md has the measurements.
type gatewayWarmer struct {
	// sample is a segment that this server has published since the last round.
	sample atomic.Pointer[segment.Segment]

	// Owned by Hub.runTicks.
	roster   *cluster.Roster
	gateways []cluster.NodeID // Of roster. The first gateways of all regions precede the others.
	roundAt  time.Time
}

// warmGateways opens the missing connections to gateways, and warms at most one whose peer has answered.
func (h *Hub) warmGateways(now time.Time) {
	w := &h.warmer
	if now.Sub(w.roundAt) < warmUpInterval || h.options.IsSaturated() {
		return
	}
	sample := w.sample.Swap(nil)
	if sample == nil {
		return
	}
	w.roundAt = now
	roster := h.options.Roster.GetRoster()
	self, _ := roster.GetMember(h.options.Self)
	byteCount := min(warmUpSegmentCount*len(sample.Body), placement.MaxWarmUpBytes,
		int(float64(self.CapacityBps)/8*maxWarmUpLinkTime.Seconds()))
	for _, gateway := range w.listGateways(roster, h.options.Self) {
		link := h.getLink(gateway)
		if now.Sub(link.keptAliveAt) >= keepAliveInterval {
			link.keptAliveAt = now
			link.isGateway.Store(true)
			link.sendClockReading()
			link.sendPayload(&replicapb.Segment{}, nil, nil)
		} else if byteCount > 2*link.warmUpBytes && link.isConnected() {
			link.isWarm.Store(true)
			link.warmUpBytes = byteCount
			for ; byteCount > 0; byteCount -= len(sample.Body) {
				link.sendPayload(&replicapb.Segment{}, sample.Body, nil)
			}
		}
	}
}

func (w *gatewayWarmer) listGateways(roster *cluster.Roster, self cluster.NodeID) []cluster.NodeID {
	if roster != w.roster {
		var first, others []cluster.NodeID
		for _, region := range roster.ListRegions() {
			if gateways := placement.ListGateways(roster, self, region); len(gateways) > 0 {
				first, others = append(first, gateways[0]), append(others, gateways[1:]...)
			}
		}
		w.roster, w.gateways = roster, append(first, others...)
	}
	return w.gateways
}
