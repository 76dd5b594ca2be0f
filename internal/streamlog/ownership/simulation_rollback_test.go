package ownership_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
)

const restoredNumberFloor = 1 << 40

// storeState is the content of the metadata store.
type storeState struct {
	record          metadata.StreamRecord
	writerRevisions map[metadata.Writer]int64
	isFenced        bool
}

// store applies the rules of package metadata to the checkpoints that the real nodes report.
type store struct {
	storeState
	// earlierStates has the state before each swap. The first is the empty store.
	earlierStates []storeState
	trustedAt     time.Time
	minNumber     uint64
}

// evidence is what one server knows about the metadata store.
type evidence struct {
	checkpoint  metadata.Checkpoint // Lost in a restart.
	heldStreams []ownership.HeldStream
	// entryRevisions has the revision of the server's record at each write. Only the test reads it.
	entryRevisions map[segmentlog.Key]int64
}

func (s *server) RequireCheckpoint(checkpoint metadata.Checkpoint) {
	if checkpoint.Writer.MinNumber == s.sim.minNumber && checkpoint.Revision > s.checkpoint.Revision {
		s.checkpoint = checkpoint
	}
}

// recordEntryRevision keeps the lowest revision, because the disk may have any write of key.
func (s *server) recordEntryRevision(key segmentlog.Key) {
	revision := s.node.GetRecord(streamName).Revision
	if earlier, found := s.entryRevisions[key]; !found || revision < earlier {
		s.entryRevisions[key] = revision
	}
}

// verifyStore fences a store that lacks the server's checkpoint, and reports whether the store is usable.
func (s *server) verifyStore() bool {
	sim := s.sim
	sim.isFenced = sim.isFenced || sim.writerRevisions[s.checkpoint.Writer] < s.checkpoint.Revision
	return sim.isStoreUsable()
}

func (sim *simulation) isStoreUsable() bool { return !sim.isFenced && !sim.now.Before(sim.trustedAt) }

func (s *server) storeRecord(record metadata.StreamRecord) {
	sim := s.sim
	sim.earlierStates = append(sim.earlierStates, sim.storeState)
	record.Writer = metadata.Writer{ID: uint64(slices.Index(sim.servers, s))<<32 | uint64(s.member.BootID), MinNumber: sim.minNumber}
	record.Revision++
	revisions := map[metadata.Writer]int64{}
	maps.Copy(revisions, sim.writerRevisions)
	revisions[record.Writer] = record.Revision
	sim.record, sim.writerRevisions = record, revisions
}

// canFence is the premise of the promises: s reaches the store, and its disk has an entry that it
// wrote under a record which state lacks.
func (s *server) canFence(state storeState) bool {
	return s.isRunning() && s.reachesMetadata() && slices.ContainsFunc(s.disk.listKeys(), func(key segmentlog.Key) bool {
		return s.entryRevisions[key] > state.record.Revision
	})
}

// rollBackStore returns the store to a random earlier state, unless no server could fence that.
func (sim *simulation) rollBackStore(restartsServers bool) {
	if !sim.trustedAt.IsZero() || len(sim.earlierStates) == 0 {
		return
	}
	state := sim.earlierStates[sim.random.IntN(len(sim.earlierStates))]
	if !slices.ContainsFunc(sim.servers, func(s *server) bool { return s.canFence(state) }) {
		return
	}
	sim.logEvent("rollback of the metadata store to epoch %d, with a restart: %v", state.record.Epoch, restartsServers)
	sim.storeState, sim.trustedAt = state, sim.now.Add(metadata.FencingDelay)
	for _, s := range sim.servers {
		if s.isRunning() && restartsServers {
			s.startProcess()
		} else if s.isRunning() {
			s.renewLease()
		}
	}
}

