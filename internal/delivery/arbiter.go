package delivery

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/deliverypb"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/token"
)

// A viewer can keep any number of old tokens valid, and each names another server. So every slot is registered, for
// as long as it lives, with the arbiters of its viewer ID. They end the older of two slots.
const (
	// arbiterCount covers one failure that the roster does not show yet.
	arbiterCount         = 2
	registrationInterval = timeouts.SlotLease
	// maxRegistrationCount limits the size of one message.
	maxRegistrationCount = 1024
	// regionMask selects the bits of a viewer ID that name the region of its arbiters. The lowest bits
	// choose its servers, and the highest its offset in a raid.
	regionMask = 0xfff << 32
)

// newViewerID returns an odd ID whose arbiters are in region. The token's signature protects the ID, so it need not be unpredictable.
func newViewerID(region string) uint64 {
	return rand.Uint64()&^regionMask | xxh3.HashString(region)&regionMask | 1
}

// selectArbiters depends on nothing but the roster and the ID, which all tokens of a viewer share.
func selectArbiters(roster *cluster.Roster, viewerID uint64) []cluster.Member {
	if len(roster.ListRegions()) == 0 {
		return nil
	}
	home := slices.MinFunc(roster.ListRegions(), func(left, right string) int {
		return cmp.Compare((xxh3.HashString(left)^viewerID)&regionMask, (xxh3.HashString(right)^viewerID)&regionMask)
	})
	return SelectMembers(roster, cluster.RoleServer, append([]string{home}, roster.ListNearestRegions(home)...), token.Claims{ViewerID: viewerID}, arbiterCount)
}

// registration is the period since a server last became a viewer's server.
type registration struct {
	id        uint64
	startedAt time.Time
}

func newRegistration() registration { return registration{rand.Uint64() | 1, time.Now()} }

// arbiter knows the newest slot of each viewer for which this server is an arbiter.
type arbiter struct {
	mu      sync.Mutex // Guards records.
	records map[uint64]slotRecord
}

type slotRecord struct {
	registration
	server    cluster.NodeID
	expiresAt time.Time
}

// storeRecord keeps the newer of added and the viewer's record. older is the other one, or zero if both have one server.
func (a *arbiter) storeRecord(viewerID uint64, added slotRecord) (older, newer slotRecord) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if older, newer = a.records[viewerID], added; older.server == added.server {
		older = slotRecord{}
	} else if added.startedAt.Before(older.startedAt) {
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
	registered.applyUpdate(func(registered *slot) { registered.registration = newRegistration() })
	s.sendRegistrations(registered)
}

// repeatRegistrations keeps the records from expiring, and covers lost messages and changes of the roster.
func (s *Service) repeatRegistrations() {
	var slots []*slot
	for _, value := range s.slots.slots.Range {
		slots = append(slots, value.(*slot))
	}
	s.sendRegistrations(slots...)
}

func (s *Service) sendRegistrations(slots ...*slot) {
	roster, batches := s.options.Roster.GetRoster(), map[cluster.NodeID][]*deliverypb.Registration{}
	for _, registered := range slots {
		var current registration
		if registered.applyUpdate(func(registered *slot) { current = registered.registration }); current.id == 0 {
			continue
		}
		encoded := &deliverypb.Registration{ViewerId: registered.viewerID, Id: current.id, AgeNanoseconds: int64(time.Since(current.startedAt))}
		for _, member := range selectArbiters(roster, registered.viewerID) {
			batches[member.ID] = append(batches[member.ID], encoded)
		}
	}
	for server, batch := range batches {
		if server == s.options.Self.ID {
			s.recordRegistrations(server, batch)
			continue
		}
		for chunk := range slices.Chunk(batch, maxRegistrationCount) {
			s.sendMessage(server, &deliverypb.SlotMessage{Kind: &deliverypb.SlotMessage_Registrations{Registrations: &deliverypb.Registrations{Slots: chunk}}})
		}
	}
}

func (s *Service) recordRegistrations(server cluster.NodeID, registrations []*deliverypb.Registration) {
	now := time.Now()
	for _, received := range registrations {
		older, newer := s.arbiter.storeRecord(received.ViewerId, slotRecord{
			registration{received.Id, now.Add(-time.Duration(received.AgeNanoseconds))}, server, now.Add(registrationInterval + timeouts.SilenceTimeout),
		})
		switch older.server {
		case "":
		case s.options.Self.ID:
			s.dropSupersededSlot(received.ViewerId, older.id, newer.server)
		default:
			superseded := &deliverypb.Superseded{RegistrationId: older.id, Server: string(newer.server)}
			s.sendMessage(older.server, &deliverypb.SlotMessage{ViewerId: received.ViewerId, Kind: &deliverypb.SlotMessage_Superseded{Superseded: superseded}})
		}
	}
}

// dropSupersededSlot relocates the viewer to server, unless it has returned since the registration registrationID.
func (s *Service) dropSupersededSlot(viewerID, registrationID uint64, server cluster.NodeID) {
	var superseded *slot
	var isAbandoned bool
	s.slots.updateSlot(viewerID, func(current *slot) {
		if current.registration.id == registrationID && current.formerServer == "" {
			superseded, isAbandoned = current, current.departure.abandonedTarget == server
		}
	})
	if isAbandoned { // As in isOutdatedArrival.
		s.registerSlot(superseded)
	} else if superseded != nil {
		s.relocateViewer(viewerID, server)
	}
}
