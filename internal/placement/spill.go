package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	// maxSummaryServers bounds the size of a summary.
	maxSummaryServers = 256
	// localReserveShare of each server's capacity is not offered to new viewers of other regions.
	// Many directory nodes spend the same offer, so its last slots would mostly cause refusals.
	localReserveShare = 0.015
	// returnReserveShare of a server's capacity must stay free when a spilled viewer returns to it. Viewers
	// spill only from full servers, so this is the hysteresis between the two.
	returnReserveShare = 0.1
	// fallbackRegionCount is the number of nearest regions to which an isolated node redirects.
	fallbackRegionCount = 2
)

// regionState is one region of the cluster.
type regionState struct {
	name  string
	offer atomic.Pointer[regionOffer]
}

// regionOffer is the newest summary of another region. Only its allowance and its servers' budgets change.
type regionOffer struct {
	allowance
	region           string
	directory        cluster.NodeID
	expiresAt        instant
	newViewerFreeBps int64
	capacityBps      int64 // Of the region's live servers.
	hasSlowServer    bool
	// servers have free capacity. entryServers also has the full ones, which still redirect viewers.
	servers, entryServers []*serverState
	// cumulativeFreeBps sums the capacity for new viewers of servers, up to and including each index.
	cumulativeFreeBps []int64
}

// getOffer returns nil if the region has sent no summary within SummaryTimeout.
func (r *regionState) getOffer(now instant) *regionOffer {
	if offer := r.offer.Load(); offer != nil && now < offer.expiresAt {
		return offer
	}
	return nil
}

func (p *regionPolicy) SummarizeRegion(wallTime time.Time, random *rand.Rand) RegionSummary {
	summary := RegionSummary{Region: p.self.Region, Directory: p.self.ID}
	if p.degraded.Load() {
		return summary
	}
	now, servers := p.convertTime(wallTime), p.topology.Load().servers
	summary.RelayOffers = p.imports.getOfferPage(wallTime)
	var fullServers []*serverState
	for _, index := range random.Perm(len(servers)) {
		server := servers[index]
		if !server.isAvailable(now) || !server.acceptsConnections() {
			continue
		}
		if server.displacedFreeBps.Load() <= 0 {
			fullServers = append(fullServers, server)
			continue
		}
		reserveBps := int64(localReserveShare * float64(server.capacityBps.Load()))
		offered := ServerBudget{
			NewViewerFreeBps: max(server.newViewerFreeBps.Load()-reserveBps, 0),
			DisplacedFreeBps: server.displacedFreeBps.Load(),
			IsSlow:           server.isSlow.Load(),
		}
		summary.NewViewerFreeBps += offered.NewViewerFreeBps
		summary.DisplacedFreeBps += offered.DisplacedFreeBps
		if len(summary.Servers) < maxSummaryServers {
			summary.Servers = append(summary.Servers, server.id)
			summary.ServerBudgets = append(summary.ServerBudgets, offered)
		}
	}
	for _, server := range fullServers[:min(len(fullServers), maxSummaryServers-len(summary.Servers))] {
		summary.Servers, summary.ServerBudgets = append(summary.Servers, server.id), append(summary.ServerBudgets, ServerBudget{IsSlow: server.isSlow.Load()})
	}
	return summary
}

func (p *regionPolicy) ApplySummary(wallTime time.Time, summary RegionSummary) {
	roster := p.topology.Load().roster
	offer := &regionOffer{
		region:           summary.Region,
		directory:        summary.Directory,
		expiresAt:        p.convertTime(wallTime) + SummaryTimeout,
		newViewerFreeBps: summary.NewViewerFreeBps,
		servers:          make([]*serverState, 0, len(summary.ServerBudgets)),
		entryServers:     make([]*serverState, len(summary.ServerBudgets)),
	}
	servers, freeBps := make([]serverState, len(summary.ServerBudgets)), int64(0)
	for index, offered := range summary.ServerBudgets {
		server := &servers[index]
		offer.entryServers[index], server.load.AcceptsConnections = server, true
		if offered.DisplacedFreeBps > 0 {
			freeBps += offered.NewViewerFreeBps
			offer.servers, offer.cumulativeFreeBps = append(offer.servers, server), append(offer.cumulativeFreeBps, freeBps)
		}
		server.id = summary.Servers[index]
		server.hash = xxh3.HashString(string(server.id))
		member, _ := roster.GetMember(server.id)
		server.capacityBps.Store(member.CapacityBps)
		server.expiresAt.Store(int64(offer.expiresAt))
		server.newViewerFreeBps.Store(offered.NewViewerFreeBps)
		server.displacedFreeBps.Store(offered.DisplacedFreeBps)
		server.isSlow.Store(offered.IsSlow)
		offer.hasSlowServer = offer.hasSlowServer || offered.IsSlow
	}
	for _, member := range roster.ListMembers(cluster.RoleServer, summary.Region) {
		if member.Live {
			offer.capacityBps += member.CapacityBps
		}
	}
	region, now := p.ensureRegion(summary.Region), p.convertTime(wallTime)
	p.setAllowance(now, offer, region.getOffer(now))
	region.offer.Store(offer)
	p.imports.planner.ApplyOffers(summary.Region, summary.RelayOffers, offer.expiresAt)
	if previousExpiry := p.offersExpireAt.Swap(int64(offer.expiresAt)); now >= instant(previousExpiry) {
		p.summariesResumedAt = now
	}
}

