package agent

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
	"bitlark.example/bitlark/internal/placement/directory/wire"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// changePollInterval is how often the load is checked for a change that is worth an early report.
	changePollInterval = placement.ReportInterval / 4
	// earlyReportAdmissions is the number of unreported admissions that causes an early report.
	earlyReportAdmissions = 8
	heartbeatTimeout      = 3 * wire.HeartbeatInterval
	reconnectDelay        = 100 * time.Millisecond
)

// Hub is the part of replica.Hub that an Agent uses.
type Hub interface {
	HoldReplica(location cluster.StreamLocation, sources []cluster.NodeID, duration time.Duration)
	PrefetchPredecessors(key cluster.ReplicaKey)
	SetSources(key cluster.ReplicaKey, sources []cluster.NodeID)
	SetDraining(key cluster.ReplicaKey, draining bool)
	SetReason(key cluster.ReplicaKey, reason placement.ReplicaReason)
	ListReplicas() []placement.ReplicaReport
}

// Delivery is the part of delivery.Service that an Agent uses.
type Delivery interface {
	GetLoad() placement.ServerLoad
	ListStreamLoads() map[string]placement.StreamLoad
	SetRestartReserveBps(reserveBps int64)
}

// reporter samples the server once for all directory nodes of its region.
type reporter struct {
	*Agent
	hub             Hub
	delivery        Delivery
	newestSample    atomic.Pointer[sample]
	commandExecuted atomic.Bool // Since newestSample.
	// linkSlowness belongs to getLoad.
	linkSlowness cluster.SlownessDetector
}

// Run reports to every directory node of the server's region and executes their commands, until
// ctx ends.
func (a *Agent) Run(ctx context.Context, hub Hub, deliveryService Delivery) error {
	defer a.pool.Close()
	r := &reporter{Agent: a, hub: hub, delivery: deliveryService, linkSlowness: cluster.NewSlownessDetector(time.Now())}
	r.publishSample(r.getLoad())
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { r.sampleServer(ctx) })
	for range maxConcurrentBatches {
		loops.Go(func() { r.sendRouteBatches(ctx) })
	}
	cluster.RunPerKey(ctx, a.options.Metadata, r.listDirectories, r.maintainSession)
	return nil
}

// listDirectories clears Live, so that only a restart and not a lease change replaces a session.
func (r *reporter) listDirectories(roster *cluster.Roster) []cluster.Member {
	var directories []cluster.Member
	for _, member := range roster.ListMembers(cluster.RoleDirectory, r.options.Self.Region) {
		member.Live = false
		directories = append(directories, member)
	}
	return directories
}

// sampleServer reports the first of a series of refusals at once. A nearby viewer could otherwise use
// all its redirects between two servers that have just filled.
func (r *reporter) sampleServer(ctx context.Context) {
	sampledAt, polls := time.Now(), time.NewTimer(changePollInterval)
	defer polls.Stop()
	for routed := r.routed; ; {
		var isPoll bool
		select {
		case <-ctx.Done():
			return
		case <-polls.C:
			isPoll = true
			polls.Reset(timing.GetTimeUntilTick(changePollInterval))
		case <-routed:
		}
		load, previous := r.getLoad(), r.newestSample.Load().load
		if routed = nil; isPoll && load.RefusedCount == previous.RefusedCount {
			routed = r.routed
		}
		if r.commandExecuted.Swap(false) || time.Since(sampledAt) >= placement.ReportInterval ||
			load.AdmittedCount >= previous.AdmittedCount+earlyReportAdmissions ||
			load.RefusedCount != previous.RefusedCount || load.Draining != previous.Draining {
			sampledAt = time.Now()
			r.publishSample(load)
		}
	}
}

func (r *reporter) getLoad() placement.ServerLoad {
	load := r.delivery.GetLoad()
	load.IsCongested = r.options.IsCongested != nil && r.options.IsCongested()
	if r.options.GetSlowness != nil {
		load.Slowness = r.options.GetSlowness()
	}
	if r.options.GetNetworkDelay != nil {
		now := time.Now()
		r.linkSlowness.RecordSample(now, r.options.GetNetworkDelay())
		load.Slowness = max(load.Slowness, r.linkSlowness.GetSlowness(now))
	}
	if load.AcceptsConnections = r.options.AcceptsConnections == nil || r.options.AcceptsConnections(); !load.AcceptsConnections {
		load.NewViewerFreeBps, load.DisplacedFreeBps = 0, 0
	}
	return load
}

