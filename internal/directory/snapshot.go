package directory

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

// Snapshot is what one directory node knows about its region.
type Snapshot struct {
	Region string `json:"region"`
	// Servers lists every member of the region, ascending by ID.
	Servers []ServerSnapshot `json:"servers"`
	// TopStreams have the most viewers in the region, descending.
	TopStreams []StreamSnapshot `json:"top_streams"`
	// LookupCounts are this node's lookups since its start, by outcome: redirected, spilled,
	// forwarded, refused, offline and failed.
	LookupCounts map[string]uint64 `json:"lookup_counts"`
	// SpillRegions are the other regions with a recent summary, ascending.
	SpillRegions []string `json:"spill_regions"`
}

// ServerSnapshot is the newest report of one server.
type ServerSnapshot struct {
	ID          cluster.NodeID `json:"id"`
	CapacityBps int64          `json:"capacity_bps"`
	// Reporting is false for a server that gets no viewers because it is silent.
	Reporting    bool                 `json:"reporting"`
	Load         placement.ServerLoad `json:"load"`
	ReplicaCount int                  `json:"replica_count"`
}

// StreamSnapshot is one stream in one region.
type StreamSnapshot struct {
	Stream       string `json:"stream"`
	ViewerCount  int    `json:"viewer_count"`
	ReplicaCount int    `json:"replica_count"`
}

// GetSnapshot returns the state of the region with at most streamLimit streams. It scans every
// replica of the region, which delays reports but not lookups.
func (s *Service) GetSnapshot(streamLimit int) Snapshot {
	snapshot := Snapshot{Region: s.options.Self.Region, LookupCounts: make(map[string]uint64)}
	for outcome, counter := range s.metrics.listLookupCounters() {
		snapshot.LookupCounts[outcome] = counter.Load()
	}
	streams := make(map[string]StreamSnapshot)
	now := time.Now()
	for _, member := range s.options.Metadata.GetRoster().ListMembers(cluster.RoleServer, snapshot.Region) {
		server := ServerSnapshot{ID: member.ID, CapacityBps: member.CapacityBps}
		s.mutex.Lock()
		if current := s.sessions[member.ID]; current != nil {
			server.Reporting, server.Load, server.ReplicaCount = current.isReporting(now), current.load, len(current.replicas)
			for name, replica := range current.replicas {
				streams[name] = StreamSnapshot{name, streams[name].ViewerCount + replica.ViewerCount, streams[name].ReplicaCount + 1}
			}
		}
		s.mutex.Unlock()
		snapshot.Servers = append(snapshot.Servers, server)
	}
	snapshot.TopStreams = slices.SortedFunc(maps.Values(streams), func(a, b StreamSnapshot) int {
		return cmp.Or(cmp.Compare(b.ViewerCount, a.ViewerCount), cmp.Compare(a.Stream, b.Stream))
	})[:min(streamLimit, len(streams))]

	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, region := range slices.Sorted(maps.Keys(s.summaryTimes)) {
		if now.Sub(s.summaryTimes[region]) < placement.SummaryTimeout {
			snapshot.SpillRegions = append(snapshot.SpillRegions, region)
		}
	}
	return snapshot
}
