package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/clientaddress"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/directory"
	"bitlark.example/bitlark/internal/directory/agent"
	"bitlark.example/bitlark/internal/egress"
	"bitlark.example/bitlark/internal/hls/playback"
	"bitlark.example/bitlark/internal/hls/upload"
	"bitlark.example/bitlark/internal/httpserver"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/segmentlog"
)

const bitsPerMegabit = 1e6

// errDrained stops the services of a server that has handed over its work.
var errDrained = errors.New("server is drained")

// server holds the services of one server.
type server struct {
	*member
	ingest   *ingest.Service
	delivery *delivery.Service
	draining atomic.Bool
}

// RunServer runs a server until ctx ends or a requested drain has finished.
func RunServer(ctx context.Context, settings config.Server, environment Environment) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m, err := newMember(ctx, cluster.RoleServer, int64(settings.CapacityMbps*bitsPerMegabit), settings.Node, environment)
	if err != nil {
		return err
	}
	log, err := segmentlog.Open(filepath.Join(settings.DataDir, "segments"), segmentlog.Options{Logger: m.Logger, Metrics: m.Metrics})
	if err != nil {
		return fmt.Errorf("data-dir: %w", err)
	}
	defer log.Close()
	s := &server{member: m}
	mux, err := s.assembleServices(settings, log)
	if err != nil {
		return err
	}
	if err := s.runServices(ctx, mux); !errors.Is(err, errDrained) {
		return err
	}
	return nil
}

func (s *server) assembleServices(settings config.Server, log *segmentlog.Log) (*http.ServeMux, error) {
	addresses, err := clientaddress.NewResolver(settings.TrustedProxies, nil)
	if err != nil {
		return nil, err
	}
	scheduler := egress.New(egress.Options{CapacityBps: s.self.CapacityBps, FairShare: s.FairShare, Logger: s.Logger, Metrics: s.Metrics})
	directoryAgent := agent.New(agent.Options{Self: s.self, Network: s.network, Metadata: s.metadata, Logger: s.Logger, Metrics: s.Metrics})
	hub := replica.New(replica.Options{
		Self: s.self.ID, Network: s.network, Roster: s.metadata, Locator: directoryAgent, Window: s,
		ChargeEgress: scheduler.Charge, Logger: s.Logger, Metrics: s.Metrics,
	})
	s.ingest, err = ingest.New(ingest.Options{
		Self: s.self, Network: s.network, Metadata: s.metadata, Log: log, Origin: hub, Egress: scheduler, Locator: directoryAgent,
		MaxSegmentBytes: settings.MaxSegmentBytes, MaxBitrateBps: int64(settings.MaxBitrateMbps * bitsPerMegabit),
		Logger: s.Logger, Metrics: s.Metrics,
	})
	if err != nil {
		return nil, err
	}
	s.delivery = delivery.New(delivery.Options{
		Self: s.self, Network: s.network, Roster: s.metadata, Hub: hub, Router: directoryAgent, Signer: s.signer, Scheduler: scheduler,
		GetCopyBps:         func() int64 { return hub.GetCopyBps() + s.ingest.GetCopyBps() },
		MaxSlotsPerAddress: settings.MaxSlotsPerAddress, GetClientAddress: addresses.GetAddress,
		Logger: s.Logger, Metrics: s.Metrics,
	})

	mux := newMux(s.Metrics, s.checkHealth)
	s.ingest.RegisterRoutes(mux)
	s.delivery.RegisterRoutes(mux)
	hlsPlayback := playback.New(playback.Options{
		Self: s.self, Delivery: s.delivery, Window: s.ingest, Roster: s.metadata, Signer: s.signer, Logger: s.Logger, Metrics: s.Metrics,
	})
	hlsPlayback.RegisterRoutes(mux)
	hlsUpload := upload.New(upload.Options{
		Ingest: s.ingest, Metadata: s.metadata, MaxSegmentBytes: settings.MaxSegmentBytes, Logger: s.Logger, Metrics: s.Metrics,
	})
	hlsUpload.RegisterRoutes(mux)
	s.addServices(hlsPlayback.Run, hlsUpload.Run, hub.Run, s.ingest.Run, s.delivery.Run, s.drainOnRequest,
		func(ctx context.Context) error { return directoryAgent.Run(ctx, hub, s.delivery) },
		func(ctx context.Context) error {
			return httpserver.Serve(ctx, s.network.Listen(directory.HTTPProtocol), mux, httpserver.Options{Logger: s.Logger})
		},
	)
	return mux, nil
}

// ReadSegment implements replica.Window. The hub is built before the ingest service, which needs it.
func (s *server) ReadSegment(ctx context.Context, stream string, number uint64) (*segment.Segment, error) {
	return s.ingest.ReadSegment(ctx, stream, number)
}

func (s *server) checkHealth() error {
	if s.draining.Load() {
		return errors.New("server is draining")
	}
	return nil
}

// drainOnRequest hands over viewers, ownership and the window once DrainRequested is closed.
func (s *server) drainOnRequest(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-s.DrainRequested:
	}
	s.Logger.Info("drain started")
	s.draining.Store(true)
	s.metadata.SetDraining()
	var drains errgroup.Group
	drains.Go(func() error { return s.delivery.Drain(ctx) })
	drains.Go(func() error { return s.ingest.Drain(ctx) })
	if err := drains.Wait(); err != nil {
		return fmt.Errorf("drain: %w", err)
	}
	s.Logger.Info("drain finished")
	return errDrained
}
