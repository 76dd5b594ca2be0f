package delivery

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/deliverypb"
	"bitlark.example/bitlark/internal/timeouts"
)

// A viewer can keep any number of old tokens valid, and each names another server. So every slot is registered, for
// as long as it lives, with the arbiters of its viewer ID. Those only tell one of two servers of the other. A slot ends
// when its server hears from a competitor of a higher rank, so no delay or order of messages can end both.
const (
	// arbiterCount covers one failure that the roster does not show yet.
	arbiterCount         = 2
	registrationInterval = timeouts.SlotLease
	// arbiterGroupSize servers share their arbiters. Moved and displaced viewers would otherwise connect each server
	// to most others (journal/cost-of-a-delivery.md).
	arbiterGroupSize = 16
	// maxRegistrationCount limits the size of one message.
	maxRegistrationCount = 1024
	// regionMask selects the bits of a viewer ID that name the region of its arbiters, and indexMask those with the index
	// of its first server there. The lowest bits choose its servers, and the highest its offset in a raid.
	regionMask = 0xfff << 32
	indexShift = 20
	indexMask  = 0xfff << indexShift
	// sequenceMultiplier is odd, so it permutes the sequence numbers of a process, and spreads them over all bits.
	sequenceMultiplier = 0x9e3779b97f4a7c15
)

// newViewerID returns an odd ID that has the arbiters of self. So a server registers its
// own viewers on two connections, however large its region is. The 39 free bits repeat only after as many IDs. The
// token's signature protects the ID, so it need not be unpredictable.
func (a *arbiter) newViewerID(roster *cluster.Roster, self *cluster.Member) uint64 {
	servers := roster.ListMembers(cluster.RoleServer, self.Region)
	index := sort.Search(len(servers), func(index int) bool { return servers[index].ID >= self.ID })
	free := (uint64(self.BootID) + a.issuedCount.Add(1)) * sequenceMultiplier
	const lowBitCount = indexShift - 1
	return free>>lowBitCount<<44 | xxh3.HashString(self.Region)&regionMask |
		uint64(index)<<indexShift&indexMask | free&(1<<lowBitCount-1)<<1 | 1
}

// selectArbiters returns the first available server of the viewer's group, and that of the next group. It depends on
// nothing but the roster and the ID, which all tokens of a viewer share.
func selectArbiters(roster *cluster.Roster, viewerID uint64) (arbiters []cluster.Member) {
	if len(roster.ListRegions()) == 0 {
		return nil
	}
	home := slices.MinFunc(roster.ListRegions(), func(left, right string) int {
		return cmp.Compare((xxh3.HashString(left)^viewerID)&regionMask, (xxh3.HashString(right)^viewerID)&regionMask)
	})
	regions := append([]string{home}, roster.ListNearestRegions(home)...)
	groupCount := uint64(max(len(roster.ListMembers(cluster.RoleServer, home))-1, 0)/arbiterGroupSize + 1)
	for offset := range uint64(arbiterCount) {
		group := ((viewerID&indexMask>>indexShift)/arbiterGroupSize + offset) % groupCount
		candidates := SelectMembers(roster, cluster.RoleServer, regions, token.Claims{ViewerID: group * arbiterGroupSize << 1}, arbiterCount)
		candidates = slices.DeleteFunc(candidates, func(candidate cluster.Member) bool {
			return slices.ContainsFunc(arbiters, func(selected cluster.Member) bool { return selected.ID == candidate.ID })
		})
		arbiters = append(arbiters, candidates[:min(len(candidates), 1)]...)
	}
	return arbiters
}

// rankedSlot names a slot. rank is when its server last became the viewer's, by that server's wall clock. All
// servers must agree on the order, which ages would not give. A wrong clock only lets the older slot win.
type rankedSlot struct {
	server cluster.NodeID
	rank   uint64
}

func newRank() uint64 { return uint64(time.Now().UnixNano()) }

func (r rankedSlot) isBelow(other rankedSlot) bool {
	return cmp.Or(cmp.Compare(r.rank, other.rank), cmp.Compare(r.server, other.server)) < 0
}

// arbiter knows the newest slot of each viewer for which this server is an arbiter.
type arbiter struct {
	issuedCount atomic.Uint64 // Of newViewerID.

	mu      sync.Mutex // Guards records.
	records map[uint64]slotRecord
}

type slotRecord struct {
	rankedSlot
	expiresAt time.Time
}

