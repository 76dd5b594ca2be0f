package backbone

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timeouts"
)

// Planner has the inbound links of one region. Times are those of the caller's monotonic clock. It is not
// safe for concurrent use.
type Planner struct {
	region string
	// relayCostShare is the share of an origin's cost below which a relay replaces it.
	relayCostShare float64
	roster         *cluster.Roster
	links          []*link // Of roster, ascending by region name.
	linksByRegion  map[string]*link
	// roundTrips has the round trips from each region to the regions of links, in that order.
	roundTrips map[string][]time.Duration
	// saveBps has the bitrates of all live streams, by backup and owner.
	saveBps        map[cluster.NodeID]map[cluster.NodeID]int64
	directoryCount int
	roundAt        time.Duration
}

// NewPlanner returns a Planner for region. The caller calls SetRoster first.
func NewPlanner(region string, relayCostShare float64) *Planner {
	return &Planner{
		region: region, relayCostShare: relayCostShare,
		linksByRegion: make(map[string]*link), saveBps: make(map[cluster.NodeID]map[cluster.NodeID]int64),
	}
}

// SetRoster replaces the regions and the declared links.
func (p *Planner) SetRoster(roster *cluster.Roster) {
	p.roster, p.links, p.roundTrips = roster, nil, make(map[string][]time.Duration)
	for _, region := range roster.ListRegions() {
		if region != p.region {
			inbound := cmp.Or(p.linksByRegion[region], &link{region: region})
			inbound.Link = roster.GetLink(region, p.region)
			p.linksByRegion[region], p.links = inbound, append(p.links, inbound)
		}
	}
	for _, from := range p.links {
		for _, to := range p.links {
			p.roundTrips[from.region] = append(p.roundTrips[from.region], roster.GetLink(from.region, to.region).RoundTrip)
		}
	}
}

// findLink returns nil for a server of this region and for an unknown one.
func (p *Planner) findLink(server cluster.NodeID) *link {
	return p.linksByRegion[p.roster.GetRegion(server)]
}

// ApplyOffers records a page of region, which counts as reachable until expiresAt. It ignores a nil or malformed page.
func (p *Planner) ApplyOffers(region string, page *OfferPage, expiresAt time.Duration) {
	if inbound := p.linksByRegion[region]; inbound != nil && page != nil && page.isValid() {
		inbound.offers.pages[page.Index], inbound.offers.expiresAt = page, expiresAt
	}
}

// ReplaceSaves accounts for a stream whose location changes from previous to next. Either may be nil.
func (p *Planner) ReplaceSaves(previous, next *cluster.StreamLocation) {
	p.addSaves(previous, -1)
	p.addSaves(next, 1)
}

func (p *Planner) addSaves(location *cluster.StreamLocation, sign int64) {
	if location == nil || !location.Live {
		return
	}
	byOwner := p.saveBps[location.Backup]
	if byOwner == nil {
		byOwner = make(map[cluster.NodeID]int64)
		p.saveBps[location.Backup] = byOwner
	}
	if byOwner[location.Owner] += sign * location.BitrateBps; byOwner[location.Owner] == 0 {
		delete(byOwner, location.Owner)
	}
	if len(byOwner) == 0 {
		delete(p.saveBps, location.Backup)
	}
}

// StartRound updates the links. directoryCount nodes of the region plan concurrently, each for its share of the streams.
func (p *Planner) StartRound(now time.Duration, directoryCount int) {
	for _, inbound := range p.links {
		inbound.saveBps, inbound.unreportedBps = 0, 0
	}
	servers := p.roster.ListMembers(cluster.RoleServer, p.region)
	for index := range servers {
		for owner, bitrateBps := range p.saveBps[servers[index].ID] {
			if inbound := p.findLink(owner); inbound != nil {
				inbound.saveBps += bitrateBps
			}
		}
	}
	for _, inbound := range p.links {
		inbound.updateEstimate(now, now-p.roundAt)
	}
	p.directoryCount, p.roundAt = directoryCount, now
}

// CountDuePages returns the number of pages of copies that this round should examine. It is higher while
// the queue of a link grows.
func (p *Planner) CountDuePages() int {
	if slices.ContainsFunc(p.links, func(inbound *link) bool { return inbound.isCongested() && inbound.computeUtilization(0) > 1 }) {
		return PageCount / 4
	}
	return 1
}

// Charge is the load of one copy on its link. The zero value is no load.
type Charge struct {
	link       *link
	bitrateBps int64
	isLate     bool
}

// IsCharged reports whether the copy comes from another region.
func (c *Charge) IsCharged() bool { return c.link != nil }

// UpdateCharge makes charge the load of a copy from source. With a source of this region, or "", it is no load.
func (p *Planner) UpdateCharge(charge *Charge, source cluster.NodeID, bitrateBps int64, isLate bool) {
	charge.addToLink(-1)
	*charge = Charge{p.findLink(source), bitrateBps, isLate}
	charge.addToLink(1)
}

func (c *Charge) addToLink(sign int) {
	if c.link == nil || c.bitrateBps == 0 {
		return
	}
	c.link.copyBps += int64(sign) * c.bitrateBps
	c.link.copyCount += sign
	if c.isLate {
		c.link.lateCount += sign
	}
}

