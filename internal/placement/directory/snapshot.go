package directory

import (
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/placement"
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
	s.visitReplicas(func(replica placement.ReplicaReport) {
		audiences.AddAudience(api.StreamAudience{Stream: replica.Stream, ViewerCount: replica.ViewerCount, ReplicaCount: 1})
	})
	return audiences.ListLargest(limit)
}