// restoreStore starts a new generation, and restarts the servers as a restore does.
func (sim *simulation) restoreStore() {
	const minNumber = restoredNumberFloor
	sim.logEvent("restore of the metadata store")
	earlierStates := sim.earlierStates
	sim.store = store{minNumber: minNumber}
	sim.record = metadata.StreamRecord{Epoch: minNumber, ReservedLimit: minNumber, ExpiredThrough: minNumber, FirstNumber: minNumber + 1}
	var republished metadata.StreamRecord
	for _, s := range sim.servers { // Some are away.
		if s.heldStreams = s.node.ListHeldStreams(); len(s.heldStreams) > 0 && s.heldStreams[0].Record.Epoch > republished.Epoch && sim.drawChance(0.5) {
			republished = s.heldStreams[0].Record
		}
	}
	if outdated := earlierStates[sim.random.IntN(len(earlierStates))].record; sim.drawChance(0.5) {
		republished = outdated
	}
	if republished.Epoch > 0 {
		sim.record = republished
		sim.record.Revision, sim.record.Writer = 1, metadata.Writer{}
	}
	for _, b := range sim.broadcasters {
		b.startNewBroadcast()
	}
	for _, s := range sim.servers {
		s.startProcess()
	}
	sim.repairUnrecorded()
}

// repairUnrecorded copies the segments that the restored record lacks every 2 s, as package ingest does.
func (sim *simulation) repairUnrecorded() {
	for _, source := range slices.DeleteFunc(slices.Clone(sim.servers), func(s *server) bool { return s.node == nil }) {
		for _, header := range source.node.ListUnrecorded(func(string, uint64) bool { return false })[streamName] {
			stored, found := source.disk[segmentlog.Key{Stream: streamName, Epoch: header.Epoch, Number: header.GetPosition()}]
			for _, id := range source.node.RankRetainers(streamName)[:2] {
				if found {
					sim.findServer(id).scheduleCall(sim.drawDelay(), func(node *ownership.Node) { node.RetainSegment(sim.now, streamName, header, stored.Body) })
				}
			}
		}
	}
	sim.scheduleEvent(2*time.Second, sim.repairUnrecorded)
}

// checkEarlierGeneration checks that no segment from before the restore stays on exactly one server.
func (sim *simulation) checkEarlierGeneration() {
	hasSingleCopy := func(exposed *exposure) bool {
		copyCount := 0
		for _, s := range sim.servers {
			if response := s.lookUpSegment(exposed.number); response.Segment != nil {
				if body, isReadable := s.readBody(response); isReadable {
					sim.checkExposure(s, exposed.number, body)
					copyCount++
				}
			}
		}
		return exposed.number <= sim.minNumber && copyCount == 1
	}
	for deadline := sim.now.Add(recoveryTime); sim.violation == nil && slices.ContainsFunc(sim.exposures, hasSingleCopy); sim.runFor(time.Second) {
		if sim.now.After(deadline) {
			sim.reportViolation("not repaired: number %d from before the restore is on one server", sim.exposures[slices.IndexFunc(sim.exposures, hasSingleCopy)].number)
		}
	}
}

// runRollbackSchedule rolls the metadata store back during other faults, and restores it afterwards.
func runRollbackSchedule(seed uint64) *simulation {
	const faultTime = 40 * time.Second
	shape := rand.New(rand.NewPCG(seed, 1))
	serverCount := 3 + shape.IntN(4)
	sim := newSimulation(seed, 1+shape.IntN(3), serverCount)
	sim.startBroadcaster(0, true)
	sim.startReader()
	sim.runFor(5 * time.Second)
	for at := sim.drawDuration(faultTime); at < faultTime; at += time.Second {
		sim.scheduleEvent(at, func() { sim.rollBackStore(seed%2 == 0) })
	}
	sim.injectFaults(faultTime)
	sim.runFor(20 * time.Second)
	if sim.isFenced {
		sim.reasonCounts[reasonRestore]++
		sim.restoreStore()
	}
	sim.checkRecovery()
	for _, selector := range sim.listSelectors() {
		sim.useSelector(selector, sim.checkEarlierGeneration)
	}
	return sim
}

const reasonRestore = "restore"

func TestRollbackSchedules(t *testing.T) {
	if restoreCount := runSchedules(t, runRollbackSchedule)[reasonRestore]; !t.Failed() && uint64(restoreCount) < *scheduleCount/2 {
		t.Errorf("%d of %d schedules ended with a restore, expected at least half", restoreCount, *scheduleCount)
	}
}
