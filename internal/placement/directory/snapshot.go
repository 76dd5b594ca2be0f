package directory

import (
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
)

// GetLookupCounts returns this node's lookups since its start, by outcome: redirected, spilled,
// forwarded, refused, offline and failed.
func (s *Service) GetLookupCounts() map[string]uint64 {
	counts := make(map[string]uint64)
	for outcome, counter := range s.metrics.listLookupCounters() {
		counts[outcome] = counter.Load()
	}
	return counts
}

// ListTopStreams returns up to limit streams with the most viewers in the region, descending. It
// scans every replica of the region, which delays reports but not lookups.
func (s *Service) ListTopStreams(limit int) []api.StreamAudience {
	audiences := make(api.AudienceTotals)
	for _, member := range s.options.Metadata.GetRoster().ListMembers(cluster.RoleServer, s.options.Self.Region) {
		s.mutex.Lock()
		if current := s.sessions[member.ID]; current != nil {
			for stream, replica := range current.replicas {
				audiences.AddAudience(api.StreamAudience{Stream: stream, ViewerCount: replica.ViewerCount, ReplicaCount: 1})
			}
		}
		s.mutex.Unlock()
	}
	return audiences.ListLargest(limit)
}
