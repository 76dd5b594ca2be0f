package peer

import (
	"net"
	"syscall"

	"bitlark.example/bitlark/internal/transport/congestion"
)

// LimitUnsentBytes makes each later connection of protocol keep about maxBytes in its socket beyond those in flight. The rest
// of a backlog then stays in the session's queue, where a message can expire.
func (n *Network) LimitUnsentBytes(protocol string, maxBytes int) {
	n.unsentLimits.Store(protocol, maxBytes)
}

func (n *Network) applyUnsentLimit(connection net.Conn, protocol string) {
	maxBytes, isLimited := n.unsentLimits.Load(protocol)
	if socket, isSocket := connection.(syscall.Conn); isLimited && isSocket {
		congestion.LimitUnsentBytes(socket, maxBytes.(int))
	}
}
