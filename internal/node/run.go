package node

import (
	"context"
	"errors"
	"net/http"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

// errStopped ends the services of a node that was asked to stop.
var errStopped = errors.New("node has stopped on request")

// runServices registers the node in etcd, and then runs its services and serves handler. Once
// StopRequested is closed it calls handOver, and lets running requests finish before it returns.
func (m *member) runServices(ctx context.Context, handler http.Handler, handOver func(context.Context) error) error {
	handler = rejectUncleanAdminPaths(handler)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return m.network.Run(groupContext) })
	group.Go(func() error { return m.serveBootID(groupContext) })
	group.Go(func() error { return m.reloadCertificates(groupContext, m.Logger) }) // The registration may need a renewed one.
	group.Go(func() error { return m.metadata.Run(groupContext) })
	group.Go(func() error { return m.metadata.ServeRelay(groupContext, m.network.Listen(metadata.RelayProtocol)) })
	group.Go(func() error {
		registrationContext, cancel := withCancelOnClose(groupContext, m.StopRequested)
		defer cancel()
		if err := m.waitForInitialization(registrationContext); err != nil {
			return err
		}
		if m.metadata.WaitForRegistration(registrationContext) != nil {
			return errStopped
		}
		for _, service := range m.services {
			group.Go(func() error { return service(groupContext) })
		}
		m.waitUntilReady(registrationContext)
		return m.servePublic(groupContext, handler, handOver)
	})
	if err := group.Wait(); !errors.Is(err, errStopped) && ctx.Err() == nil {
		return err
	}
	return nil
}

// servePublic opens the public listener, and never returns nil. Until then the node refuses
// connections, which clients pass at once. They would wait for a timeout on an accepted one.
func (m *member) servePublic(ctx context.Context, handler http.Handler, handOver func(context.Context) error) error {
	listener, err := openListener(ctx, m.Environment, "listen", m.publicAddress)
	if err != nil {
		return err
	}
	m.tcp.applyTo(listener)
	m.Logger.Info("node started", "version", GetVersion(), "role", m.self.Role, "region", m.self.Region, "url", m.self.PublicURL)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		return httpserver.Serve(groupContext, listener, handler, httpserver.Options{
			TLSConfig: m.publicTLS, Connections: m.connections, CPUQueue: m.cpuQueue, Logger: m.Logger, Metrics: m.Metrics,
		})
	})
	group.Go(func() error {
		select {
		case <-groupContext.Done():
			return errStopped
		case <-m.StopRequested:
		}
		if err := handOver(groupContext); err != nil {
			return err
		}
		m.metadata.RevokeLeaseOnExit()
		return errStopped
	})
	return group.Wait()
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
