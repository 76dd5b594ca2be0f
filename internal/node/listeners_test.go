package node

import (
	"context"
	"net"
	"testing"
	"testing/synctest"

	"bitlark.example/bitlark/internal/notify"
)

// idleListener accepts no connection.
type idleListener struct{ ctx context.Context }

func (l idleListener) Accept() (net.Conn, error) { <-l.ctx.Done(); return nil, net.ErrClosed }
func (idleListener) Close() error                { return nil }
func (idleListener) Addr() net.Addr              { return new(net.TCPAddr) }

// Moves and the state "serving" wait for member.serving, and the start gate would refuse their viewers.
func TestServerThatListensEarlyServesOnlyOnceItIsReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isListening := false
		m := &member{expectsResumes: true, serving: make(chan struct{}), requests: newRequestServers(t.Context(), nil)}
		m.Environment = m.applyDefaults("a")
		m.Listen = func(string) (net.Listener, error) { isListening = true; return idleListener{t.Context()}, nil }
		gate := &startGate{ready: make(chan struct{})}
		go func() { _ = m.servePublic(t.Context(), gate) }()
		if synctest.Wait(); !isListening || notify.IsClosed(m.serving) {
			t.Fatalf("before the gate is ready: listening = %t, serving = %t, expected true and false", isListening, notify.IsClosed(m.serving))
		}
		close(gate.ready)
		if synctest.Wait(); !notify.IsClosed(m.serving) {
			t.Error("serving = false after the gate is ready, expected true")
		}
	})
}
