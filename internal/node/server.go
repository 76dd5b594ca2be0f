package node

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/admin"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/delivery/raid"
	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/host/suspension"
	"bitlark.example/bitlark/internal/ingest/hlsupload"
	"bitlark.example/bitlark/internal/ingest/native"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/placement/directory"
	"bitlark.example/bitlark/internal/placement/directory/agent"
	"bitlark.example/bitlark/internal/playback/clip"
	"bitlark.example/bitlark/internal/playback/hls"
	"bitlark.example/bitlark/internal/playback/web"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/streamlog"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/transport/httpserver"
	"bitlark.example/bitlark/internal/transport/requestbody"
	"bitlark.example/bitlark/internal/usage"
)

const (
	bitsPerMegabit     = 1e6
	usageDirectoryName = "usage"
)

// server holds the services of one server.
type server struct {
	*member
	hub      *replica.Hub
	ingest   *streamlog.Service
	delivery *delivery.Service
	playback *hls.Service
	drain    *drainState
	process  *ServerProcess
	storage  storageMonitor

	cpuCapacity     *cpu.CapacityMeter
	leases          *access.Leases
	takedowns       *takedownTable
	heldStreamsFile *heldStreamsFile
}

// runOnce assembles and runs a server. It calls markRegistered once the server is in the roster, and sends
// the result of the drain that precedes its exit to drainResults.
func (p *ServerProcess) runOnce(ctx context.Context, settings config.Server, environment Environment, markRegistered func(), drainResults chan<- error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	positionPath := filepath.Join(settings.DataDir, positionFileName)
	position, err := readState[metadata.Position](positionPath)
	if err != nil {
		return err
	}
	m, err := newMember(ctx, identity{
		role: cluster.RoleServer, congestionControl: settings.CongestionControl, capacityBps: int64(settings.CapacityMbps * bitsPerMegabit), failureDomain: settings.FailureDomain,
		dataDirectory: settings.DataDir, position: position,
	}, settings.Node, environment)
	if err != nil {
		return err
	}
	log, err := segmentlog.Open(filepath.Join(settings.DataDir, logDirectoryName), segmentlog.Options{Logger: m.Logger, Metrics: m.Metrics})
	if err != nil {
		return fmt.Errorf("data-dir: %w", err)
	}
	defer log.Close()
	s := &server{member: m, process: p, drain: newDrainState(), cpuCapacity: cpu.NewCapacityMeter()}
	handler, err := s.assembleServices(settings, log)
	if err != nil {
		return err
	}
	s.addServices(newStateFile(positionPath, s.metadata.GetPosition, s.Logger).saveChanges)
	s.addServices(func(ctx context.Context) error { return log.RescanDamagedFiles(ctx, ownership.Retention) })
	s.addServices(func(context.Context) error { markRegistered(); return nil })
	s.resumeDrain()
	defer s.recordDrain()
	return s.runServices(ctx, handler, func(ctx context.Context) error {
		err := s.waitForDrain(ctx, settings.DrainTimeout)
		if p.countRemainingServers(s.metadata.GetRoster(), s.self.ID) >= 2 { // Otherwise no pair can save an upload.
			s.finishRequests(ctx, min(time.Until(p.stopDeadline), maxFinishTime))
		}
		if ctx.Err() == nil { // Otherwise a restore of etcd may start the server again.
			drainResults <- err
		}
		return err
	})
}

