package delivery

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

// standbyInputs is what determines the standbys of one audience.
type standbyInputs struct {
	roster *cluster.Roster
	placement.StandbyAudience
}

// standbyPlan selects the standbys once for each group of viewers.
type standbyPlan struct {
	standbyInputs
	// valuesByGroup has the read-only values of api.HeaderStandby. Each is nil until a viewer needs it.
	valuesByGroup []atomic.Pointer[[]string]
}

// getHeaderValues returns no value if self has no standby.
func (p *standbyPlan) getHeaderValues(self *cluster.Member, viewerID uint64, isOwnStandby bool) *[]string {
	group := p.GetGroup(viewerID)
	if cached := p.valuesByGroup[group].Load(); cached != nil && !isOwnStandby {
		return cached
	}
	standbys := p.SelectStandbys(p.roster, self.Region, group, 1, placement.FarStandbyCount)
	if isOwnStandby {
		standbys = slices.Insert(standbys[:min(len(standbys), placement.FarStandbyCount)], 0, *self)
	}
	var urls, values []string
	for _, standby := range standbys {
		urls = append(urls, standby.PublicURL)
	}
	if len(urls) > 0 {
		values = []string{strings.Join(urls, ", ")}
	}
	if !isOwnStandby {
		p.valuesByGroup[group].Store(&values)
	}
	return &values
}

// getStandbyPlan returns the same pointer until the standbys of watching may have changed.
func (s *Service) getStandbyPlan(watching *audience) *standbyPlan {
	self, location := &s.options.Self, watching.replica.GetSnapshot().Location
	current := standbyInputs{s.options.Roster.GetRoster(), placement.StandbyAudience{
		Location:   cluster.StreamLocation{Stream: string(watching.key), Owner: location.Owner, Backup: location.Backup},
		GroupCount: placement.CountStandbyGroups(int(watching.sampledViewerCount.Load()), location.BitrateBps, self.CapacityBps),
		Server:     self.ID, Shares: s.options.Router.GetStandbyShares(), SlowServers: s.options.GetSlowServers(),
	}}
	plan := watching.standbyPlan.Load()
	if plan == nil || plan.standbyInputs != current {
		plan = &standbyPlan{current, make([]atomic.Pointer[[]string], current.GroupCount)}
		watching.standbyPlan.Store(plan)
	}
	return plan
}

// DescribeAudience returns the viewers of the replica key stream on server, as far as this server knows them.
func (s *Service) DescribeAudience(key cluster.ReplicaKey, server cluster.NodeID) placement.StandbyAudience {
	s.slots.mu.Lock()
	watching := s.slots.audiences[key]
	s.slots.mu.Unlock()
	if watching == nil || server != s.options.Self.ID {
		return placement.StandbyAudience{
			Location: cluster.StreamLocation{Stream: string(key)}, Server: server, SlowServers: s.options.GetSlowServers(),
		}
	}
	return s.getStandbyPlan(watching).StandbyAudience
}

// SelectMembers returns up to count available members other than viewer.Server, from the first of
// regions onward. The viewer ID spreads the viewers over a region.
func SelectMembers(roster *cluster.Roster, role cluster.Role, regions []string, viewer token.Claims, count int) []cluster.Member {
	var selected []cluster.Member
	for _, region := range regions {
		members := roster.ListMembers(role, region)
		for offset := range uint64(len(members)) {
			// Viewer IDs are odd.
			member := members[(viewer.ViewerID>>1+offset)%uint64(len(members))]
			if !isAvailable(member) || member.ID == viewer.Server {
				continue
			}
			selected = append(selected, member)
			if len(selected) == count {
				return selected
			}
		}
	}
	return selected
}

func isAvailable(member cluster.Member) bool { return member.Live && member.AcceptsClients() }

// setStandbyHeader names the viewer's standby servers in its first response, when they have changed, and after another
// server has answered it. Ahead of a planned move the first one is this server, to which the viewer returns if the target fails.
func (p *poll) setStandbyHeader(header http.Header) {
	self, plan := &p.service.options.Self, p.service.getStandbyPlan(p.audience)
	p.slot.mu.Lock()
	defer p.slot.mu.Unlock()
	p.slot.departure.isOwnStandby = p.slot.lease.GetMoveTarget(time.Now()) != ""
	known, current := p.slot.standbyValues, plan.getHeaderValues(self, p.slot.viewerID, p.slot.departure.isOwnStandby)
	p.slot.standbyValues = current
	isKnown := p.claims.Server == self.ID && known != nil && (known == current || slices.Equal(*known, *current))
	if !isKnown && len(*current) > 0 {
		header[api.HeaderStandby] = *current
	}
}