// storeRecord keeps the newer of added and the viewer's record. older is the other one, or zero if both have one server.
func (a *arbiter) storeRecord(viewerID uint64, added slotRecord) (older, newer slotRecord) {
	a.mu.Lock()
	defer a.mu.Unlock()
	older, newer = a.records[viewerID], added
	if older.server == added.server {
		older = slotRecord{}
	} else if added.isBelow(older.rankedSlot) {
		older, newer = added, older
	}
	if a.records == nil {
		a.records = map[uint64]slotRecord{}
	}
	a.records[viewerID] = newer
	return older, newer
}

func (a *arbiter) expireRecords(now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.records, func(_ uint64, record slotRecord) bool { return now.After(record.expiresAt) })
}

// registerSlot makes registered the newest slot of its viewer.
func (s *Service) registerSlot(registered *slot) {
	registered.applyUpdate(func(registered *slot) { registered.rank = newRank() })
	s.sendRegistrations(registered)
}

// repeatRegistrations keeps the records from expiring, and covers lost messages and changes of the roster.
func (s *Service) repeatRegistrations() { s.sendRegistrations(s.slots.listSlots()...) }

func (s *Service) sendRegistrations(slots ...*slot) {
	roster, batches := s.options.Roster.GetRoster(), map[cluster.NodeID][]*deliverypb.Registration{}
	arbitersByHome := map[uint64][]cluster.Member{} // Most viewers have joined at one server.
	for _, registered := range slots {
		encoded := &deliverypb.Registration{ViewerId: registered.viewerID}
		registered.applyUpdate(func(registered *slot) { encoded.Rank = registered.rank })
		if encoded.Rank == 0 {
			continue
		}
		home := registered.viewerID & (regionMask | indexMask)
		if arbitersByHome[home] == nil {
			arbitersByHome[home] = selectArbiters(roster, home)
		}
		for _, member := range arbitersByHome[home] {
			batches[member.ID] = append(batches[member.ID], encoded)
		}
	}
	for server, batch := range batches {
		if server == s.options.Self.ID {
			s.recordRegistrations(server, batch)
			continue
		}
		for chunk := range slices.Chunk(batch, maxRegistrationCount) {
			s.sendMessage(server, &deliverypb.SlotMessage{
				Kind: &deliverypb.SlotMessage_Registrations{Registrations: &deliverypb.Registrations{Slots: chunk}},
			})
		}
	}
}

func (s *Service) recordRegistrations(server cluster.NodeID, registrations []*deliverypb.Registration) {
	expiresAt := time.Now().Add(registrationInterval + timeouts.SilenceTimeout)
	for _, received := range registrations {
		switch older, newer := s.arbiter.storeRecord(received.ViewerId, slotRecord{rankedSlot{server, received.Rank}, expiresAt}); {
		case older.server == "":
		case newer.server == s.options.Self.ID:
			s.contestSlot(received.ViewerId, older.server)
		default:
			competitor := &deliverypb.Competitor{Server: string(older.server)}
			s.sendMessage(newer.server, &deliverypb.SlotMessage{
				ViewerId: received.ViewerId, Kind: &deliverypb.SlotMessage_Competitor{Competitor: competitor},
			})
		}
	}
}

// getRank returns 0 unless the viewer has a committed slot here that is not the target of a move.
func (s *Service) getRank(viewerID uint64) (rank uint64) {
	s.slots.updateSlot(viewerID, func(current *slot) {
		if current.formerServer == "" {
			rank = current.rank
		}
	})
	return rank
}

// contestSlot tells competitor of the viewer's slot here, and reports whether there is one with a rank.
func (s *Service) contestSlot(viewerID uint64, competitor cluster.NodeID) bool {
	rank := s.getRank(viewerID)
	if rank != 0 {
		s.sendMessage(competitor, &deliverypb.SlotMessage{
			ViewerId: viewerID, Kind: &deliverypb.SlotMessage_Contest{Contest: &deliverypb.Contest{Rank: rank}},
		})
	}
	return rank != 0
}

func (s *Service) handleContest(viewerID uint64, competitor rankedSlot) {
	if own := (rankedSlot{s.options.Self.ID, s.getRank(viewerID)}); own.rank != 0 && own.isBelow(competitor) {
		s.relocateViewer(viewerID, competitor.server)
	} else {
		s.contestSlot(viewerID, competitor.server)
	}
}
