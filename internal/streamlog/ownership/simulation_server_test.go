package ownership_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
)

const (
	leaseTTL        = 10 * time.Second
	metadataTimeout = 3 * time.Second
)

var errInjected = errors.New("injected error")

type disk map[segmentlog.Key]segmentlog.Entry

// server implements ownership.Effects and ownership.Membership for one simulated machine.
type server struct {
	sim    *simulation
	member cluster.Member
	node   *ownership.Node // Nil while the process is down.

	// stoppedBootIDs are the earlier processes since the last start with an empty disk.
	stoppedBootIDs []cluster.BootID
	// isNewMachine makes the next process start without stoppedBootIDs, as a duplicate does, or one after a reboot.
	isNewMachine bool

	disk disk
	// residue holds deleted entries and failed writes, which may reappear after a restart.
	residue  disk
	snapshot disk // What a rollback restores.

	evidence
	roster      *cluster.Roster
	lastContact time.Time
	// lastAssignedNumber is the highest number that the server has started to write.
	lastAssignedNumber  uint64
	lastPrepared        *logpb.Prepared
	sentTailReportCount int

	pausedUntil, diskFailsUntil, diskHangsUntil, metadataCutUntil time.Time
	sendCutUntil, receiveCutUntil, linkBusyUntil                  time.Time
	rosterFrozenUntil                                             time.Time
	draining                                                      bool
	// dropsActivations makes the server learn of records only from the metadata store.
	dropsActivations bool
	// routes overrides, for this sender, the machine that has a server ID.
	routes map[cluster.NodeID]*server
}

func newServer(sim *simulation, index, region int) *server {
	id := fmt.Sprintf("s%d", index)
	known := evidence{entryRevisions: make(map[segmentlog.Key]int64)}
	return &server{sim: sim, evidence: known, disk: disk{}, residue: disk{}, snapshot: disk{}, member: cluster.Member{
		ID: cluster.NodeID(id), Role: cluster.RoleServer, Region: fmt.Sprintf("r%d", region), PeerAddress: id + ":1",
	}}
}

func isCommitMarker(key segmentlog.Key) bool { return key.Epoch == 0 }

func (d disk) listKeys() []segmentlog.Key {
	return slices.SortedFunc(maps.Keys(d), func(a, b segmentlog.Key) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Number, b.Number))
	})
}

func (s *server) startProcess() {
	sim := s.sim
	for _, key := range s.residue.listKeys() {
		if _, found := s.disk[key]; !found && sim.drawChance(0.5) {
			s.disk[key] = s.residue[key]
			sim.recordWrite(s, s.disk[key])
		}
	}
	clear(s.residue)
	var entries []segmentlog.Entry
	for _, key := range s.disk.listKeys() {
		entries = append(entries, s.disk[key])
	}
	if s.stoppedBootIDs = append(s.stoppedBootIDs, s.member.BootID); len(entries) == 0 && s.heldStreams == nil || s.isNewMachine {
		s.stoppedBootIDs, s.isNewMachine = nil, false
	}
	s.member.BootID++
	s.checkpoint = metadata.Checkpoint{}
	s.draining, s.pausedUntil, s.lastContact, s.roster = false, time.Time{}, time.Time{}, cluster.NewRoster(nil)
	node, err := ownership.NewNode(sim.now, ownership.Options{
		Self: metadata.Holder{ID: s.member.ID, BootID: s.member.BootID}, Membership: s, Effects: s,
		Random: rand.New(rand.NewPCG(sim.random.Uint64(), 0)), Entries: entries, HeldStreams: s.heldStreams, StoppedBootIDs: s.stoppedBootIDs, MaxSegmentBytes: maxSegmentBytes,
	})
	if err != nil {
		panic(err)
	}
	node.EnterGeneration(sim.minNumber)
	s.node, s.member.Live = node, false
	s.runTick(node)
}

func (s *server) runTick(node *ownership.Node) {
	s.renewLease()
	node.ObserveQueueDelay(s.sim.now, s.sim.queueDelay)
	node.HandleTick(s.sim.now)
	if err := node.CheckSteadyStreams(); err != nil {
		s.sim.reportViolation("%v", err)
	}
	s.scheduleCall(ownership.TickInterval+s.sim.drawDuration(time.Millisecond), s.runTick)
}

