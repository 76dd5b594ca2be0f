package directory

import (
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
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

// ListTopStreams returns up to limit streams of the region, in the order of ListLargest. It
// scans every replica of the region, which delays reports but not lookups.
func (s *Service) ListTopStreams(limit int) []api.StreamAudience {
	audiences := make(api.AudienceTotals)
	latestServers := make(map[string]cluster.NodeID) // By stream. A server counts once for all its renditions.
	s.visitReplicas(func(server cluster.NodeID, replica placement.ReplicaReport) {
		audience := api.StreamAudience{Stream: replica.Stream, ViewerCount: replica.ViewerCount}
		if latestServers[replica.Stream] != server {
			latestServers[replica.Stream], audience.ReplicaCount = server, 1
		}
		audiences.AddAudience(audience)
	})
	for stream := range audiences {
		audiences.AddAudience(api.StreamAudience{Stream: stream, Live: s.GetLocation(stream).Live})
	}
	return audiences.ListLargest(limit)
}
