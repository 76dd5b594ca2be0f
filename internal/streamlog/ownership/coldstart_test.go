package ownership_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// raiseColdStartMinimum is a cold start of the metadata store, which all servers see at once. It returns the new minimum.
func (sim *simulation) raiseColdStartMinimum() uint64 {
	state := &sim.record.Store
	state.ColdStartMinimum, state.ColdStartSeenAt = max(uint64(sim.now.UnixMicro()), state.ColdStartMinimum+1), sim.now
	sim.logEvent("cold start of the metadata store, with the minimum %d", state.ColdStartMinimum)
	return state.ColdStartMinimum
}

func TestOnlyAnEpochWithoutASealStartsAboveTheColdStartMinimum(t *testing.T) {
	checkUpload := func(sim *simulation, target *server, index, expected uint64) {
		t.Helper()
		if actual := sim.waitForOutcome(target.submitRequest(newRequest("a", index))); actual.Number != expected {
			t.Fatalf("upload %d = %+v, expected number %d", index, actual, expected)
		}
		sim.requireNoViolation(t)
	}
	sim := startIdleBroadcast(t)
	minNumber := sim.raiseColdStartMinimum()
	sim.runFor(2 * time.Second) // The holders confirm their epoch after the cold start.
	sim.listHolders()[0].crashProcess(time.Hour)
	sim.runFor(10 * time.Second)
	checkUpload(sim, sim.listHolders()[0], 1, 2)
	sim.restartHolders(time.Second)
	sim.runFor(10 * time.Second)
	checkUpload(sim, sim.listHolders()[0], 1, 2)
	checkUpload(sim, sim.listHolders()[0], 2, minNumber+1)

	vacant := newSimulation(1, 1, 3)
	vacant.record.Store.ColdStartMinimum = minNumber
	vacant.runFor(time.Second)
	checkUpload(vacant, vacant.servers[0], 0, minNumber+1)
}

// The partner takes over and saves a number. Its pair is then lost, and the metadata store starts from an earlier copy.
func TestPausedHolderReusesNoNumberOfAnEpochThatARollbackHasLost(t *testing.T) {
	for holderIndex := range 2 {
		sim := startIdleBroadcast(t)
		sim.runFor(2 * time.Second)
		holders, copied := sim.listHolders(), sim.storeState
		paused, resumesAt := holders[holderIndex], sim.now.Add(7*time.Second)
		bystander := sim.servers[slices.IndexFunc(sim.servers, func(s *server) bool { return !slices.Contains(holders, s) })]
		paused.pausedUntil, bystander.pausedUntil = resumesAt, resumesAt
		sim.runFor(5 * time.Second)
		lost := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 1)))
		sim.cutLinks([]*server{paused, bystander}, sim.listHolders(), sim.now.Add(time.Hour))
		for _, holder := range sim.listHolders() {
			holder.crashProcess(time.Hour)
		}
		sim.storeState, sim.exposures = copied, nil // An undetected rollback hides the lost segments from proofs.
		sim.raiseColdStartMinimum()
		paused.submitRequest(newRequest("a", 2)) // It arrives before the failover.
		sim.runFor(20 * time.Second)
		actual := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 2)))
		if lost.Number != 2 || actual.Number <= lost.Number {
			t.Errorf("holder %d saved number %d (%v) after the lost number %d, expected a higher one", holderIndex, actual.Number, actual.Problem, lost.Number)
		}
	}
}

// newPartRequest returns a part of the upload with index.
func newPartRequest(index uint64, partIndex int, isLast bool) ownership.Request {
	request := newRequest("a", index)
	request.Part, request.Duration = &ownership.PartUpload{Index: partIndex, IsLast: isLast}, partDuration
	request.Body = fmt.Appendf(nil, "a/%d:%d.0;", index, partIndex)
	request.Digest = sha256.Sum256(request.Body)
	return request
}

// saveAtOwner returns the number of request, or 0 if it is not saved.
func (sim *simulation) saveAtOwner(request ownership.Request) uint64 {
	return sim.waitForOutcome(sim.listHolders()[0].submitRequest(request)).Number
}

