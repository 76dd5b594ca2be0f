package node

import (
	"cmp"
	"context"
	"sync/atomic"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/admin"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/placement/directory"
	"bitlark.example/bitlark/internal/playback/hls"
	"bitlark.example/bitlark/internal/playback/web"
	"bitlark.example/bitlark/internal/streamlog"
)

// DirectoryProcess is what a directory node keeps when a restore of etcd makes it start again. The zero value is a new process.
type DirectoryProcess struct {
	latestService atomic.Pointer[directory.Service]
}

// RunDirectory runs a directory node until ctx ends.
func RunDirectory(ctx context.Context, settings config.Directory, environment Environment) error {
	return new(DirectoryProcess).RunDirectory(ctx, settings, environment)
}

// RunDirectory is the function RunDirectory. It forwards the files of ffmpeg that an earlier call still holds.
func (p *DirectoryProcess) RunDirectory(ctx context.Context, settings config.Directory, environment Environment) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m, err := newMember(ctx, identity{role: cluster.RoleDirectory, links: settings.RegionLinks}, settings.Node, environment)
	if err != nil {
		return err
	}
	files, err := m.Files.loadDirectoryFiles(settings)
	if err != nil {
		return err
	}
	adminTransport := m.network.NewHTTPTransport(admin.Protocol)
	defer adminTransport.CloseIdleConnections()
	revoker := admin.Revoker{Client: m.metadata, Transport: adminTransport}
	var service *directory.Service
	fetchReporter := streamlog.NewFetchReporter(m.network, func(_ context.Context, stream string) []string {
		if location := service.GetLocation(stream); location.Owner != "" {
			return []string{string(location.Owner), string(location.Backup)}
		}
		return nil
	})
	m.addServices(fetchReporter.Run)
	service = directory.New(directory.Options{
		Self: m.self, Network: m.network, Metadata: revoker, Policy: m.Policy(m.self), Signer: m.signer,
		ReportFetch: fetchReporter.ReportFetch, ResolveRegion: files.addresses.GetRegion, Uploads: m.uploads, Latest: &p.latestService,
		GetClientAddress: m.addresses.GetAddress, MaxSegmentBytes: settings.MaxSegmentBytes, Logger: m.Logger, Metrics: m.Metrics,
	})
	leases := access.NewLeases(nil)
	m.addServices(func(ctx context.Context) error { leases.RenewFromEtcd(ctx, m.metadata.ConfirmAccessPolicy); return nil })
	guard := &access.Guard{Self: m.self.ID, Policies: policySource{m}, HasCurrentPolicies: leases.HasEtcdLease, Signer: m.signer}
	mux := newMux(access.Options{Viewers: guard, AdminToken: files.adminToken, ReadToken: files.readToken}, m.Metrics, func() error { return cmp.Or(m.checkPublicCertificate(), service.CheckReachability()) })
	hls.RegisterSteering(mux, m.metadata, m.signer, service.DescribeAudience)
	service.RegisterRoutes(mux)
	web.RegisterRoutes(mux, m.self, m.metadata)
	web.RegisterDashboard(mux)

	adminService := admin.New(admin.Options{
		Self: m.self, Transport: adminTransport, Metadata: revoker, Directory: service, Node: m, HasConfirmedPrivacy: m.privacy.IsConfirmedBy,
		Policies: guard.Policies, Uploads: m.uploads, IngressURLs: settings.IngressURLs, Logger: m.Logger,
	})
	adminService.RegisterRoutes(mux)
	m.addInternalRoutes(admin.Protocol, adminService.NewInternalHandler())
	m.addEventServices(mux, settings.WebhookURLs, files.webhookSigner)
	m.addServices(service.Run, adminService.RunRanking, m.metadata.RunGarbageCollection)
	m.monitorEtcdAlarm()
	m.waitUntilReady = func(ctx context.Context) {
		service.WaitUntilReady(ctx)
		leases.WaitForFirstRenewal(ctx)
	}
	return m.runServices(ctx, admin.ConfirmCallers(mux), func(ctx context.Context) error {
		m.finishRequests(ctx, maxFinishTime)
		return nil
	})
}
