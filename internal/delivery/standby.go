package delivery

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

// standbyPlan is what determines the standbys of one audience. It is immutable.
type standbyPlan struct {
	roster *cluster.Roster
	placement.StandbyAudience
}

// getStandbyPlan returns the same pointer until the standbys of watching may have changed.
func (s *Service) getStandbyPlan(watching *audience) *standbyPlan {
	self, location := &s.options.Self, watching.replica.GetSnapshot().Location
	current := standbyPlan{s.options.Roster.GetRoster(), placement.StandbyAudience{
		Location:   cluster.StreamLocation{Stream: string(watching.key), Owner: location.Owner, Backup: location.Backup},
		GroupCount: placement.CountStandbyGroups(int(watching.sampledViewerCount.Load()), location.BitrateBps, self.CapacityBps),
		Server:     self.ID, Shares: s.options.Router.GetStandbyShares(),
	}}
	plan := watching.standbyPlan.Load()
	if plan == nil || *plan != current {
		plan = new(current)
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
		return placement.StandbyAudience{Location: cluster.StreamLocation{Stream: string(key)}, Server: server}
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

// setStandbyHeader names the viewer's standby servers in its first response, and when they may have changed.
// Ahead of a planned move the first one is this server, to which the viewer returns if the target fails.
func (p *poll) setStandbyHeader(header http.Header) {
	self, plan := &p.service.options.Self, p.service.getStandbyPlan(p.audience)
	p.slot.mu.Lock()
	wasOwnStandby, isOwnStandby := p.slot.departure.isOwnStandby, p.slot.lease.GetMoveTarget(time.Now()) != ""
	p.slot.departure.isOwnStandby = isOwnStandby
	p.slot.mu.Unlock()
	if p.slot.standbyPlan.Swap(plan) == plan && isOwnStandby == wasOwnStandby {
		return
	}
	standbys := plan.SelectStandbys(plan.roster, self.Region, plan.GetGroup(p.slot.viewerID), 1, placement.FarStandbyCount)
	if isOwnStandby {
		standbys = slices.Insert(standbys[:min(len(standbys), placement.FarStandbyCount)], 0, *self)
	}
	urls := make([]string, len(standbys))
	for index, standby := range standbys {
		urls[index] = standby.PublicURL
	}
	if len(urls) > 0 {
		header[api.HeaderStandby] = []string{strings.Join(urls, ", ")}
	}
}