// crashHolderWithMetadataStore raises the cold-start minimum at the crash of a holder, and returns it after the takeover.
func (sim *simulation) crashHolderWithMetadataStore(holderIndex int, partnerPause time.Duration) uint64 {
	sim.runFor(2 * time.Second)
	holders := sim.listHolders()
	holders[holderIndex].crashProcess(time.Hour)
	holders[1-holderIndex].pausedUntil = sim.now.Add(partnerPause)
	minNumber := sim.raiseColdStartMinimum()
	sim.runFor(8 * time.Second)
	return minNumber
}

// To the survivor, each of these failures equals a pause or a partition across a rollback.
func TestHolderFinishesItsOpenSegmentAndThenJumpsAfterAColdStart(t *testing.T) {
	for _, partnerPause := range []time.Duration{0, 2 * time.Second} {
		for holderIndex := range 2 {
			sim := startIdleBroadcast(t)
			sim.saveAtOwner(newPartRequest(1, 0, false))
			minNumber := sim.crashHolderWithMetadataStore(holderIndex, partnerPause)
			actual := []uint64{
				sim.saveAtOwner(newPartRequest(1, 1, false)), sim.saveAtOwner(newPartRequest(1, 2, true)), sim.saveAtOwner(newPartRequest(2, 0, false)),
			}
			sim.requireNoViolation(t)
			if expected := []uint64{2, 2, minNumber + 1}; !slices.Equal(actual, expected) {
				t.Errorf("numbers after the crash of holder %d and a pause of %v = %v, expected %v", holderIndex, partnerPause, actual, expected)
			}
		}
	}
}

func TestHolderThatMayHaveMissedARollbackJumpsBetweenSegments(t *testing.T) {
	for holderIndex := range 2 {
		sim := startIdleBroadcast(t)
		minNumber := sim.crashHolderWithMetadataStore(holderIndex, 0)
		if actual := sim.saveAtOwner(newRequest("a", 1)); actual != minNumber+1 {
			t.Errorf("number after the crash of holder %d = %d, expected %d", holderIndex, actual, minNumber+1)
		}
		sim.requireNoViolation(t)
	}
}

func TestHolderWhoseClockIsAheadOfTheMetadataStoreJumps(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.runFor(2 * time.Second)
	sim.listHolders()[1].crashProcess(time.Hour)
	minNumber := sim.raiseColdStartMinimum() - uint64(time.Hour.Microseconds())
	sim.record.Store.ColdStartMinimum = minNumber
	sim.runFor(8 * time.Second)
	if actual := sim.saveAtOwner(newRequest("a", 1)); actual != minNumber+1 {
		t.Errorf("number = %d, expected %d", actual, minNumber+1)
	}
}

// loseTakeoverOfOpenSegment partitions the owner of the open segment 2, and calls saveInLostEpoch after its backup's takeover.
// The owner sends the requests of inFlight into that partition. The new pair is then lost, and the metadata store starts
// from an earlier copy. It returns after the owner's own takeover.
func loseTakeoverOfOpenSegment(t *testing.T, saveInLostEpoch func(sim *simulation), inFlight ...ownership.Request) *simulation {
	t.Helper()
	sim := startIdleBroadcast(t)
	sim.saveAtOwner(newPartRequest(1, 0, false))
	sim.runFor(2 * time.Second)
	holders, copied := sim.listHolders(), sim.storeState
	isolated := []*server{holders[0], sim.listOtherServers(holders...)[0]}
	others := sim.listOtherServers(isolated...)
	sim.cutLinks(isolated, others, sim.now.Add(time.Hour))
	for _, s := range isolated {
		s.metadataCutUntil = sim.now.Add(12 * time.Second)
	}
	for _, request := range inFlight {
		holders[0].submitRequest(request)
	}
	sim.runFor(6 * time.Second)
	saveInLostEpoch(sim)
	sim.requireNoViolation(t)
	for _, s := range others {
		s.crashProcess(time.Hour)
	}
	sim.storeState, sim.exposures, sim.partHistory = copied, nil, newPartHistory()
	sim.raiseColdStartMinimum()
	if !sim.runUntil(time.Minute, func() bool { return sim.record.Epoch > copied.record.Epoch }) {
		t.Fatalf("epoch = %d, expected a takeover; violation: %v", sim.record.Epoch, sim.violation)
	}
	sim.runFor(time.Second)
	return sim
}

