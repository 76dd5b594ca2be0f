package placement

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement/backbone"
)

// regionPolicy is the product's Policy.
type regionPolicy struct {
	self     cluster.Member
	settings Settings

	// Lookups read these without a lock.
	startTime atomic.Pointer[time.Time]
	topology  atomic.Pointer[topology]
	streams   sync.Map // Stream name to *streamState.
	// meanFreeShare is the region's free capacity for new viewers in parts per shareScale.
	meanFreeShare          atomic.Int64
	availableServerCount   atomic.Int32
	prefetchCredits        atomic.Int32
	refusesNewViewersUntil atomic.Int64 // An instant. See DisplacedPriorityDuration.
	offersExpireAt         atomic.Int64 // An instant: the expiry of the newest summary, or 0.
	reportsLateAt          atomic.Int64 // An instant. See measureLateness.
	standbyShares          atomic.Pointer[StandbyShares]
	slowServers            atomic.Pointer[cluster.SlowServers]
	// degraded is true while most replicas of the region cannot prove their freshness.
	degraded      atomic.Bool
	recentViewers [recentViewerCount]atomic.Uint64 // The IDs of recently displaced viewers.

	activeMutex   sync.Mutex
	activeStreams []*streamState // The streams that the next PlanReplicas examines.

	// Only the serialized methods use these.
	servers           map[cluster.NodeID]*serverState
	regions           map[string]*regionState
	imports           importTable
	plannedAt         instant
	degradedTickCount int
	withheldBps       int64 // See withholdCapacity.
	// hasRecovered is true once every replica of the region has been current while it had viewers.
	hasRecovered bool
	// summariesResumedAt is the arrival of the first summary after all offers had expired.
	summariesResumedAt instant
}

// topology is what a policy derives from one roster. It is immutable.
type topology struct {
	roster      *cluster.Roster
	servers     []*serverState // This region's, ascending by ID.
	serversByID map[cluster.NodeID]*serverState
	directories []cluster.NodeID // This region's live directory nodes, including this node.
	// regionsByDistance lists all regions for each region, beginning with that region.
	regionsByDistance map[string][]*regionState
}

// serverState is one server of this region.
type serverState struct {
	budget
	backlog backlog
	id      cluster.NodeID
	hash    uint64
	// degraded is true while most of the server's replicas cannot prove their freshness.
	degraded    atomic.Bool
	moveCredits atomic.Int64 // In parts per shareScale.

	// Only the serialized methods use these.
	replicas           map[string]*replicaState // The reported replicas by stream.
	staleCount         int                      // The replicas of live streams that are not current.
	reportedAt         instant
	reportJitter       time.Duration // The decaying maximum of the intervals between reports.
	load               ServerLoad    // As reported at reportedAt.
	displacedOnlyUntil instant
	draining           bool // According to the roster.
	wasAvailable       bool // In the last planning round.
	nextReplacementAt  instant
}

// NewPolicy returns the Policy of the directory node self.
func NewPolicy(self cluster.Member, settings Settings) Policy {
	policy := &regionPolicy{
		self:     self,
		settings: settings,
		servers:  make(map[cluster.NodeID]*serverState),
		regions:  make(map[string]*regionState),
		imports:  importTable{planner: backbone.NewPlanner(self.Region, settings.RelayCostShare)},
	}
	policy.reportsLateAt.Store(int64(never))
	policy.setTopology(cluster.NewRoster([]cluster.Member{self}))
	return policy
}

func (p *regionPolicy) convertTime(now time.Time) instant {
	if p.startTime.Load() == nil {
		p.startTime.CompareAndSwap(nil, new(now))
	}
	return now.Sub(*p.startTime.Load())
}

func (p *regionPolicy) SetRoster(_ time.Time, roster *cluster.Roster) { p.setTopology(roster) }

func (p *regionPolicy) setTopology(roster *cluster.Roster) {
	next := &topology{
		roster:            roster,
		serversByID:       make(map[cluster.NodeID]*serverState),
		directories:       []cluster.NodeID{p.self.ID},
		regionsByDistance: make(map[string][]*regionState),
	}
	for _, member := range roster.ListMembers(cluster.RoleServer, p.self.Region) {
		server := p.ensureServer(member.ID)
		server.capacityBps.Store(member.CapacityBps)
		server.draining = !member.AcceptsClients()
		next.servers = append(next.servers, server)
		next.serversByID[member.ID] = server
	}
	for id, server := range p.servers {
		if next.serversByID[id] == nil {
			server.capacityBps.Store(0)
			if len(server.replicas) == 0 {
				delete(p.servers, id)
			}
		}
	}
	for _, member := range roster.ListMembers(cluster.RoleDirectory, p.self.Region) {
		if member.Live && member.ID != p.self.ID {
			next.directories = append(next.directories, member.ID)
		}
	}
	for _, name := range append([]string{p.self.Region}, roster.ListRegions()...) {
		regions := []*regionState{p.ensureRegion(name)}
		for _, otherName := range roster.ListNearestRegions(name) {
			regions = append(regions, p.ensureRegion(otherName))
		}
		next.regionsByDistance[name] = regions
	}
	p.imports.planner.SetRoster(roster)
	if previous := p.topology.Swap(next); previous == nil || len(next.servers) > len(previous.servers) {
		p.addPrefetchCredits(minPrefetchCredits + 2*len(next.servers))
	}
}

func (p *regionPolicy) ensureServer(id cluster.NodeID) *serverState {
	if p.servers[id] == nil {
		p.servers[id] = &serverState{
			id:       id,
			hash:     xxh3.HashString(string(id)),
			replicas: make(map[string]*replicaState),
		}
	}
	return p.servers[id]
}

func (p *regionPolicy) ensureRegion(name string) *regionState {
	if p.regions[name] == nil {
		p.regions[name] = &regionState{name: name}
	}
	return p.regions[name]
}

// estimateRoundTrip returns the round-trip time from region to server: 0 inside the region, and
// one minute for a server that is not a live member.
func (t *topology) estimateRoundTrip(region string, server cluster.NodeID) time.Duration {
	member, found := t.roster.GetMember(server)
	if !found || !member.Live {
		return time.Minute
	}
	if member.Region == region {
		return 0
	}
	coordinates, _ := t.roster.GetCoordinates(region)
	return cluster.EstimateRoundTrip(coordinates, member.Coordinates)
}

// listOrigins returns the owner and the backup of location, the nearer to region first.
func (t *topology) listOrigins(region string, location *cluster.StreamLocation) []cluster.NodeID {
	if location.Backup == "" {
		return []cluster.NodeID{location.Owner}
	}
	if t.estimateRoundTrip(region, location.Backup) < t.estimateRoundTrip(region, location.Owner) {
		return []cluster.NodeID{location.Backup, location.Owner}
	}
	return []cluster.NodeID{location.Owner, location.Backup}
}
