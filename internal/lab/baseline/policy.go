package baseline

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

const (
	// silenceTimeout excludes a server or region whose reports have stopped.
	silenceTimeout = 2 * time.Second
	minRetryAfter  = time.Second
)

// balancer is the part in which the baselines differ. The policy's mutex guards its methods.
type balancer interface {
	// observeReport is called after s.load has been updated.
	observeReport(now time.Time, s *server)
	// acceptsSpill reports whether other regions may send viewers to s.
	acceptsSpill(s *server) bool
	// chooseServer returns the target of one viewer, or "" to refuse it.
	chooseServer(q *query) cluster.NodeID
}

// SourceMode selects where a new replica pulls from.
type SourceMode string

// Source modes.
const (
	// SourcesOrigin pulls from the owner or the backup, as MistServer and Catalyst do.
	SourcesOrigin SourceMode = "origin"
	// SourcesRegional pulls from a replica in the region if there is one, like a mid-tier cache.
	SourcesRegional SourceMode = "regional"
)

func (m SourceMode) validateMode() error {
	if m != SourcesOrigin && m != SourcesRegional {
		return fmt.Errorf("sources is %q, expected %q or %q", m, SourcesOrigin, SourcesRegional)
	}
	return nil
}

// server is a directory node's view of one server of its region.
type server struct {
	member     cluster.Member
	load       placement.ServerLoad
	reportedAt time.Time
	// polledShare is the share of the link in use at the last poll.
	polledShare          float64
	polledAt, nextPollAt time.Time
	// pendingBps is this node's estimate of the load that it has added and not yet observed.
	pendingBps float64
	// shareSum and shareCount average the reports between two polls.
	shareSum, shareCount float64
	// isEligible and hasReplica are valid during one query.
	isEligible, hasReplica bool
}

func (s *server) getLoadShare() float64 {
	return float64(s.load.ViewerBps+s.load.CopyBps) / float64(s.member.CapacityBps)
}

// startPoll reports whether a poll of s is due. Each server has its own phase.
func (s *server) startPoll(now time.Time, interval time.Duration) bool {
	if now.Before(s.nextPollAt) {
		return false
	}
	phase := time.Duration(cluster.ComputeRendezvousScore("poll", s.member.ID) % uint64(interval))
	s.polledAt, s.nextPollAt = now, now.Add(-phase).Truncate(interval).Add(interval+phase)
	return true
}

type replicaEntry struct {
	since time.Time
	// isRegionalRoot is true if the replica is an origin or pulls directly from one.
	isRegionalRoot bool
}

type summaryEntry struct {
	servers    []cluster.NodeID
	receivedAt time.Time
}

// policy implements placement.Policy around a balancer.
type policy struct {
	self    cluster.Member
	sources SourceMode

	mu             sync.Mutex // Guards the fields below.
	balancer       balancer
	roster         *cluster.Roster
	nearestRegions []string
	servers        []*server // Ascending by ID.
	serversByID    map[cluster.NodeID]*server
	locations      map[string]cluster.StreamLocation
	replicas       map[string]map[*server]replicaEntry
	summaries      map[string]summaryEntry
}

func newPolicy(self cluster.Member, sources SourceMode, balancer balancer) *policy {
	return &policy{
		self: self, sources: sources, balancer: balancer, roster: cluster.NewRoster(nil),
		serversByID: make(map[cluster.NodeID]*server),
		locations:   make(map[string]cluster.StreamLocation),
		replicas:    make(map[string]map[*server]replicaEntry),
		summaries:   make(map[string]summaryEntry),
	}
}

func (p *policy) SetRoster(_ time.Time, roster *cluster.Roster) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.roster, p.nearestRegions, p.servers = roster, roster.ListNearestRegions(p.self.Region), nil
	for _, member := range roster.ListMembers(cluster.RoleServer, p.self.Region) {
		s := p.getServer(member.ID)
		s.member = member
		p.servers = append(p.servers, s)
	}
}

// getServer creates the state of a server on first use, because its first report may precede the roster.
func (p *policy) getServer(id cluster.NodeID) *server {
	if p.serversByID[id] == nil {
		p.serversByID[id] = &server{member: cluster.Member{ID: id}}
	}
	return p.serversByID[id]
}

func (p *policy) SetStream(_ time.Time, location cluster.StreamLocation) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.locations[location.Stream] = location
}

func (p *policy) RemoveStream(_ time.Time, stream string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.locations, stream)
}