func newPartAfterLoss(index uint64) ownership.Request {
	request := newPartRequest(index, 0, false)
	request.Part.Discontinuity = true
	return request
}

func TestPartitionedHolderOfAnOpenSegmentReusesNoNumberAfterARollback(t *testing.T) {
	var lostNumber uint64
	sim := loseTakeoverOfOpenSegment(t, func(sim *simulation) {
		sim.saveAtOwner(newPartRequest(1, 1, true))
		lostNumber = sim.saveAtOwner(newPartRequest(2, 0, false))
	})
	if actual := sim.saveAtOwner(newPartAfterLoss(3)); lostNumber != 3 || actual <= lostNumber {
		t.Errorf("number = %d after the lost number %d, expected one above 3", actual, lostNumber)
	}
	if closed := sim.listHolders()[0].lookUpSegment(2).Segment; closed != nil {
		t.Errorf("segment 2 = %v, expected none, because the lost epoch has closed it with two parts", closed)
	}
}

// rejectOtherViolation fails t for any violation but the known issue: part 1 of segment 2, which the lost epoch has closed without it.
func (sim *simulation) rejectOtherViolation(t *testing.T) {
	t.Helper()
	expected := regexp.MustCompile(`^two contents: \S+ exposes part \{2 1\} as "[^"]+", which is not of that segment$`)
	if sim.violation != nil && !expected.MatchString(sim.violation.Error()) {
		t.Fatalf("violation = %v, expected none or a match of %s", sim.violation, expected)
	}
}

// The publisher has given up on the last part, which arrives nevertheless.
func TestSegmentThatALostEpochHasClosedEarlyGetsNoFurtherPart(t *testing.T) {
	var lostNumber uint64
	sim := loseTakeoverOfOpenSegment(t, func(sim *simulation) { lostNumber = sim.saveAtOwner(newPartAfterLoss(2)) })
	if lostNumber != 3 {
		t.Fatalf("lost number = %d, expected 3", lostNumber)
	}
	actual := sim.saveAtOwner(newPartRequest(1, 1, true))
	sim.rejectOtherViolation(t)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual == 2 || sim.violation != nil {
			t.Errorf("the part has number %d and the violation %v, expected a refusal", actual, sim.violation)
		}
	})
}

// The backup has not received the last part, and the publisher has given up on it.
func TestSegmentThatALostEpochHasClosedEarlyGetsNoPartThatWasInFlight(t *testing.T) {
	var lostNumber uint64
	sim := loseTakeoverOfOpenSegment(t, func(sim *simulation) { lostNumber = sim.saveAtOwner(newPartAfterLoss(2)) }, newPartRequest(1, 1, true))
	if lostNumber != 3 {
		t.Fatalf("lost number = %d, expected 3", lostNumber)
	}
	sim.rejectOtherViolation(t)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if sim.violation != nil {
			t.Errorf("violation = %v, expected none", sim.violation)
		}
	})
}

// The part may have waited in a socket for the whole lost epoch, which has then closed the segment without it.
func TestPartFromBeforeADeferredJumpIsSavedOnlyAfterARepetition(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.saveAtOwner(newPartRequest(1, 0, false))
	sim.runFor(2 * time.Second)
	holders := sim.listHolders()
	holders[1].crashProcess(time.Hour)
	holders[0].pausedUntil = sim.now.Add(2 * time.Second)
	sim.raiseColdStartMinimum()
	if outcome := sim.waitForOutcome(holders[0].submitRequest(newPartRequest(1, 1, true))); !outcome.Redirected {
		t.Fatalf("outcome = %+v, expected a redirect", outcome)
	}
	if actual := sim.saveAtOwner(newPartRequest(1, 1, true)); actual != 2 {
		t.Errorf("number of the repetition = %d, expected 2", actual)
	}
	sim.requireNoViolation(t)
}