// Copy is the only replica through which a live stream enters a region that has none of its origins.
type Copy struct {
	StreamHash uint64
	Location   *cluster.StreamLocation
	Source     cluster.NodeID
	// Charge is that of Source, and IsCharged.
	Charge *Charge
	// AvoidsRelays leaves relays only for a lack of capacity.
	AvoidsRelays bool
	// KeepsSource allows a move only from a source that is invalid or whose link lacks room.
	KeepsSource bool
}

// option is a possible source of a Copy.
type option struct {
	server       cluster.NodeID
	link         *link
	excess, cost float64
}

func compareOptions(a, b option) int {
	return cmp.Or(cmp.Compare(a.excess, b.excess), cmp.Compare(a.cost, b.cost))
}

// ChooseSources returns the new sources of moved, best first, and moves its Charge. It returns nil if the source stays.
// The best source is the cheapest whose link has room, or else the one with the least utilized link.
func (p *Planner) ChooseSources(now time.Duration, moved Copy) []cluster.NodeID {
	var storage [8]option
	options := p.appendOrigins(storage[:0], moved)
	originCount := len(options)
	if originCount == 0 {
		return nil
	}
	options = p.appendRelays(options, now, moved)
	currentIndex := slices.IndexFunc(options, func(listed option) bool { return listed.server == moved.Source })
	best := slices.MinFunc(options, compareOptions)
	if currentIndex >= 0 {
		if best = options[currentIndex]; moved.KeepsSource && best.excess == 0 {
			return nil
		}
		for _, next := range options {
			if !next.link.offers.isUnresponsive(now) && compareOptions(next, best) < 0 {
				best = next
			}
		}
	}
	if best.server == moved.Source {
		return nil
	}
	p.UpdateCharge(moved.Charge, best.server, moved.Location.BitrateBps, false)
	best.link.unreportedBps += int64(p.directoryCount-1) * moved.Location.BitrateBps
	sources := []cluster.NodeID{best.server}
	slices.SortStableFunc(options[:originCount], compareOptions)
	for _, origin := range options[:originCount] {
		if origin.server != best.server {
			sources = append(sources, origin.server)
		}
	}
	return sources
}

func (c *Copy) newOption(server cluster.NodeID, inbound *link, cost float64) option {
	return option{server, inbound, inbound.computeExcess(c.Location.BitrateBps, inbound == c.Charge.link), cost}
}

func (p *Planner) appendOrigins(options []option, moved Copy) []option {
	for _, origin := range [...]cluster.NodeID{moved.Location.Owner, moved.Location.Backup} {
		if member, _ := p.roster.GetMember(origin); member.Live || origin == moved.Source {
			if inbound := p.linksByRegion[member.Region]; inbound != nil {
				options = append(options, moved.newOption(origin, inbound, inbound.Cost))
			}
		}
	}
	return options
}

// appendRelays appends the offers of the regions that are nearer to the origins than this one, and fresh enough.
// The current relay stays valid while its region is silent, because its replica may well outlast its directory nodes.
func (p *Planner) appendRelays(options []option, now time.Duration, moved Copy) []option {
	owner, backup := p.findLink(moved.Location.Owner), p.findLink(moved.Location.Backup)
	owner, backup = cmp.Or(owner, backup), cmp.Or(backup, owner)
	ownRoundTrip := min(owner.RoundTrip, backup.RoundTrip)
	ownerRoundTrips, backupRoundTrips := p.roundTrips[owner.region], p.roundTrips[backup.region]
	for index, inbound := range p.links {
		if inbound == owner || inbound == backup {
			continue
		}
		relayRoundTrip := min(ownerRoundTrips[index], backupRoundTrips[index])
		if relayRoundTrip >= ownRoundTrip || relayRoundTrip+inbound.RoundTrip > timeouts.PathAllowance {
			continue
		}
		server, isKnown := inbound.offers.findServer(now, moved.StreamHash)
		if !isKnown && inbound == moved.Charge.link {
			server = moved.Source
		}
		if server != "" {
			cost := inbound.Cost / max(p.relayCostShare, 1e-12)
			if moved.AvoidsRelays {
				cost += max(owner.Cost, backup.Cost)
			}
			options = append(options, moved.newOption(server, inbound, cost))
		}
	}
	return options
}

// LinkLoad describes the link from one region to that of a Planner. Rates are declared bitrates in bit/s.
type LinkLoad struct {
	Region           string
	SaveBps, CopyBps int64
	// CapacityBps is the declared capacity, and EstimatedBps the one that congestion has shown. 0 is no limit.
	CapacityBps, EstimatedBps int64
	IsCongested               bool
}

// ListLinkLoads returns the inbound links, ascending by region.
func (p *Planner) ListLinkLoads() []LinkLoad {
	loads := make([]LinkLoad, len(p.links))
	for index, inbound := range p.links {
		loads[index] = LinkLoad{inbound.region, inbound.saveBps, inbound.copyBps, inbound.CapacityBps, int64(inbound.estimatedBps), inbound.isCongested()}
	}
	return loads
}

// IsRemote reports whether server is in another region.
func (p *Planner) IsRemote(server cluster.NodeID) bool { return p.findLink(server) != nil }