// renewLease also expires the leases of other servers, as the metadata store would.
func (s *server) renewLease() {
	sim := s.sim
	if !s.reachesMetadata() {
		return
	}
	s.verifyStore()
	s.lastContact = sim.now
	changed := false
	for _, other := range sim.servers {
		isLive := other == s || (other.member.Live && (sim.now.Sub(other.lastContact) < leaseTTL || sim.now.Sub(sim.metadataDownUntil) < leaseTTL))
		changed = changed || isLive != other.member.Live || other.draining != other.member.Draining
		other.member.Live, other.member.Draining = isLive, other.draining
	}
	if changed {
		var members []cluster.Member
		for _, other := range sim.servers {
			members = append(members, other.member)
		}
		sim.roster = cluster.NewRoster(members)
	}
	if !sim.now.Before(s.rosterFrozenUntil) {
		s.roster = sim.roster
	}
}

func (s *server) GetRoster() *cluster.Roster { return s.roster }
func (s *server) GetLastContact() time.Time  { return s.lastContact }

func (s *server) reachesMetadata() bool {
	now := s.sim.now
	return now.After(s.sim.metadataDownUntil) && now.After(s.metadataCutUntil) && now.After(s.sendCutUntil) && now.After(s.receiveCutUntil)
}

func (s *server) isRunning() bool { return s.node != nil && !s.sim.now.Before(s.pausedUntil) }

// scheduleCall calls the current process after delay, or after its pause, unless it has crashed.
func (s *server) scheduleCall(delay time.Duration, call func(*ownership.Node)) {
	node := s.node
	s.sim.scheduleEvent(delay, func() {
		switch {
		case node == nil || s.node != node:
		case !s.isRunning():
			s.scheduleCall(s.pausedUntil.Sub(s.sim.now)+s.sim.drawDuration(time.Millisecond), call)
		default:
			call(node)
		}
	})
}

func (s *server) SendMessage(to cluster.NodeID, message *logpb.Message, payload []byte) {
	sim, target := s.sim, cmp.Or(s.routes[to], s.sim.findServer(to))
	if message.GetTailReport() != nil && target != s {
		s.sentTailReportCount++
	}
	s.lastPrepared = cmp.Or(message.GetPrepared(), s.lastPrepared)
	if len(payload) > 0 && target != s {
		sim.sentBodyCount++
	}
	if target.dropsActivations && message.GetActivate() != nil {
		return
	}
	// Servers on the cut side of a partition still reach each other.
	isCut := func(a, b *server) bool { return sim.now.Before(a.sendCutUntil) && !sim.now.Before(b.sendCutUntil) }
	if isCut(s, target) || sim.now.Before(sim.linksCutUntil[[2]*server{s, target}]) || (sim.now.Before(target.receiveCutUntil) && !sim.now.Before(s.receiveCutUntil)) || sim.drawChance(sim.lossProbability) {
		return
	}
	for isSent := false; !isSent || sim.drawChance(sim.lossProbability); isSent = true {
		sim.scheduleEvent(sim.drawDelay()+sim.queueDelay, func() {
			target.scheduleCall(0, func(node *ownership.Node) { node.HandleMessage(sim.now, s.member.ID, message, payload) })
		})
	}
}

func (s *server) SendStored(to cluster.NodeID, message *logpb.Message, key segmentlog.Key) {
	s.scheduleCall(s.sim.drawDuration(10*time.Millisecond), func(node *ownership.Node) {
		if fetched := message.GetFetched(); fetched != nil && s.sim.now.Before(s.linkBusyUntil) {
			fetched.Segment, fetched.Busy = nil, true
			s.SendMessage(to, message, nil)
		} else if stored, found := s.disk[key]; found {
			s.SendMessage(to, message, stored.Body)
		} else {
			node.HandleDamage(s.sim.now, key)
		}
	})
}

func (s *server) WriteEntry(entry segmentlog.Entry) {
	sim := s.sim
	if s.residue[entry.Key] = entry; !isCommitMarker(entry.Key) {
		sim.startedWrite = content{entry.Number, string(entry.Body)}
		sim.checkSingleOwner(s, entry)
		s.recordEntryRevision(entry.Key)
	}
	sim.interruptSave(s)
	s.scheduleCall(max(s.diskHangsUntil.Sub(sim.now), 0)+sim.drawDelay(), func(node *ownership.Node) {
		if sim.now.Before(s.diskFailsUntil) {
			node.HandleWriteResult(sim.now, entry.Key, errInjected)
			return
		}
		s.disk[entry.Key] = entry
		sim.recordWrite(s, entry)
		sim.interruptSave(s)
		node.HandleWriteResult(sim.now, entry.Key, nil)
	})
}

