package directory

import (
	"context"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
	"bitlark.example/bitlark/internal/timing"
)

// routeViewer asks the policy, within the priority of displaced viewers: it refuses a new viewer of a
// region under an admission hold, and sets a hold for a displaced viewer that finds no capacity. A
// refusal must wait for refusalDelay, so that no node admits a new viewer of that region after it.
func (s *Service) routeViewer(now time.Time, request placement.RouteRequest) (decision placement.Decision, refusalDelay time.Duration) {
	if request.Kind == placement.ViewerNew && s.knownHolds.IsHeld(now, request.Region) {
		return placement.Decision{RetryAfter: placement.DrawRetryAfter(s.random, request.Kind)}, 0
	}
	routed := request
	if request.IsLastAttempt {
		routed.Region = s.options.Self.Region // A summary may not show yet that the viewer's region has failed.
	}
	decision = s.options.Policy.RouteViewer(now, s.random, routed)
	for index, command := range decision.Commands { // The redirect then overlaps the copy of all segments of a join.
		decision.Commands[index].NeedsPredecessors = request.IsPlayer && command.Server == decision.Target
	}
	if decision.Target != request.EntryServer { // An entry server gets its commands with the answer.
		s.sendCommands(decision.Commands)
		decision.Commands = nil
	}
	if decision.LacksCapacity {
		if !decision.HasRoomInRegion {
			refusalDelay = s.holdRegion(now, request.Region)
		}
		// The capacity that a spilled viewer has lost returns in the region of its server.
		if lost, found := s.options.Metadata.GetRoster().GetMember(request.ExcludedServer); found {
			s.holdRegion(now, lost.Region)
		}
	}
	return decision, refusalDelay
}

// holdRegion returns the time until other nodes have the admission hold.
func (s *Service) holdRegion(now time.Time, region string) time.Duration {
	s.knownHolds.HoldRegion(now, region, placement.DisplacedPriorityDuration)
	return s.ownHolds.HoldRegion(now, region, placement.DisplacedPriorityDuration)
}

// WatchMarks relays a hold once, so that it passes a cut between two nodes and cannot circulate.
func (r *rpcServer) WatchMarks(_ *directorypb.WatchRequest, stream directorypb.Directory_WatchMarksServer) error {
	for stream.Context().Err() == nil {
		now := time.Now()
		holds := &directorypb.AdmissionHolds{RemainingNanoseconds: r.ownHolds.ListHolds(now), RelayedNanoseconds: r.heardHolds.ListHolds(now)}
		if err := stream.Send(holds); err != nil {
			return err
		}
		r.waitForHoldUpdate(stream.Context(), now, holds)
	}
	return nil
}

// waitForHoldUpdate returns when the subscriber that got sent at sentAt needs another message, or ctx ends.
func (s *Service) waitForHoldUpdate(ctx context.Context, sentAt time.Time, sent *directorypb.AdmissionHolds) {
	for ctx.Err() == nil {
		now := time.Now()
		ownDelay, ownChanged := s.ownHolds.ComputeUpdateDelay(now, sentAt, sent.RemainingNanoseconds)
		heardDelay, heardChanged := s.heardHolds.ComputeUpdateDelay(now, sentAt, sent.RelayedNanoseconds)
		select {
		case <-time.After(min(ownDelay, heardDelay)):
			return
		case <-ownChanged:
		case <-heardChanged:
		case <-ctx.Done():
		}
	}
}

// listHoldSources returns the other directory nodes of this region and of those to which it can spill.
func (s *Service) listHoldSources(roster *cluster.Roster) []cluster.NodeID {
	var sources []cluster.NodeID
	for _, region := range append(s.listSummaryRegions(roster), s.options.Self.Region) {
		for _, member := range roster.ListMembers(cluster.RoleDirectory, region) {
			if member.ID != s.options.Self.ID {
				sources = append(sources, member.ID)
			}
		}
	}
	return sources
}

// hasAllHolds reports whether every live source has sent its holds or has failed. It requires s.mutex.
func (s *Service) hasAllHolds(roster *cluster.Roster) bool {
	for _, id := range s.listHoldSources(roster) {
		if member, _ := roster.GetMember(id); member.Live && !s.askedHoldSources[id] {
			return false
		}
	}
	return true
}

func (s *Service) followHolds(ctx context.Context, source cluster.NodeID) {
	for ok := true; ok; ok = timing.SleepFor(ctx, resubscribeDelay) {
		err := s.receiveHolds(ctx, source)
		s.recordHoldSource(source)
		s.options.Logger.Debug("hold subscription ended", "directory", source, "error", err)
	}
}

func (s *Service) receiveHolds(ctx context.Context, source cluster.NodeID) error {
	member, _ := s.options.Metadata.GetRoster().GetMember(source)
	client, err := s.pool.GetClient(member)
	if err != nil {
		return err
	}
	stream, err := client.WatchMarks(ctx, &directorypb.WatchRequest{})
	if err != nil {
		return err
	}
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		s.knownHolds.MergeHolds(time.Now(), message.RemainingNanoseconds)
		s.knownHolds.MergeHolds(time.Now(), message.RelayedNanoseconds)
		s.heardHolds.MergeHolds(time.Now(), message.RemainingNanoseconds)
		s.recordHoldSource(source)
	}
}

func (s *Service) recordHoldSource(source cluster.NodeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.askedHoldSources[source] = true
}
