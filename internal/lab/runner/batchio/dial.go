// Package batchio provides TCP connections whose readers can be woken together, at a fixed
// interval, as a network card coalesces interrupts. That saves the load generator a thread wake-up
// and a failed read for each packet. See journal/load-generator-cpu.md.
package batchio

import (
	"context"
	"net"
	"sync/atomic"

	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/transport/rawsocket"
)

type modeKey struct{}

// WithMode makes Poller.Dial return a connection whose reads are batched while isBatched is true.
// Its writes never block, so it suits only requests without a body.
func WithMode(ctx context.Context, isBatched *atomic.Bool) context.Context {
	return context.WithValue(ctx, modeKey{}, isBatched)
}

// Dial connects to address. Without WithMode it returns an ordinary connection.
func (p *Poller) Dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := linksim.DialTCP(ctx, address)
	isBatched, hasMode := ctx.Value(modeKey{}).(*atomic.Bool)
	if err != nil || !hasMode {
		return socket, err
	}
	return p.adoptSocket(socket.(*rawsocket.Conn).TCPConn, isBatched)
}
