package placement

import "bitlark.example/bitlark/internal/cluster"

// findRoom answers a RouteRequest with QueriedBps: it returns one of the servers that together have that much free capacity for
// whole viewers of the stream, or "". It changes no state.
func (l *lookup) findRoom() cluster.NodeID {
	missingBps, bitrateBps := l.QueriedBps, max(l.location.BitrateBps, 1)
	for _, region := range l.listRegions() {
		var servers []*serverState
		if l.mode.acceptsLateReport = false; region.name == l.policy.self.Region {
			servers, l.mode.acceptsLateReport = l.topology.servers, l.policy.areReportsLate(l.now)
		} else if offer := region.getOffer(l.now); offer != nil {
			servers = offer.servers
		}
		for _, server := range servers {
			freeBps := l.estimateFreeBps(server)
			if missingBps -= freeBps - freeBps%bitrateBps; missingBps <= 0 {
				return server.id
			}
		}
	}
	return ""
}
