package directory

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
	"bitlark.example/bitlark/internal/placement/directory/wire"
	"bitlark.example/bitlark/internal/timing"
)

// commandQueueSize bounds the commands that wait for one server. Further ones are dropped:
// a viewer that arrives starts its replica, and the planner repeats the other commands.
const commandQueueSize = 1024

// session is the report stream of one server. Service.mutex guards its state.
type session struct {
	commands   chan *directorypb.Command
	bootID     cluster.BootID
	reportedAt time.Time
	// silentRoundCount is the number of planning rounds since reportedAt.
	silentRoundCount int
	load             placement.ServerLoad
	replicas         map[string]placement.ReplicaReport
}

func (s *session) isReporting(now time.Time) bool {
	return now.Sub(s.reportedAt) < placement.ReportTimeout
}

// announceFormerViewers tells a server that has restarted since previous, which may be nil, what its
// viewers need. Its own record of that is lost with its disk. Without previous, it had none unless this node's uptime is too short to tell.
// A session of the same process says nothing about its predecessor.
func (s *session) announceFormerViewers(previous *session, uptime time.Duration) {
	var formerBps int64
	switch {
	case previous == nil && uptime < token.Lifetime, previous != nil && previous.bootID == s.bootID:
		return
	case previous != nil:
		formerBps = previous.load.ViewerBps
	}
	select {
	case s.commands <- &directorypb.Command{FormerViewerBps: &formerBps}:
	default:
	}
}

func (r *rpcServer) ExchangeReports(stream directorypb.Directory_ExchangeReportsServer) error {
	current := &session{
		commands: make(chan *directorypb.Command, commandQueueSize),
		replicas: make(map[string]placement.ReplicaReport),
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	sender.Go(func() { r.sendSessionCommands(ctx, stream, current) })
	var server cluster.NodeID
	defer func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.sessions[server] == current {
			r.removeSession(time.Now(), server)
		}
	}()
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		if server == "" { // No other goroutine reads bootID before the first applyReport.
			server, current.bootID = cluster.NodeID(message.Server), cluster.BootID(message.BootId)
		}
		if !r.applyReport(current, wire.DecodeReport(message)) {
			return status.Errorf(codes.Aborted, "report session of server %q has expired or was replaced", server)
		}
	}
}

// sendSessionCommands sends commands and heartbeats until ctx ends or a Send fails, which Recv reports too.
// A new admission hold causes an early heartbeat.
func (s *Service) sendSessionCommands(ctx context.Context, stream directorypb.Directory_ExchangeReportsServer, current *session) {
	for ctx.Err() == nil {
		sentAt := time.Now()
		holds, heartbeatAt := s.knownHolds.ListHolds(sentAt), sentAt.Add(timing.GetTimeUntilTick(wire.HeartbeatInterval))
		err := stream.Send(&directorypb.Command{
			Isolated: s.options.Policy.IsIsolated(sentAt), AdmissionHolds: &directorypb.AdmissionHolds{RemainingNanoseconds: holds},
			StandbyShares: wire.EncodeShares(s.options.Policy.GetStandbyShares()),
			SlowServers:   wire.ConvertIDs[string](s.options.Policy.GetSlowServers().ListIDs()),
			LacksReports:  s.lacksReports(current), LacksSummaries: s.lacksSummaries(),
		})
		for isDue := false; err == nil && !isDue; {
			delay, holdsChanged := s.knownHolds.ComputeUpdateDelay(time.Now(), sentAt, holds)
			select {
			case <-ctx.Done():
				return
			case command := <-current.commands:
				err = stream.Send(command)
			case <-holdsChanged:
			case <-time.After(min(delay, time.Until(heartbeatAt))):
				isDue = true
			}
		}
		if err != nil {
			return
		}
	}
}

// applyReport returns false if report lists changes to a state that this node has discarded.
func (s *Service) applyReport(current *session, report *placement.ServerReport) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.refreshRoster(now)
	if report.Complete {
		current.announceFormerViewers(cmp.Or(s.sessions[report.Server], s.formerSessions[report.Server]), now.Sub(s.startedAt))
		s.sessions[report.Server] = current
	} else if s.sessions[report.Server] != current {
		return false
	}
	current.reportedAt, current.silentRoundCount, current.load = now, 0, report.Load
	for _, stream := range report.RemovedStreams {
		delete(current.replicas, stream)
	}
	for _, replica := range report.Replicas {
		current.replicas[replica.Stream] = replica
	}
	s.options.Policy.ApplyReport(now, report)
	s.metrics.reportCount.Inc()
	return true
}

// recordCongestion keeps tokens valid while most servers have queues, in which viewers cannot renew them. A viewer
// of one congested server has standbys. It requires s.mutex.
func (s *Service) recordCongestion(now time.Time) {
	congestedCount := 0
	for _, current := range s.sessions {
		if current.load.IsCongested {
			congestedCount++
		}
	}
	if 2*congestedCount > len(s.sessions) {
		s.options.Signer.RecordOutage(now)
	}
}

// expireSessions counts planning rounds, so that a pause of this node expires no session. It requires s.mutex.
func (s *Service) expireSessions(now time.Time) {
	maps.DeleteFunc(s.formerSessions, func(_ cluster.NodeID, former *session) bool { return now.Sub(former.reportedAt) > token.Lifetime })
	for server, current := range s.sessions {
		if current.silentRoundCount++; current.silentRoundCount > int(placement.SessionTimeout/placement.PlanInterval) {
			s.options.Logger.Warn("server stopped reporting", "server", server, "timeout", placement.SessionTimeout)
			s.removeSession(now, server)
		}
	}
}

// removeSession requires s.mutex.
func (s *Service) removeSession(now time.Time, server cluster.NodeID) {
	removed := s.sessions[server]
	s.formerSessions[server] = &session{bootID: removed.bootID, reportedAt: removed.reportedAt, load: removed.load}
	delete(s.sessions, server)
	s.options.Policy.RemoveServer(now, server)
}

// DescribeAudience returns the viewers of stream on server, as far as this node knows them.
func (s *Service) DescribeAudience(key cluster.ReplicaKey, server cluster.NodeID) placement.StandbyAudience {
	stream := string(key)
	audience := placement.StandbyAudience{Location: s.GetLocation(stream), Server: server, Shares: s.options.Policy.GetStandbyShares()}
	audience.Location.Stream, audience.SlowServers = stream, s.options.Policy.GetSlowServers()
	member, _ := s.options.Metadata.GetRoster().GetMember(server)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.sessions[server]; current != nil && current.replicas[stream].ViewerCount > 0 {
		audience.GroupCount = placement.CountStandbyGroups(current.replicas[stream].ViewerCount, audience.Location.BitrateBps, member.CapacityBps)
	}
	return audience
}

// countReportingServers requires s.mutex.
func (s *Service) countReportingServers(now time.Time) int {
	serverCount := 0
	for _, current := range s.sessions {
		if current.isReporting(now) {
			serverCount++
		}
	}
	return serverCount
}

func (s *Service) sendCommands(commands []placement.Command) {
	for _, command := range commands {
		location := s.findLocation(command.Stream)
		s.mutex.Lock()
		target := s.sessions[command.Server]
		s.mutex.Unlock()
		if location == nil || target == nil {
			continue
		}
		select {
		case target.commands <- wire.EncodeCommand(command, *location):
			s.metrics.commandCounts[command.Kind].Inc()
		default:
			s.metrics.droppedCommandCount.Inc()
		}
	}
}