func (p *policy) ApplyReport(now time.Time, report *placement.ServerReport) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.getServer(report.Server)
	s.load, s.reportedAt = report.Load, now
	if report.Complete {
		p.removeReplicas(s)
	}
	for _, stream := range report.RemovedStreams {
		p.removeReplica(s, stream)
	}
	for _, replica := range report.Replicas {
		replicas := p.replicas[replica.Stream]
		if replicas == nil {
			replicas = make(map[*server]replicaEntry)
			p.replicas[replica.Stream] = replicas
		}
		entry, found := replicas[s]
		if !found && !report.Complete {
			entry.since = now
		}
		entry.isRegionalRoot = replica.Current && replica.Depth <= 1
		replicas[s] = entry
	}
	if s.member.CapacityBps > 0 {
		p.balancer.observeReport(now, s)
	}
}

func (p *policy) removeReplicas(s *server) {
	for stream := range p.replicas {
		p.removeReplica(s, stream)
	}
}

func (p *policy) removeReplica(s *server, stream string) {
	if delete(p.replicas[stream], s); len(p.replicas[stream]) == 0 {
		delete(p.replicas, stream)
	}
}

func (p *policy) RemoveServer(_ time.Time, id cluster.NodeID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.getServer(id)
	s.reportedAt = time.Time{}
	p.removeReplicas(s)
}

func (s *server) isHealthy(now time.Time) bool {
	return now.Sub(s.reportedAt) < silenceTimeout && !s.load.Draining
}

// SummarizeRegion lists every server that the balancer considers available. It stands in for the
// peers' balancers, which poll the servers of all regions.
func (p *policy) SummarizeRegion(now time.Time, _ *rand.Rand) placement.RegionSummary {
	p.mu.Lock()
	defer p.mu.Unlock()
	summary := placement.RegionSummary{Region: p.self.Region}
	for _, s := range p.servers {
		if s.isHealthy(now) && p.balancer.acceptsSpill(s) {
			summary.NewViewerFreeBps += s.load.NewViewerFreeBps
			summary.DisplacedFreeBps += s.load.DisplacedFreeBps
			summary.Servers = append(summary.Servers, s.member.ID)
		}
	}
	return summary
}

func (p *policy) ApplySummary(now time.Time, summary placement.RegionSummary) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.summaries[summary.Region] = summaryEntry{servers: summary.Servers, receivedAt: now}
}

// ListEntryServers weights this region's servers as the product does, and those of other regions equally.
func (p *policy) ListEntryServers(now time.Time, region string) []placement.EntryServer {
	p.mu.Lock()
	defer p.mu.Unlock()
	var entries []placement.EntryServer
	if summary := p.summaries[region]; now.Sub(summary.receivedAt) < silenceTimeout {
		for _, id := range summary.servers {
			entries = append(entries, placement.EntryServer{ID: id, Weight: 1})
		}
	}
	for _, s := range p.servers {
		if region == p.self.Region && s.isHealthy(now) {
			entries = append(entries, placement.NewEntryServer(s.member.ID, s.load.NewViewerFreeBps, s.member.CapacityBps))
		}
	}
	return entries
}

// IsIsolated is always false, because the peers have no such signal.
func (p *policy) IsIsolated(time.Time) bool { return false }

// GetStandbyShares is always nil, so the nearest region takes the viewers of a failed one.
func (p *policy) GetStandbyShares() *placement.StandbyShares { return nil }

func (p *policy) GetSlowServers() *cluster.SlowServers { return nil }

// ChooseSources never returns a replica deeper than one hop, so sources cannot form a cycle.
func (p *policy) ChooseSources(now time.Time, random *rand.Rand, stream string, id cluster.NodeID) []cluster.NodeID {
	p.mu.Lock()
	defer p.mu.Unlock()
	location, found := p.locations[stream]
	if !found {
		return nil
	}
	var roots []cluster.NodeID
	if p.sources == SourcesRegional {
		for s, entry := range p.replicas[stream] {
			if entry.isRegionalRoot && s.member.ID != id && s.isHealthy(now) {
				roots = append(roots, s.member.ID)
			}
		}
	}
	if len(roots) > 0 {
		slices.Sort(roots)
		return []cluster.NodeID{roots[random.IntN(len(roots))], location.Owner, location.Backup}
	}
	if p.computeDistance(location.Backup) < p.computeDistance(location.Owner) {
		return []cluster.NodeID{location.Backup, location.Owner}
	}
	return []cluster.NodeID{location.Owner, location.Backup}
}

func (p *policy) computeDistance(id cluster.NodeID) float64 {
	member, _ := p.roster.GetMember(id)
	return cluster.ComputeDistance(p.self.Coordinates, member.Coordinates)
}

func (*policy) PlanReplicas(time.Time, *rand.Rand) []placement.Command { return nil }
