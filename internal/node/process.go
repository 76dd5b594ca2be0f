package node

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/ingest/hlsupload"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// ServerProcess is what a server keeps when a restore of etcd makes it start again. The zero value is a new process.
type ServerProcess struct {
	startedAt  time.Time
	isDraining bool
	// stopDeadline ends the drain that Environment.StopRequested has started. It is zero until then.
	stopDeadline time.Time
	// serversInService has the last time at which each other server was in the roster and not draining.
	serversInService map[cluster.NodeID]time.Time
	latestHLSUpload  atomic.Pointer[hlsupload.Service]
	// areTakedownsRecovered is true once the process has found etcd unfenced, or has had a lease from a fenced one.
	areTakedownsRecovered atomic.Bool
}

// RunServer runs a server until ctx ends or the drain that environment.StopRequested starts is over.
func RunServer(ctx context.Context, settings config.Server, environment Environment) error {
	return new(ServerProcess).RunServer(ctx, settings, environment)
}

// RunServer is the function RunServer. It continues the drain of an earlier call.
func (p *ServerProcess) RunServer(ctx context.Context, settings config.Server, environment Environment) error {
	if p.startedAt.IsZero() {
		p.startedAt, p.serversInService = time.Now(), make(map[cluster.NodeID]time.Time)
		return p.runWithStopTimeout(ctx, settings, environment, func() {})
	}
	// A node that is asked to stop before its registration just exits. This one has a window to hand over,
	// so it sees the request only after that.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stopRequested, forwarded, registered := environment.StopRequested, make(chan struct{}), make(chan struct{})
	environment.StopRequested = forwarded
	deadline, timedOut := p.stopDeadline, make(chan struct{})
	go func() {
		select {
		case <-ctx.Done():
			return
		case <-stopRequested:
		}
		select {
		case <-ctx.Done():
		case <-registered:
			close(forwarded)
		case <-time.After(time.Until(cmp.Or(deadline, time.Now().Add(settings.DrainTimeout)))):
			close(timedOut)
			cancel()
		}
	}()
	err := p.runWithStopTimeout(ctx, settings, environment, func() { close(registered) })
	if notify.IsClosed(timedOut) {
		return fmt.Errorf("drain-timeout of %v has passed before the server could register in the restored etcd; the window stays in data-dir", settings.DrainTimeout)
	}
	return err
}

// countRemainingServers includes crashed servers, which may return in time. So it does for those that have
// just left the roster: after a loss or a restore of etcd's data, every node must register again.
func (p *ServerProcess) countRemainingServers(roster *cluster.Roster, self cluster.NodeID) int {
	now := time.Now()
	for _, other := range roster.ListMembers(cluster.RoleServer, cluster.AllRegions) {
		if p.serversInService[other.ID] = now; other.Draining || other.HasDiskFault || other.ID == self {
			delete(p.serversInService, other.ID)
		}
	}
	maps.DeleteFunc(p.serversInService, func(_ cluster.NodeID, seenAt time.Time) bool { return now.Sub(seenAt) > ownership.Retention })
	return len(p.serversInService)
}

// GetStartTime implements admin.Server.
func (s *server) GetStartTime() time.Time { return s.process.startedAt }
