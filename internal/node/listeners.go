package node

import (
	"context"
	"net"

	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

// restartBacklogTime covers the registration of a node that runs again. A refusal would cost its clients more.
const restartBacklogTime = timeouts.HoldTime

// checkListenAddresses reports an unusable address at once, although the node opens it later.
func (m *member) checkListenAddresses(ctx context.Context) error {
	for _, setting := range [][2]string{{"listen", m.publicAddress}, {"priority-listen", m.priorityAddress}} {
		if setting[1] == "" || m.requests.hasListener(setting[0]) {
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

// waitForListener returns the listener of the setting key once the node should accept connections, or nil if it stops first.
// The connections of a listener that an earlier run has left open wait in its backlog for up to restartBacklogTime.
func (m *member) waitForListener(ctx context.Context, gate *startGate, key, address string, listensEarly bool) (net.Listener, error) {
	if !listensEarly && m.requests.hasListener(key) {
		_ = timing.WaitForChange(ctx, gate.ready, restartBacklogTime) // The gate answers after that time.
	} else if !listensEarly && !gate.waitForAnswer(ctx) {
		return nil, nil
	}
	return m.requests.borrowListener(key, func() (net.Listener, error) { return m.Listen(address) })
}

// servePublic refuses connections until the node can answer, so that clients pass it at once. A server that expects
// its former viewers listens from the start instead: their handshakes then use the time in which it waits for etcd.
func (m *member) servePublic(ctx context.Context, gate *startGate) error {
	listener, err := m.waitForListener(ctx, gate, "listen", m.publicAddress, m.expectsResumes)
	if listener == nil {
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
	return m.requests.serveRequests(ctx, listener, gate, httpserver.Options{
		TLSConfig: m.publicTLS, Connections: m.connections, CPUQueue: m.cpuQueue, Logger: m.Logger, Metrics: m.Metrics,
		CongestionControl: m.tcp.congestionControl,
	})
}

// servePriority serves the same routes with a backlog of its own, and without the limit of handshakes. A publisher's
// new connection then does not wait behind thousands of viewers, as in a restart of all nodes. It is off by default,
// because it needs a second public port. Set priority-listen wherever nodes serve HTTPS. See journal/recovery-order.md.
func (m *member) servePriority(ctx context.Context, gate *startGate) error {
	if m.priorityAddress == "" {
		return nil
	}
	listener, err := m.waitForListener(ctx, gate, "priority-listen", m.priorityAddress, false)
	if listener == nil {
		return err
	}
	return m.requests.serveRequests(ctx, listener, gate, httpserver.Options{TLSConfig: m.publicTLS, Connections: m.connections.NewSecondaryTable(), Logger: m.Logger})
}