// routeToOffer returns a target in another region, or "" if that region is full. A spilled viewer
// goes straight to a server, which saves two long round trips. A new viewer of that region itself
// goes to its directory node, which knows the replicas.
func (l *lookup) routeToOffer(offer *regionOffer, isViewerRegion bool) cluster.NodeID {
	if l.mode.kind == ViewerNew && offer.newViewerFreeBps < l.location.BitrateBps {
		return ""
	}
	var server *serverState
	l.preferPromptServers(offer.hasSlowServer, func() bool {
		server = l.chooseOfferedServer(offer)
		return server != nil
	})
	if server == nil {
		return ""
	}
	if isViewerRegion && l.ExcludedServer == "" && l.EntryServer == "" && !l.Forwarded {
		if directory := l.chooseOfferDirectory(offer); directory != "" {
			return directory
		}
	}
	if !l.repeated {
		offer.spilledBps.Add(l.location.BitrateBps)
		server.pendingBps.Add(l.location.BitrateBps * int64(len(l.topology.directories)))
		l.stream.demand.spillCount.Add(1)
		l.policy.activateStream(l.stream)
	}
	return server.id
}

// chooseOfferDirectory returns the sender of offer, or if that accepts no clients, another directory node of its region, or "".
func (l *lookup) chooseOfferDirectory(offer *regionOffer) cluster.NodeID {
	if sender, _ := l.topology.roster.GetMember(offer.directory); sender.AcceptsClients() {
		return offer.directory
	}
	return l.drawNode(l.appendRedirectDirectories(nil, offer.region))
}

// appendRedirectDirectories appends the other directory nodes of region to which a viewer may be sent.
func (l *lookup) appendRedirectDirectories(candidates []cluster.NodeID, region string) []cluster.NodeID {
	for _, member := range l.topology.roster.ListMembers(cluster.RoleDirectory, region) {
		if member.Live && member.AcceptsClients() && member.ID != l.policy.self.ID {
			candidates = append(candidates, member.ID)
		}
	}
	return candidates
}

// routeReturningViewer returns a server of a spilled viewer's own region, or "" if that lacks room
// or has received enough returns for now.
func (l *lookup) routeReturningViewer() cluster.NodeID {
	offer := l.listRegions()[0].getOffer(l.now)
	if offer == nil || l.policy.areReportsLate(l.now) || !offer.takeReturn(l.location.BitrateBps) {
		return ""
	}
	l.mode = estimateMode{kind: ViewerNew, bitrateBps: l.location.BitrateBps, reserveShare: returnReserveShare}
	return l.routeToOffer(offer, false)
}

// chooseOfferedServer guesses which server has a replica. The other region places replicas in
// rendezvous order, so the first servers of that order probably have one. The more viewers the
// stream has or spills, the more of them are used.
func (l *lookup) chooseOfferedServer(offer *regionOffer) *serverState {
	servers := offer.servers
	if len(servers) == 0 {
		return nil
	}
	if spread := l.stream.demand.computeSpillSpread(l.computeRedirectsPerReplica(servers[0])); spread < len(servers) {
		if spread > 1 {
			minScore := 1 - float64(spread)/float64(len(servers))
			likelyServers := slices.DeleteFunc(slices.Clone(servers), func(server *serverState) bool {
				return computeUniformScore(l.stream.hash, server.hash) < minScore
			})
			if server := l.chooseServer(likelyServers); server != nil {
				return server
			}
		}
		return l.chooseGateway(offer.region, servers)
	}
	// A draw from a sample would favor small servers, which then fill before the region does.
	if freeBps := offer.cumulativeFreeBps[len(servers)-1]; freeBps > 0 && l.Kind != ViewerDisplaced {
		index, _ := slices.BinarySearch(offer.cumulativeFreeBps, 1+l.random.Int64N(freeBps))
		if l.estimateFreeBps(servers[index]) > 0 {
			return servers[index]
		}
	}
	return l.chooseServer(servers)
}

func (l *lookup) chooseServer(servers []*serverState) *serverState {
	if index := l.chooseIndex(len(servers), func(index int) (*serverState, bool) { return servers[index], false }); index >= 0 {
		return servers[index]
	}
	return nil
}

func (l *lookup) hasUsableServer() bool {
	acceptsLateReport := l.Kind == ViewerNew && l.policy.areReportsLate(l.now)
	return slices.ContainsFunc(l.topology.servers, func(server *serverState) bool { return server.isUsable(l.now, acceptsLateReport) })
}

// chooseOtherDirectory returns a directory node for the viewers of an isolated node, or "". It
// prefers other regions, because this node cannot tell whether its whole region is partitioned.
func (l *lookup) chooseOtherDirectory() cluster.NodeID {
	return cmp.Or(l.drawNode(l.listFallbackDirectories()), l.drawNode(l.appendRedirectDirectories(nil, l.policy.self.Region)))
}

// listFallbackDirectories returns the live directory nodes of the nearest other regions.
func (l *lookup) listFallbackDirectories() (candidates []cluster.NodeID) {
	regionCount := 0
	for _, region := range l.topology.regionsByDistance[l.policy.self.Region][1:] {
		previousCount := len(candidates)
		if candidates = l.appendRedirectDirectories(candidates, region.name); len(candidates) > previousCount {
			if regionCount++; regionCount == fallbackRegionCount {
				break
			}
		}
	}
	return candidates
}

func (l *lookup) drawNode(candidates []cluster.NodeID) cluster.NodeID {
	if len(candidates) == 0 {
		return ""
	}
	return candidates[l.random.IntN(len(candidates))]
}
