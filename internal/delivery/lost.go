package delivery

import (
	"net/netip"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/deliverypb"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
)

// minNoticeCount is the least number of servers that learn of a lost body. The smaller a region is,
// the more often it sends a viewer to another one.
const minNoticeCount = 32

// lostBodies maps a viewer's region, and then the key of a request, to the viewer's ID.
//
// A plain client takes a reset for a failure, and repeats its request at any server. Only a refusal tells
// it the cause. So its server announces the request from before the reset until its slot ends, and the
// server that refuses the repetition ends that slot. If the body completes, the request is not repeated.
type lostBodies map[string]map[uint64]uint64

// lostRequest is the latest announcement of a request. viewer has the ID and the server of its slot.
type lostRequest struct {
	viewer    token.Claims
	expiresAt time.Time
}

// addSlot requires added.mu.
func (l lostBodies) addSlot(added *slot) {
	for _, key := range added.lostKeys {
		if l[added.region] == nil {
			l[added.region] = make(map[uint64]uint64)
		}
		l[added.region][key] = added.viewerID
	}
}

// computeRequestKey identifies the request by its viewer, position and rendition. Without a token, joinAddress and userAgent stand
// for the viewer, unless the address is loopback, which is that of every client behind a local proxy.
func (p *poll) computeRequestKey(joinAddress netip.Addr, userAgent string) uint64 {
	joinAddress = joinAddress.Unmap()
	if joinAddress.IsValid() && !joinAddress.IsLoopback() {
		return xxh3.Hash(append(joinAddress.AsSlice(), p.Stream...)) ^ xxh3.HashString(userAgent+p.Rendition)
	}
	return p.claims.ViewerID + p.after + xxh3.HashString(p.Rendition)
}

// announceLostBodies tells the servers that are nearest to each region, including all of that region. In a congested
// network bodies are late on every link, and each server would tell all others.
func (s *Service) announceLostBodies(lost lostBodies) {
	roster := s.options.Roster.GetRoster()
	for region, viewerIDs := range lost {
		s.recordLostBodies(s.options.Self.ID, viewerIDs)
		if s.isNetworkCongested() {
			continue
		}
		if _, isKnown := roster.GetCoordinates(region); !isKnown {
			region = s.options.Self.Region
		}
		serverCount := max(len(roster.ListMembers(cluster.RoleServer, region)), minNoticeCount)
		for _, other := range s.listNearestServers(roster, region, serverCount, 1) {
			s.sendLostBodies(other.ID, viewerIDs)
		}
	}
}

// requestLostBodies covers the time from this server's start to the next repetition of the notices.
func (s *Service) requestLostBodies() {
	for _, other := range s.listNearestServers(s.options.Roster.GetRoster(), s.options.Self.Region, 1, placement.FarStandbyCount) {
		s.sendLostBodies(other.ID, nil)
	}
}

// listNearestServers returns up to nearCount other servers, from region onward, and then the first of each of farCount further regions.
func (s *Service) listNearestServers(roster *cluster.Roster, region string, nearCount, farCount int) []cluster.Member {
	regions, self := append([]string{region}, roster.ListNearestRegions(region)...), token.Claims{Server: s.options.Self.ID}
	servers := SelectMembers(roster, cluster.RoleServer, regions, self, nearCount)
	for range farCount {
		regions = slices.DeleteFunc(regions, func(region string) bool {
			return slices.ContainsFunc(servers, func(server cluster.Member) bool { return server.Region == region })
		})
		servers = append(servers, SelectMembers(roster, cluster.RoleServer, regions, self, 1)...)
	}
	return servers
}

func (s *Service) sendLostBodies(to cluster.NodeID, viewerIDs map[uint64]uint64) {
	s.sendMessage(to, &deliverypb.SlotMessage{
		Kind: &deliverypb.SlotMessage_LostBodies{LostBodies: &deliverypb.LostBodies{ViewerIds: viewerIDs}},
	})
}

// recordLostBodies answers an empty notice with all that this server knows.
func (s *Service) recordLostBodies(server cluster.NodeID, viewerIDs map[uint64]uint64) {
	if len(viewerIDs) == 0 {
		for key, request := range s.lostRequests.Range {
			s.sendLostBodies(server, map[uint64]uint64{key.(uint64): request.(*lostRequest).viewer.ViewerID})
		}
	}
	expiresAt := time.Now().Add(timeouts.SilenceTimeout)
	for key, viewerID := range viewerIDs {
		s.lostRequests.Store(key, &lostRequest{token.Claims{ViewerID: viewerID, Server: server}, expiresAt})
	}
}

func (s *Service) expireLostRequests(now time.Time) {
	for key, request := range s.lostRequests.Range {
		if !now.Before(request.(*lostRequest).expiresAt) {
			s.lostRequests.CompareAndDelete(key, request)
		}
	}
}

// refuseLostRequest returns a refusal if the request repeats one that was announced.
func (p *poll) refuseLostRequest() error {
	request, isLost := p.service.lostRequests.LoadAndDelete(p.requestKey)
	if !isLost || !p.receivedAt.Before(request.(*lostRequest).expiresAt) {
		return nil
	}
	p.service.ReleaseSlot(request.(*lostRequest).viewer)
	return p.newSlowLinkProblem("the previous body of stream %s missed its deadline on this link",
		p.Stream).WithRetryAfter(timeouts.SlowLinkRetryDelay)
}
