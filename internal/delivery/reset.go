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

// maxResetNoticeRate bounds the resets a second that a server announces. More than that are the
// result of a shortage, which the messages would add to.
const maxResetNoticeRate = 10

// computeJoinKey identifies the joins of one stream from one address. It returns 0 for loopback,
// which is the address of every client behind a local proxy.
func computeJoinKey(address netip.Addr, stream string) uint64 {
	if address = address.Unmap(); !address.IsValid() || address.IsLoopback() {
		return 0
	}
	return xxh3.Hash(append(address.AsSlice(), stream...))
}

// announceReset makes the region's servers refuse the viewer's next request. A client may take a
// reset for the failure of its server, and would then go from server to server and never learn the cause.
func (s *Service) announceReset(viewerID, joinKey uint64) {
	s.recordReset(viewerID, joinKey)
	if !s.resetNotices.Allow() {
		return
	}
	message := &deliverypb.SlotMessage{ViewerId: viewerID, Kind: &deliverypb.SlotMessage_BodyReset{BodyReset: &deliverypb.BodyReset{JoinKey: joinKey}}}
	self, roster := &s.options.Self, s.options.Roster.GetRoster()
	regionSize := len(roster.ListMembers(cluster.RoleServer, self.Region))
	for _, other := range SelectStandbys(roster, self.Region, token.Claims{ViewerID: viewerID, Server: self.ID}, regionSize) {
		s.sendMessage(other.ID, message)
	}
}

// recordReset remembers a reset for as long as a resume takes.
func (s *Service) recordReset(viewerID, joinKey uint64) {
	for _, key := range []uint64{viewerID, cmp.Or(joinKey, viewerID)} {
		s.resetViewers.Store(key, nil)
		time.AfterFunc(timeouts.HeaderDeadline, func() { s.resetViewers.Delete(key) })
	}
}

// checkReset returns one refusal for each reset that was announced.
func (p *poll) checkReset() error {
	if _, wasReset := p.service.resetViewers.LoadAndDelete(cmp.Or(p.joinKey, p.viewer.claims.ViewerID)); wasReset {
		return p.service.newSlowLinkProblem("the previous body of stream %s missed its deadline on this link", p.request.Stream)
	}
	return nil
}