// A forced failover that a rollback has lost began above the reservation. Segments of a minute exhaust that after 2,880 uploads.
func TestReservationFromBeforeAColdStartIsNotExtended(t *testing.T) {
	sim := newSimulation(1, 1, 2)
	sim.maxDelay = time.Millisecond
	sim.runFor(time.Second)
	saveIndex := func(index uint64) uint64 {
		request := newRequest("a", index)
		request.Duration = time.Minute
		return sim.waitForOutcome(sim.servers[0].submitRequest(request)).Number
	}
	number := saveIndex(0)
	reservedLimit, minNumber := sim.record.ReservedLimit, sim.raiseColdStartMinimum()
	for index := uint64(1); number == index && number <= reservedLimit; index++ {
		number = saveIndex(index)
	}
	sim.requireNoViolation(t)
	if number != minNumber+1 {
		t.Errorf("first number after the reservation up to %d = %d, expected %d", reservedLimit, number, minNumber+1)
	}
}

func TestOwnerOnAResumedMachineStartsNoEntryUntilItsBackupConfirms(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.runFor(2 * time.Second)
	holders := sim.listHolders()
	sim.cutLinks(holders[:1], holders[1:], sim.now.Add(time.Hour))
	sim.runFor(200 * time.Millisecond)
	entryCount := len(holders[0].disk)
	holders[0].node.HandleResume(2 * time.Second)
	holders[0].submitRequest(newRequest("a", 1))
	sim.runFor(300 * time.Millisecond)
	if actual := len(holders[0].disk); actual != entryCount {
		t.Errorf("entry count = %d, expected %d", actual, entryCount)
	}
}

// runColdStartSchedule raises the cold-start minimum during other faults, without a rollback.
func runColdStartSchedule(seed uint64) *simulation {
	const faultTime = 40 * time.Second
	shape := rand.New(rand.NewPCG(seed, 1))
	sim := newSimulation(seed, 1+shape.IntN(3), 3+shape.IntN(4))
	sim.startBroadcaster(0, true)
	sim.startReader()
	sim.runFor(5 * time.Second)
	for at := sim.drawDuration(time.Second); at < faultTime; at += time.Second {
		sim.scheduleEvent(at, func() {
			if sim.record.ReservedLimit < uint64(sim.now.UnixMicro()) {
				sim.raiseColdStartMinimum()
			}
		})
	}
	sim.injectFaults(faultTime)
	sim.checkRecovery()
	return sim
}

// selectMediaKind adds the bits for parts and renditions to seed.
func selectMediaKind(seed uint64) uint64 {
	kindBits := []uint64{0, partsSeedBit, partsSeedBit, renditionsSeedBit, renditionsSeedBit | partsSeedBit}
	return seed | kindBits[seed%uint64(len(kindBits))]
}

func TestColdStartSchedules(t *testing.T) {
	counts := runSchedules(t, func(seed uint64) *simulation { return runColdStartSchedule(selectMediaKind(seed)) })
	if !t.Failed() && *scheduleCount >= 100 && counts[ownership.ReasonColdStart] == 0 {
		t.Error("no schedule has deferred a jump, expected some")
	}
}

