package placement

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	// entryRegionCount is the number of regions in an entry list.
	entryRegionCount = 2
	// minWeightShare of its capacity is added to each server's weight, so that the servers of a full
	// region share the handshakes of the joins that they redirect.
	minWeightShare = 0.01
	bitsPerMegabit = 1e6
)

// EntryServer is a server at which viewers may join, and its relative share of its region's joins.
type EntryServer struct {
	ID     cluster.NodeID
	Weight int64
}

// NewEntryServer weights a server by its free capacity for new viewers, in Mbit/s. A raid then fills
// all servers of a region at the same time, so none redirects while the region has room.
func NewEntryServer(id cluster.NodeID, freeBps, capacityBps int64) EntryServer {
	return EntryServer{ID: id, Weight: max((freeBps+int64(minWeightShare*float64(capacityBps)))/bitsPerMegabit, 1)}
}

// BuildEntryList returns the entry servers of the nearest two regions that have any, beginning with
// region. The caller serializes it with the other calls of policy.
func BuildEntryList(now time.Time, policy Policy, roster *cluster.Roster, region string) []EntryServer {
	listHealthy := func(region string) []EntryServer { return policy.ListEntryServers(now, region) }
	// A list is used for 30 s, and late reports or summaries do not show that a region has failed. Only its leases do.
	mayBeLate := len(listHealthy(region)) == 0 && !policy.IsIsolated(now) && len(listLeasedEntryServers(roster, region)) > 0
	if entries := collectEntryServers(roster, region, listHealthy); len(entries) > 0 && !mayBeLate {
		return entries
	}
	return BuildEntryListFromRoster(roster, region)
}

// BuildEntryListFromRoster is BuildEntryList for a node that has no report of a healthy server. It
// takes the servers that have a lease and accept clients.
func BuildEntryListFromRoster(roster *cluster.Roster, region string) []EntryServer {
	return collectEntryServers(roster, region, func(region string) []EntryServer { return listLeasedEntryServers(roster, region) })
}

func listLeasedEntryServers(roster *cluster.Roster, region string) (entries []EntryServer) {
	for _, member := range roster.ListMembers(cluster.RoleServer, region) {
		if member.Live && member.AcceptsClients() {
			entries = append(entries, NewEntryServer(member.ID, 0, member.CapacityBps))
		}
	}
	return entries
}

func collectEntryServers(roster *cluster.Roster, region string, listServers func(region string) []EntryServer) []EntryServer {
	var entries []EntryServer
	regionCount := 0
	for _, name := range append([]string{region}, roster.ListNearestRegions(region)...) {
		if servers := listServers(name); len(servers) > 0 {
			entries = append(entries, servers...)
			if regionCount++; regionCount == entryRegionCount {
				break
			}
		}
	}
	return entries
}

func (p *regionPolicy) ListEntryServers(wallTime time.Time, region string) []EntryServer {
	now := p.convertTime(wallTime)
	isHealthy := func(server *serverState) bool {
		return server.isUsable(now, p.areReportsLate(now)) && !server.degraded.Load() && !server.isSlow.Load()
	}
	if region == p.self.Region && !p.isIsolated(now) {
		servers := p.topology.Load().servers
		if entries := selectEntryServers(servers, isHealthy); len(entries) > 0 {
			return entries
		}
		// A list is used for 30 s, so it would send joins to a distant region long after a CPU shortage.
		return selectEntryServers(servers, (*serverState).isConnected)
	}
	if offer := p.ensureRegion(region).getOffer(now); offer != nil {
		return selectEntryServers(offer.entryServers, isHealthy)
	}
	return nil
}

// acceptsConnections reports whether a viewer that connects to the server gets an answer, which may be a redirect.
func (s *serverState) acceptsConnections() bool {
	return s.load.AcceptsConnections || s.displacedFreeBps.Load() > 0
}

func selectEntryServers(servers []*serverState, isEligible func(*serverState) bool) (entries []EntryServer) {
	for _, server := range servers {
		if isEligible(server) && server.acceptsConnections() {
			entries = append(entries, NewEntryServer(server.id, server.newViewerFreeBps.Load(), server.capacityBps.Load()))
		}
	}
	return entries
}
