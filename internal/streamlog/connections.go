package streamlog

import (
	"fmt"
	"hash/crc32"

	"bitlark.example/bitlark/internal/transport/peer"
)

// saveConnectionCount is the number of connections that carry the saves of two servers, and the number for their forwarded uploads.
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

func (s *Service) getSaveMessenger(stream string) *peer.Messenger {
	return s.saves[computeConnectionIndex(stream)]
}
