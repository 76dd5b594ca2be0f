package delivery

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/zeebo/xxh3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/deliverypb"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/token"
)

// resetNoticeCount is the least number of servers that learn of a reset. The smaller a region is,
// the more often it sends a viewer to another one.
const resetNoticeCount = 32

// computeJoinKey identifies the joins of one stream from one address. It returns 0 for loopback,
// which is the address of every client behind a local proxy.
func computeJoinKey(address netip.Addr, stream string) uint64 {
	if address = address.Unmap(); !address.IsValid() || address.IsLoopback() {
		return 0
	}
	return xxh3.Hash(append(address.AsSlice(), stream...))
}

// announceReset makes the servers that are nearest to the viewer's region, including all of that region,
// refuse its next request. A client may take a reset for the failure of its server, and would then go
// from server to server and never learn the cause.
func (s *Service) announceReset(viewerID, joinKey uint64, region string) {
	s.recordReset(viewerID, joinKey)
	message := &deliverypb.SlotMessage{ViewerId: viewerID, Kind: &deliverypb.SlotMessage_BodyReset{BodyReset: &deliverypb.BodyReset{JoinKey: joinKey}}}
	self, roster := &s.options.Self, s.options.Roster.GetRoster()
	if _, isKnown := roster.GetCoordinates(region); !isKnown {
		region = self.Region
	}
	serverCount := max(len(roster.ListMembers(cluster.RoleServer, region)), resetNoticeCount)
	for _, other := range SelectStandbys(roster, region, token.Claims{ViewerID: viewerID, Server: self.ID}, serverCount) {
		s.sendMessage(other.ID, message)
	}
}

// recordReset remembers a reset for as long as a resume may take.
func (s *Service) recordReset(viewerID, joinKey uint64) {
	resetAt := time.Now()
	for _, key := range []uint64{viewerID, cmp.Or(joinKey, viewerID)} {
		s.resetViewers.Store(key, resetAt)
		time.AfterFunc(timeouts.FreshnessBound, func() { s.resetViewers.CompareAndDelete(key, resetAt) })
	}
}

// checkReset returns one refusal for each reset that was announced.
func (p *poll) checkReset() error {
	if _, wasReset := p.service.resetViewers.LoadAndDelete(cmp.Or(p.joinKey, p.viewer.claims.ViewerID)); wasReset {
		return p.service.newSlowLinkProblem("the previous body of stream %s missed its deadline on this link", p.request.Stream)
	}
	return nil
}
