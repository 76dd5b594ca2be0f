package simulator

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/placement"
)

// peerConnection is the sending half of the connection to one other server.
type peerConnection struct {
	readyAt     time.Duration
	windowBytes int64
}

// assignGateways gives each server the gateways of the initial roster. A server that becomes a gateway
// after a fault keeps a cold connection, although the product warms it.
func (s *simulation) assignGateways() {
	for id, origin := range s.serversByID {
		origin.gateways = make([][]*server, len(s.regions))
		for index, r := range s.regions {
			for _, gateway := range placement.ListGateways(s.roster, id, r.name) {
				origin.gateways[index] = append(origin.gateways[index], s.serversByID[gateway])
			}
		}
	}
}

func (s *server) isGatewayOf(origin *server) bool {
	return slices.Contains(origin.gateways[s.region.index], s)
}

// computeFirstCopyStart returns at plus the time for which the handshake and slow start delay the first
// segment of child. It updates the connection's congestion window.
func (s *server) computeFirstCopyStart(at time.Duration, child *replica) time.Duration {
	roundTrip := s.region.getRoundTrip(child.server.region)
	connection := s.connections[child.server]
	if connection == nil {
		connection = &peerConnection{readyAt: at + roundTrip, windowBytes: s.region.simulation.getInitialWindowBytes()}
		if child.server.isGatewayOf(s) {
			connection.readyAt = at
			_, connection.windowBytes = computeSlowStartDelay(roundTrip, s.link.byteRate, placement.MaxWarmUpBytes, connection.windowBytes)
		}
		s.connections[child.server] = connection
	}
	var delay time.Duration
	delay, connection.windowBytes = computeSlowStartDelay(roundTrip, s.link.byteRate, child.stream.segmentBytes, connection.windowBytes)
	return max(at, connection.readyAt) + delay
}