func (r *reporter) publishSample(load placement.ServerLoad) {
	replicas, streamLoads := r.hub.ListReplicas(), r.delivery.ListStreamLoads()
	for index := range replicas {
		replica := &replicas[index]
		streamLoad := streamLoads[replica.Stream]
		replica.ViewerCount, replica.WaitingCount, replica.AdmittedCount = streamLoad.ViewerCount, streamLoad.WaitingCount, streamLoad.AdmittedCount
	}
	previous := r.newestSample.Load()
	if r.newestSample.Store(newSample(r.options.Self.ID, load, replicas, previous)); previous != nil {
		close(previous.replaced)
	}
}

func (r *reporter) maintainSession(ctx context.Context, directory cluster.Member) {
	for ok := true; ok; ok = timing.SleepFor(ctx, reconnectDelay) {
		err := r.runSession(ctx, directory)
		r.options.Logger.Debug("report session ended", "directory", directory.ID, "error", err)
	}
}

func (r *reporter) runSession(ctx context.Context, directory cluster.Member) error {
	client, err := r.pool.GetClient(directory)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	session, err := client.ExchangeReports(ctx)
	if err != nil {
		return fmt.Errorf("open session: %w", err)
	}
	heartbeats := make(chan struct{}, 1)
	var sender sync.WaitGroup
	sender.Go(func() { r.sendReports(ctx, session, heartbeats) })
	for {
		command, err := session.Recv()
		if err != nil {
			cancel()
			sender.Wait()
			return fmt.Errorf("receive command: %w", err)
		}
		if command.Location != nil {
			r.executeCommand(command)
			continue
		}
		if command.FormerViewerBps != nil {
			r.delivery.SetRestartReserveBps(*command.FormerViewerBps)
			continue
		}
		r.heartbeats.recordHeartbeat(command)
		r.standbyShares.Store(r.standbyShares.Load().SelectNewer(wire.DecodeShares(command.StandbyShares)))
		r.holds.MergeHolds(time.Now(), command.AdmissionHolds.GetRemainingNanoseconds())
		notify.SendSignal(heartbeats)
	}
}

// sendReports reports while heartbeats arrive. It needs no queue: a slow directory node gets the
// changes of several samples at once.
func (r *reporter) sendReports(ctx context.Context, session directorypb.Directory_ExchangeReportsClient, heartbeats <-chan struct{}) {
	var sent *sample
	var replaced <-chan struct{} // Nil while reports are suspended.
	var heardAt time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-heartbeats:
			heardAt = time.Now()
		case <-replaced:
		}
		replaced = nil
		if time.Since(heardAt) > heartbeatTimeout {
			continue
		}
		if newest := r.newestSample.Load(); newest != sent {
			report := newest.getReport(sent)
			if report.Complete {
				report.BootId = uint64(r.options.Self.BootID)
			}
			if session.Send(report) != nil {
				return // Recv reports the same failure.
			}
			sent = newest
		}
		replaced = sent.replaced
	}
}

func (r *reporter) executeCommand(command *directorypb.Command) {
	location, sources := wire.DecodeLocation(command.Location), wire.ConvertIDs[cluster.NodeID](command.Sources)
	key := location.GetReplicaKey()
	switch placement.CommandKind(command.Kind) {
	case placement.CommandHold:
		r.hub.HoldReplica(location, sources, time.Duration(command.HoldNanoseconds))
		r.hub.SetDraining(key, false)
		r.hub.SetReason(key, placement.ReplicaReason(command.Reason))
		if command.NeedsPredecessors {
			r.hub.PrefetchPredecessors(key)
		}
	case placement.CommandDrain:
		r.hub.SetDraining(key, true)
	case placement.CommandSetSources:
		r.hub.SetSources(key, sources)
	}
	r.commandExecuted.Store(true)
}
