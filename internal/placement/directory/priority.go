package directory

import (
	"context"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
	"bitlark.example/bitlark/internal/timing"
)

// routeViewer asks the policy, within the rank of displaced viewers: it refuses a new viewer of a
// marked region, and marks the region of a displaced viewer that finds no capacity. A refusal must
// wait for refusalDelay, so that no node admits a new viewer of that region after it.
func (s *Service) routeViewer(now time.Time, request placement.RouteRequest) (decision placement.Decision, refusalDelay time.Duration) {
	if request.Kind == placement.ViewerNew && s.knownMarks.IsMarked(now, request.Region) {
		return placement.Decision{RetryAfter: placement.DrawRetryAfter(s.random, request.Kind)}, 0
	}
	routed := request
	if request.IsLastAttempt {
		routed.Region = s.options.Self.Region // A summary may not show yet that the viewer's region has failed.
	}
	decision = s.options.Policy.RouteViewer(now, s.random, routed)
	s.sendCommands(decision.Commands)
	if decision.LacksCapacity {
		s.knownMarks.MarkRegion(now, request.Region, placement.DisplacedPriorityDuration)
		refusalDelay = s.ownMarks.MarkRegion(now, request.Region, placement.DisplacedPriorityDuration)
	}
	return decision, refusalDelay
}

// WatchMarks sends only this node's own marks, so that no mark can circulate.
func (r *rpcServer) WatchMarks(_ *directorypb.WatchRequest, stream directorypb.Directory_WatchMarksServer) error {
	for {
		marks, changed := r.ownMarks.ListMarks(time.Now())
		if err := stream.Send(&directorypb.RegionMarks{RemainingNanoseconds: marks}); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-stream.Context().Done():
			return nil
		}
	}
}

// listMarkSources returns the other directory nodes of this region and of those to which it can spill.
func (s *Service) listMarkSources(roster *cluster.Roster) []cluster.NodeID {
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

// hasAllMarks reports whether every live source has sent its marks or has failed. It requires s.mutex.
func (s *Service) hasAllMarks(roster *cluster.Roster) bool {
	for _, id := range s.listMarkSources(roster) {
		if member, _ := roster.GetMember(id); member.Live && !s.askedMarkSources[id] {
			return false
		}
	}
	return true
}

func (s *Service) followMarks(ctx context.Context, source cluster.NodeID) {
	for ok := true; ok; ok = timing.SleepFor(ctx, resubscribeDelay) {
		err := s.receiveMarks(ctx, source)
		s.recordMarkSource(source)
		s.options.Logger.Debug("mark subscription ended", "directory", source, "error", err)
	}
}

func (s *Service) receiveMarks(ctx context.Context, source cluster.NodeID) error {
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
		s.knownMarks.MergeMarks(time.Now(), message.RemainingNanoseconds)
		s.recordMarkSource(source)
	}
}

func (s *Service) recordMarkSource(source cluster.NodeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.askedMarkSources[source] = true
}
