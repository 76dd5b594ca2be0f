package directory

import (
	"context"
	"slices"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

// CheckLive returns nil if stream is live, an *api.Problem if it is not, and another error if the node cannot tell.
func (s *Service) CheckLive(ctx context.Context, stream string) error {
	return s.checkRoutable(ctx, stream, false, 0)
}

// GetLocation returns the zero value for a stream that is neither live nor in the window.
func (s *Service) GetLocation(stream string) cluster.StreamLocation {
	if location := s.findLocation(stream); location != nil {
		return *location
	}
	return cluster.StreamLocation{}
}

// ListLiveStreams returns the names of the live streams of all regions, in no order.
func (s *Service) ListLiveStreams() (names []string) {
	for name := range s.locations.Range {
		if s.GetLocation(name.(string)).Live {
			names = append(names, name.(string))
		}
	}
	return names
}

// CountViewers returns the viewers in this node's region of all streams, or of those in names. It
// omits streams without any.
func (s *Service) CountViewers(includesAll bool, names []string) map[string]int {
	counts := make(map[string]int)
	s.visitReplicas(func(_ cluster.NodeID, replica placement.ReplicaReport) {
		if replica.ViewerCount > 0 && (includesAll || slices.Contains(names, replica.Stream)) {
			counts[replica.Stream] += replica.ViewerCount
		}
	})
	return counts
}

// visitReplicas calls visit for each reported replica of the region, with the name of its stream and only the viewers that
// have received video. It holds s.mutex for one server at a time.
func (s *Service) visitReplicas(visit func(server cluster.NodeID, replica placement.ReplicaReport)) {
	for _, member := range s.options.Metadata.GetRoster().ListMembers(cluster.RoleServer, s.options.Self.Region) {
		s.mutex.Lock()
		if current := s.sessions[member.ID]; current != nil {
			for _, replica := range current.replicas {
				replica.Stream, _ = cluster.SplitReplicaKey(cluster.ReplicaKey(replica.Stream))
				replica.ViewerCount -= replica.WaitingCount
				visit(member.ID, replica)
			}
		}
		s.mutex.Unlock()
	}
}
