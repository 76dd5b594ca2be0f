package streamlog

import (
	"fmt"
	"hash/crc32"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/peer"
)

// saveConnectionCount is the number of connections for the saves from one server to another, and the number for its forwarded uploads.
// One carries a TCP window in each round trip, which is under 1 Gbit/s between continents. The streams of one pair
// can exceed that after a takeover.
const saveConnectionCount = 4

// newMessengers returns count messengers, so that each peer gets count connections. Their protocols begin with protocol.
func newMessengers(network *peer.Network, protocol string, count int, handler peer.Handler) []*peer.Messenger {
	messengers := []*peer.Messenger{peer.NewMessenger(network, protocol, handler)}
	for index := 1; index < count; index++ {
		messengers = append(messengers, peer.NewMessenger(network, fmt.Sprint(protocol, "-", index), handler))
	}
	return messengers
}

// computeConnectionIndex returns the same index for stream on every server, which keeps the messages of stream in order.
func computeConnectionIndex(stream string) uint32 {
	return crc32.ChecksumIEEE([]byte(stream)) % saveConnectionCount
}

// getSaveMessenger returns the messenger for the bodies of stream that go from sender to recipient. Each direction has its own
// connections, so an AppendAck can return on that of its Append without a wait behind bodies. It then carries TCP's acknowledgement too.
func (s *Service) getSaveMessenger(stream string, sender, recipient cluster.NodeID) *peer.Messenger {
	index := computeConnectionIndex(stream)
	if sender > recipient {
		index += saveConnectionCount
	}
	return s.saves[index]
}
