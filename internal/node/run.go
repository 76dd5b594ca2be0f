package node

import (
	"context"
	"errors"
	"net/http"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/recovery"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
)

// errStopped ends the services of a node that was asked to stop.
var errStopped = errors.New("node has stopped on request")

// NeedsRestart reports whether a node that has returned err must run again: after a restore of etcd, and when the segment
// log has more entries than the server has found at its start.
func NeedsRestart(err error) bool {
	return errors.Is(err, recovery.ErrRestored) || errors.Is(err, segmentlog.ErrEntriesReadable)
}

// runServices registers the node in etcd, and then runs its services and serves handler. Once StopRequested is
// closed it calls handOver, stops accepting, lets running requests finish, and only then stops the services.
func (m *member) runServices(ctx context.Context, handler http.Handler, handOver func(context.Context) error) (err error) {
	gate := m.newStartGate(rejectUncleanAdminPaths(handler))
	group, groupContext := errgroup.WithContext(ctx)
	defer func() { m.requests.endRun(m.Frontend != nil && NeedsRestart(err)) }()
	group.Go(func() error { return m.network.Run(groupContext) })
	group.Go(func() error { return m.serveBootID(groupContext) })
	group.Go(func() error { return m.reloadCertificates(groupContext, m.Logger) }) // The registration may need a renewed one.
	group.Go(func() error { return m.metadata.Run(groupContext) })
	group.Go(func() error { return m.metadata.ServeRelay(groupContext, m.network.Listen(metadata.RelayProtocol)) })
	group.Go(func() error { return m.cpuMonitor.Run(groupContext) })
	group.Go(func() error { return m.servePublic(groupContext, gate) })
	group.Go(func() error { return m.servePriority(groupContext, gate) })
	group.Go(func() error {
		registrationContext, cancel := withCancelOnClose(groupContext, m.StopRequested)
		defer cancel()
		if m.metadata.WaitForRegistration(registrationContext) != nil {
			return errStopped
		}
		for _, service := range m.services {
			group.Go(func() error { return service(groupContext) })
		}
		m.waitUntilReady(registrationContext)
		close(gate.ready)
		m.Logger.Info("node started", "version", GetVersion(), "role", m.self.Role, "region", m.self.Region, "url", m.self.PublicURL)
		return m.waitForStop(groupContext, handOver)
	})
	if err := group.Wait(); !errors.Is(err, errStopped) && ctx.Err() == nil {
		return err
	}
	return nil
}

// waitForStop never returns nil.
func (m *member) waitForStop(ctx context.Context, handOver func(context.Context) error) error {
	select {
	case <-ctx.Done():
		return errStopped
	case <-m.StopRequested:
	}
	err := handOver(ctx)
	if m.finishRequests(ctx, minFinishTime); err != nil {
		return err
	}
	m.metadata.RevokeLeaseOnExit()
	return errStopped
}

// withCancelOnClose returns a context that also ends when signal is closed.
func withCancelOnClose(ctx context.Context, signal <-chan struct{}) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		select {
		case <-signal:
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}
