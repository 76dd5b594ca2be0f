package delivery

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
)

// FarStandbyCount standbys in other regions let a viewer resume in time after two regions have failed.
const FarStandbyCount = 2

// SelectStandbys returns up to nearCount servers for a viewer of region to resume at, the nearest
// first, and then one of each of farCount further regions.
func SelectStandbys(roster *cluster.Roster, region string, viewer token.Claims, nearCount, farCount int) []cluster.Member {
	regions := append([]string{region}, roster.ListNearestRegions(region)...)
	standbys := SelectMembers(roster, cluster.RoleServer, regions, viewer, nearCount)
	for range farCount {
		regions = slices.DeleteFunc(regions, func(region string) bool {
			return slices.ContainsFunc(standbys, func(standby cluster.Member) bool { return standby.Region == region })
		})
		standbys = append(standbys, SelectMembers(roster, cluster.RoleServer, regions, viewer, 1)...)
	}
	return standbys
}

// SelectMembers returns up to count available members other than viewer.Server, from the first of
// regions onward. The viewer ID spreads the audience of one server over its region.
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
			if selected = append(selected, member); len(selected) == count {
				return selected
			}
		}
	}
	return selected
}

func isAvailable(member cluster.Member) bool { return member.Live && member.AcceptsClients() }

// setStandbyHeader names the viewer's standby servers in its first response, and after a change of the membership.
// Ahead of a planned move the first one is this server, to which the viewer returns if the target fails.
func (p *poll) setStandbyHeader(header http.Header) {
	self, roster := &p.service.options.Self, p.service.options.Roster.GetRoster()
	p.slot.mu.Lock()
	wasOwnStandby, isOwnStandby := p.slot.departure.isOwnStandby, p.slot.lease.GetMoveTarget(time.Now()) != ""
	p.slot.departure.isOwnStandby = isOwnStandby
	p.slot.mu.Unlock()
	if p.slot.standbyRoster.Swap(roster) == roster && isOwnStandby == wasOwnStandby {
		return
	}
	standbys := SelectStandbys(roster, self.Region, token.Claims{ViewerID: p.slot.viewerID, Server: self.ID}, 1, FarStandbyCount)
	if isOwnStandby {
		standbys = slices.Insert(standbys[:min(len(standbys), FarStandbyCount)], 0, *self)
	}
	urls := make([]string, len(standbys))
	for index, standby := range standbys {
		urls[index] = standby.PublicURL
	}
	if len(urls) > 0 {
		header[api.HeaderStandby] = []string{strings.Join(urls, ", ")}
	}
}