// runLostTakeoverSchedule pauses or partitions one holder and a bystander, while the other servers take over and save. Those
// are then lost, and the metadata store starts from a copy from before the takeover.
func runLostTakeoverSchedule(seed uint64) *simulation {
	shape := rand.New(rand.NewPCG(seed, 1))
	sim := newSimulation(seed, 1, 4+shape.IntN(2))
	sim.startBroadcaster(0, false)
	sim.runFor(5*time.Second + sim.drawDuration(5*time.Second))
	holders, copied, isPaused := sim.listHolders(), sim.storeState, shape.IntN(2) == 0
	isolated := []*server{holders[shape.IntN(2)], sim.listOtherServers(holders...)[0]}
	others, rollbackAt := sim.listOtherServers(isolated...), sim.now.Add(3*time.Second+sim.drawDuration(20*time.Second))
	sim.cutLinks(isolated, others, sim.now.Add(time.Hour))
	for _, s := range isolated {
		if s.metadataCutUntil = rollbackAt; isPaused {
			s.pausedUntil = rollbackAt
		}
	}
	sim.runFor(rollbackAt.Sub(sim.now) - time.Millisecond)
	if sim.gapCount > 0 { // The publisher has dropped an upload. See TestSegmentThatALostEpochHasClosedEarlyGetsNoFurtherPart.
		return sim
	}
	for _, s := range others {
		s.crashProcess(time.Hour)
		s.checkpoint = metadata.Checkpoint{} // Its requests in flight would fence the store.
	}
	sim.storeState, sim.hasLostHistory = copied, true
	sim.raiseColdStartMinimum()
	sim.runFor(15 * time.Second)
	acknowledgedCount := len(sim.acknowledgedNumbers) + len(sim.parts)
	sim.runUntil(recoveryTime, func() bool { return len(sim.acknowledgedNumbers)+len(sim.parts) > acknowledgedCount })
	if sim.hasLostHistory = false; len(sim.acknowledgedNumbers)+len(sim.parts) == acknowledgedCount {
		sim.reportViolation("no progress: nothing is saved after the rollback")
	}
	return sim
}

func TestLostTakeoverSchedules(t *testing.T) {
	runSchedules(t, func(seed uint64) *simulation { return runLostTakeoverSchedule(selectMediaKind(seed)) })
}

// runLostForcedFailoverSchedule isolates both holders, of an ended broadcast for every second seed, while the other servers force a
// failover and save. Those are then lost, and the metadata store starts from a copy from before that failover.
func runLostForcedFailoverSchedule(seed uint64) *simulation {
	shape := rand.New(rand.NewPCG(seed, 1))
	sim := newSimulation(seed, 1, 5+shape.IntN(2))
	sim.startBroadcaster(0, false)
	sim.runFor(5*time.Second + sim.drawDuration(10*time.Second))
	holders, publisher := sim.listHolders(), sim.broadcasters[0]
	if seed%2 == 0 {
		sim.stopped = true
		sim.runFor(time.Second)
		sim.waitForOutcome(holders[0].submitRequest(ownership.Request{BroadcastID: sim.record.BroadcastID, Kind: ownership.KindEnd}))
		sim.runFor(time.Second)
		holders = sim.listHolders()
	}
	copied, others, isPaused := sim.storeState, sim.listOtherServers(holders...), shape.IntN(2) == 0
	rollbackAt := sim.now.Add(20*time.Second + sim.drawDuration(20*time.Second))
	sim.cutLinks(holders, others, sim.now.Add(time.Hour))
	for _, s := range holders {
		if s.metadataCutUntil = rollbackAt; isPaused {
			s.pausedUntil = rollbackAt
		}
	}
	restartPublisher := func(side []*server) {
		sim.stopped = false
		publisher.startNewBroadcast()
		for _, uploader := range append([]*broadcaster{publisher}, publisher.siblings...) {
			uploader.side = side
			uploader.scheduleUpload(sim.drawDuration(time.Second))
		}
	}
	restartPublisher(others)
	sim.runFor(rollbackAt.Sub(sim.now) - time.Millisecond)
	for _, s := range others {
		s.crashProcess(time.Hour)
		s.checkpoint = metadata.Checkpoint{} // Its requests in flight would fence the store.
	}
	sim.storeState, sim.hasLostHistory = copied, true
	sim.raiseColdStartMinimum()
	restartPublisher(holders)
	sim.runFor(20 * time.Second)
	return sim
}

func TestLostForcedFailoverSchedules(t *testing.T) {
	counts := runSchedules(t, func(seed uint64) *simulation { return runLostForcedFailoverSchedule(selectMediaKind(seed)) })
	if !t.Failed() && uint64(counts[ownership.ReasonForcedFailover]) < *scheduleCount/2 {
		t.Errorf("%d of %d schedules had a forced failover, expected at least half", counts[ownership.ReasonForcedFailover], *scheduleCount)
	}
}
