package node

import (
	"context"

	"bitlark.example/bitlark/internal/transport/httpserver"
)

// checkListenAddresses reports an unusable address at once, although the node opens it later.
func (m *member) checkListenAddresses(ctx context.Context) error {
	for _, setting := range [][2]string{{"listen", m.publicAddress}, {"priority-listen", m.priorityAddress}} {
		if setting[1] == "" {
			continue
		}
		listener, err := openListener(ctx, m.Environment, setting[0], setting[1])
		if err != nil {
			return err
		}
		defer listener.Close()
	}
	return nil
}

// servePublic refuses connections until the node can answer, so that clients pass it at once. A server that expects
// its former viewers listens from the start instead: their handshakes then use the time in which it waits for etcd.
func (m *member) servePublic(ctx context.Context, gate *startGate) error {
	if !m.expectsResumes && !gate.waitForAnswer(ctx) {
		return nil
	}
	listener, err := openListener(ctx, m.Environment, "listen", m.publicAddress)
	if err != nil {
		return err
	}
	m.tcp.applyTo(listener)
	go func() {
		select {
		case <-gate.ready:
			close(m.serving)
		case <-ctx.Done():
		}
	}()
	return httpserver.Serve(ctx, listener, gate, httpserver.Options{
		TLSConfig: m.publicTLS, Connections: m.connections, CPUQueue: m.cpuQueue, Logger: m.Logger, Metrics: m.Metrics,
		CongestionControl: m.tcp.congestionControl,
	})
}

// servePriority serves the same routes with a backlog of its own, and without the limit of handshakes. A publisher's
// new connection then does not wait behind thousands of viewers, as in a restart of all nodes. It is off by default,
// because it needs a second public port. Set priority-listen wherever nodes serve HTTPS. See journal/recovery-order.md.
func (m *member) servePriority(ctx context.Context, gate *startGate) error {
	if m.priorityAddress == "" || !gate.waitForAnswer(ctx) {
		return nil
	}
	listener, err := openListener(ctx, m.Environment, "priority-listen", m.priorityAddress)
	if err != nil {
		return err
	}
	return httpserver.Serve(ctx, listener, gate, httpserver.Options{TLSConfig: m.publicTLS, Connections: m.connections.NewSecondaryTable(), Logger: m.Logger})
}
