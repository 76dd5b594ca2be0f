package peer

import (
	"net"
	"sync/atomic"

	"bitlark.example/bitlark/internal/cluster"
)

// Conn is a connection whose remote end has proved that it holds a cluster secret.
type Conn struct {
	net.Conn
	Peer cluster.NodeID

	network   *Network
	protocol  string
	sentBytes atomic.Pointer[atomic.Uint64]
}