func (s *server) assembleServices(settings config.Server, log *segmentlog.Log) (http.Handler, error) {
	scheduler := egress.New(egress.Options{
		CapacityBps: s.self.CapacityBps, FairShare: s.FairShare, MaxRandomDelay: s.MaxRandomDelay, CPUQueue: s.cpuQueue, Metrics: s.Metrics,
	})
	directoryAgent := agent.New(agent.Options{
		Self: s.self, Network: s.network, Metadata: s.metadata, Logger: s.Logger, Metrics: s.Metrics,
		IsSaturated:        s.cpuMonitor.IsSaturated,
		IsCongested:        s.cpuMonitor.IsCongested,
		GetSlowness:        func() cluster.Slowness { return s.ingest.GetSlowness() },
		GetNetworkDelay:    func() time.Duration { return s.hub.GetQueueDelay() },
		AcceptsConnections: func() bool { return !s.isRecovering() && !s.isCertificateUnusable() && !s.connections.IsFull() },
	})
	s.leases = access.NewLeases(policyStore{s})
	hub := replica.New(replica.Options{
		Self: s.self.ID, Network: s.network, Roster: s.metadata, Locator: directoryAgent, Window: keyedWindow{s}, Leases: s.leases,
		IsSegmentStored: keyedWindow{s}.isSegmentStored, InspectFormat: inspectFormat,
		ChargeEgress: scheduler.ChargeBytes, GetEgressBacklog: scheduler.GetBacklog,
		ResumeWaiters: scheduler.ResumeWaiters, IsSaturated: s.cpuMonitor.IsSaturated, GetSlowServers: directoryAgent.GetSlowServers,
		Logger: s.Logger, Metrics: s.Metrics,
	})
	s.hub = hub
	heldStreams, err := readHeldStreams(settings.DataDir)
	if err != nil {
		return nil, err
	}
	if err := s.keepOutageStart(settings.DataDir); err != nil {
		return nil, err
	}
	meter := usage.NewMeter(filepath.Join(settings.DataDir, usageDirectoryName), s.Logger)
	meter.SetProcess(usage.Process{BootID: s.self.BootID, GetPredecessorBootID: s.metadata.GetPredecessorBootID})
	s.addServices(meter.Run)
	uploadBudget := requestbody.NewBudget(settings.MaxSegmentBytes)
	s.ingest, err = streamlog.New(streamlog.Options{
		Self: s.self, Network: s.network, Metadata: s.metadata, Leases: s.leases, Log: log, Origin: hub, Egress: scheduler, Locator: directoryAgent,
		MaxSegmentBytes: settings.MaxSegmentBytes, MaxBitrateBps: int64(settings.MaxBitrateMbps * bitsPerMegabit),
		GetQueueDelay: s.cpuMonitor.GetQueueDelay, IsSaturated: s.cpuMonitor.IsSaturated, Suspensions: suspension.NewDetector(nil),
		GetCPUUsage:     s.cpuCapacity.GetUsage,
		HasRoomForSaves: func(ctx context.Context, saveBps int64) bool { return s.delivery.HasRoomForSaves(ctx, saveBps) },
		StoppedBootIDs:  s.recordBoot(settings.DataDir),
		HeldStreams:     heldStreams, SaveRecord: func(stream string, epoch uint64) error { return s.heldStreamsFile.saveRecord(stream, epoch) },
		Takedowns: s.metadata.GetKeyTable().ListTakedowns(), MayBeTakenDown: s.mayBeTakenDown,
		UploadBudget: uploadBudget, Uploads: s.uploads, Usage: meter, GetClientAddress: s.addresses.GetAddress, Logger: s.Logger, Metrics: s.Metrics,
	})
	if err != nil {
		return nil, err
	}
	s.heldStreamsFile = newHeldStreamsFile(settings.DataDir, s.ingest, s.Logger)
	s.addServices(s.heldStreamsFile.saveChanges)
	raids := raid.New(hub)
	guard := &access.Guard{Self: s.self.ID, Policies: policyStore{s}, Leases: s.leases, Signer: s.signer}
	s.delivery = delivery.New(delivery.Options{
		Usage: meter,
		Self:  s.self, Network: s.network, Roster: s.metadata, Hub: hub, Raids: raids, Router: directoryAgent, Signer: s.signer, Scheduler: scheduler,
		GetCopyBps:           func() int64 { return hub.GetCopyBps() + s.ingest.GetCopyBps() },
		GetRepairBps:         s.ingest.GetRepairBps,
		GetRequiredRepairBps: s.ingest.GetRequiredRepairBps,
		IsSaturated:          s.cpuMonitor.IsSaturated,
		IsCongested:          s.cpuMonitor.IsCongested,
		GetSlowServers:       directoryAgent.GetSlowServers,
		SampleCPU:            s.sampleCPU,
		IsRecovering:         func() bool { return s.isRecovering() }, // followTakedowns replaces s.isRecovering.
		Serving:              s.serving,
		MayContinueResponse:  guard.MayContinueResponse,
		MaxSlotsPerAddress:   settings.MaxSlotsPerAddress, GetClientAddress: s.addresses.GetAddress,
		Logger: s.Logger, Metrics: s.Metrics,
	})
	if err := s.keepRestartReserve(settings.DataDir); err != nil {
		return nil, err
	}

	mux := newMux(access.Options{Viewers: guard, WrapHandler: newDocumentPacer(scheduler)}, s.Metrics, s.checkDiskAndHealth)
	s.waitUntilReady = func(ctx context.Context) {
		if s.metadata.HasLostPredecessorDisk() {
			s.delivery.AssumeFullRestartReserve()
		}
		directoryAgent.WaitUntilReady(ctx)
		s.leases.WaitForFirstRenewal(ctx)
	}
	directoryAgent.RegisterRoutes(mux)
	web.RegisterRoutes(mux, s.self, s.metadata)
	s.ingest.RegisterRoutes(mux)
	clip.RegisterRoutes(mux, s.ingest)
	native.RegisterRoutes(mux, native.Options{
		Publisher: s.ingest, Keys: s.metadata, MaxSegmentBytes: settings.MaxSegmentBytes, UploadBudget: uploadBudget, Uploads: s.uploads,
	})
	s.delivery.RegisterRoutes(mux)
	s.playback = hls.New(hls.Options{
		Self: s.self, Delivery: s.delivery, Window: keyedWindow{s}, ReportFetch: s.ingest.ReportFetch, Roster: s.metadata, Signer: s.signer, Logger: s.Logger, Metrics: s.Metrics,
		CheckHeldRequest: guard.CheckHeldRequest,
	})
	s.playback.RegisterRoutes(mux)
	hlsUpload := hlsupload.New(hlsupload.Options{
		Ingest: s.ingest, Metadata: s.metadata, MaxSegmentBytes: settings.MaxSegmentBytes, UploadBudget: uploadBudget, Uploads: s.uploads, Latest: &s.process.latestHLSUpload,
		MaxBitrateBps: int64(settings.MaxBitrateMbps * bitsPerMegabit), Logger: s.Logger, Metrics: s.Metrics,
	})
	hlsUpload.RegisterRoutes(mux)
	s.waitForDetachedFiles = hlsUpload.WaitForFiles
	s.addServices(s.playback.Run, hlsUpload.Run, hub.Run, s.ingest.Run, s.delivery.Run, s.runDrain, s.cpuQueue.ScaleProcessors, s.cpuCapacity.Run,
		func(ctx context.Context) error {
			return directoryAgent.Run(ctx, raid.PlannedHub{Hub: hub, Raids: raids}, s.delivery)
		},
		func(ctx context.Context) error {
			return raids.Run(ctx, s.delivery.ListSelectors, s.playback.PrepareJoin)
		},
		func(ctx context.Context) error { s.metadata.WatchRaids(ctx, raids.SetRaids); return nil },
		func(ctx context.Context) error {
			return raids.ConfirmRaids(ctx, s.leases.IsRenewalOverdue, s.metadata.ListRaids)
		},
	)
	s.followTakedowns(settings.DataDir)
	adminTransport := s.network.NewHTTPTransport(admin.Protocol)
	s.addServices(func(ctx context.Context) error {
		forwarded := directory.NewForwardedHandler(mux)
		return s.requests.serveRequests(ctx, s.network.Listen(directory.HTTPProtocol), forwarded, httpserver.Options{Logger: s.Logger})
	})
	s.addServices(func(ctx context.Context) error { <-ctx.Done(); adminTransport.CloseIdleConnections(); return nil })
	adminHandler := admin.AddUsageRoute(admin.NewServerHandler(s.self, s, s.uploads, s.Metrics), meter)
	s.addInternalRoutes(admin.Protocol, admin.NewRevocationHandler(adminHandler, s.self, s.takedowns, adminTransport))
	s.monitorStorage(settings.DataDir, scheduler)
	s.addFlagGauge("draining", "1 while the server is draining or drained.", func() bool { return notify.IsClosed(s.drain.started) })
	s.configureTCP(settings)
	s.addFlagGauge("cpu_saturated", "1 while the server lacks CPU time, which stops the admission of new viewers.", s.cpuMonitor.IsSaturated)
	return mux, nil
}

// CountReplicas implements admin.Server.
func (s *server) CountReplicas() int { return len(s.hub.ListReplicas()) }