func (s *server) DeleteEntry(key segmentlog.Key) {
	if stored, found := s.disk[key]; found {
		s.residue[key] = stored
		delete(s.disk, key)
	}
}

// callMetadata applies an operation after a delay, even if the caller has timed out or crashed.
func (s *server) callMetadata(apply func(), complete func(node *ownership.Node, err error)) {
	sim, node, isCompleted := s.sim, s.node, false
	finish := func(err error) func(*ownership.Node) {
		return func(current *ownership.Node) {
			if !isCompleted && current == node {
				isCompleted = true
				complete(node, err)
			}
		}
	}
	s.scheduleCall(metadataTimeout, finish(errInjected))
	if s.reachesMetadata() {
		minNumber := sim.minNumber
		sim.scheduleEvent(sim.drawDelay(), func() {
			if minNumber != sim.minNumber || !s.verifyStore() {
				return
			}
			apply()
			if s.reachesMetadata() && !sim.drawChance(sim.lossProbability) {
				s.scheduleCall(sim.drawDelay(), finish(nil))
			}
		})
	}
}

func (s *server) ReadRecord(stream string) {
	var current metadata.StreamRecord
	s.callMetadata(func() { current = s.sim.record }, func(node *ownership.Node, err error) {
		node.HandleReadResult(s.sim.now, stream, current, err)
	})
}

func (s *server) SwapRecord(record metadata.StreamRecord, options metadata.SwapOptions) {
	sim := s.sim
	var current metadata.StreamRecord
	var swapped bool
	if sim.nextSwapPause > 0 {
		s.pausedUntil, sim.nextSwapPause = sim.now.Add(sim.nextSwapPause), 0
		s.scheduleCall(0, func(*ownership.Node) { s.SwapRecord(record, options) })
		return
	}
	if sim.failsAtNextSwap {
		sim.failsAtNextSwap, sim.metadataDownUntil = false, sim.now.Add(time.Hour)
	}
	if sim.record.Store.IsReadOnly {
		sim.refusedSwapCount++
		s.scheduleCall(sim.drawDelay(), func(node *ownership.Node) { node.HandleSwapResult(sim.now, record.Stream, current, false, errInjected) })
		return
	}
	s.callMetadata(func() {
		isOutdated := (options.IsUnsealed || options.GrantsNumbers) && record.Store.ColdStartMinimum != sim.record.Store.ColdStartMinimum
		record.Store = sim.record.Store
		if swapped = record.Revision == sim.record.Revision && !isOutdated && !slices.ContainsFunc(options.ExpiredHolders, sim.hasLease) &&
			!slices.ContainsFunc(options.RemovedHolders, sim.isRegistered); swapped {
			sim.recordForcedFailover(record)
			s.storeRecord(record)
			sim.checkRanges(record)
			if last := len(record.Ranges) - 1; last >= 0 && record.Ranges[last].Unresolved {
				sim.unresolvedRanges = append(sim.unresolvedRanges, record.Ranges[last])
			}
			sim.logEvent("%s swaps epoch %d: %v %v broadcast %q first %d ranges %v", s.member.ID, record.Epoch, record.Owner, record.Backup,
				record.BroadcastID, record.FirstNumber, record.Ranges)
		}
		current = sim.record
	}, func(node *ownership.Node, err error) {
		node.HandleSwapResult(sim.now, record.Stream, current, swapped, err)
	})
	sim.interruptTakeover(s)
}

func (s *server) ReportEpoch(_ metadata.StreamRecord, reason ownership.Reason) {
	s.sim.reasonCounts[reason]++
	s.sim.logEvent("%s reports reason %s", s.member.ID, reason)
}

func (s *server) PublishSegment(_ cluster.StreamLocation, saved *segment.Segment) {
	body := string(saved.Body)
	if saved.IsGap {
		body = describeGap(saved.Info)
	}
	s.sim.checkOrder(saved.Info)
	s.sim.checkSharedFacts(saved.Info, body)
	s.sim.useRendition(saved.RenditionRef, func() {
		s.sim.checkExposure(s, saved.Number, body)
		s.sim.checkPublishedSums(saved)
		s.sim.maxSavedAtError = max(s.sim.maxSavedAtError, saved.SavedAt.Sub(s.sim.byNumber[saved.Number].at))
	})
}

func (s *server) PublishProof(_ cluster.StreamLocation, proof segment.Proof) {
	s.sim.useRendition(proof.RenditionRef, func() { s.sim.checkProof(s, proof) })
}

func (s *server) WithdrawOrigin(string) {}
