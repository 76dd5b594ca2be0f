package delivery

import (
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

// announceReset makes the region's servers refuse the viewer's next request. A plain client takes a
// reset for the failure of its server, so it would go from server to server and never learn the cause.
func (s *Service) announceReset(viewerID, joinKey uint64) {
	s.recordReset(joinKey)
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

// recordReset remembers key, which is a viewer ID or a join key, for as long as a resume takes.
func (s *Service) recordReset(key uint64) {
	if key != 0 {
		s.resetViewers.Store(key, nil)
		time.AfterFunc(timeouts.HeaderDeadline, func() { s.resetViewers.Delete(key) })
	}
}

// checkReset returns one refusal for each reset that was announced for a viewer without a slot here.
func (p *poll) checkReset() error {
	key := p.viewer.claims.ViewerID
	if p.request.Token == "" {
		key = computeJoinKey(p.viewer.address, p.request.Stream)
	}
	if _, wasReset := p.service.resetViewers.LoadAndDelete(key); wasReset {
		return p.service.newSlowLinkProblem("the previous body of stream %s missed its deadline on this link", p.request.Stream)
	}
	return nil
}
