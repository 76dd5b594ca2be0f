package ownership_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

func TestOnlyAnEpochWithoutASealStartsAboveTheColdStartMinimum(t *testing.T) {
	checkUpload := func(sim *simulation, target *server, index, expected uint64) {
		t.Helper()
		if actual := sim.waitForOutcome(target.submitRequest(newRequest("a", index))); actual.Number != expected {
			t.Fatalf("upload %d = %+v, expected number %d", index, actual, expected)
		}
		sim.requireNoViolation(t)
	}
	sim := startIdleBroadcast(t)
	minNumber := uint64(sim.now.UnixMicro())
	sim.record.Store.ColdStartMinimum = minNumber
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
		sim.record.Store.ColdStartMinimum = uint64(sim.now.UnixMicro())
		paused.submitRequest(newRequest("a", 2)) // It arrives before the failover.
		sim.runFor(20 * time.Second)
		actual := sim.waitForOutcome(sim.listHolders()[0].submitRequest(newRequest("a", 2)))
		if lost.Number != 2 || actual.Number <= lost.Number {
			t.Errorf("holder %d saved number %d (%v) after the lost number %d, expected a higher one", holderIndex, actual.Number, actual.Problem, lost.Number)
		}
	}
}

// holderFailure is the crash of a holder, which a raise of the cold-start minimum follows at once.
type holderFailure struct {
	holderIndex    int
	hasOpenSegment bool
	// keepsConnection and isPaused describe the other holder.
	keepsConnection, isPaused bool
}

// newPartRequest returns a part of the upload with index 1.
func newPartRequest(partIndex int) ownership.Request {
	request := newRequest("a", 1)
	request.Part, request.Duration = &ownership.PartUpload{Index: partIndex}, partDuration
	request.Body = fmt.Appendf(nil, "a/1:%d.0;", partIndex)
	request.Digest = sha256.Sum256(request.Body)
	return request
}

// saveAcrossFailure returns the number of the upload after failure, which is 2 without a jump.
func saveAcrossFailure(t *testing.T, failure holderFailure) uint64 {
	t.Helper()
	sim := startIdleBroadcast(t)
	request, holders := newRequest("a", 1), sim.listHolders()
	if failure.hasOpenSegment {
		sim.waitForOutcome(holders[0].submitRequest(newPartRequest(0)))
		request = newPartRequest(1)
	}
	if failure.keepsConnection {
		sim.record.Store.ConnectedSince = sim.now
	}
	sim.runFor(2 * time.Second)
	holders[failure.holderIndex].crashProcess(time.Hour)
	if failure.isPaused {
		holders[1-failure.holderIndex].pausedUntil = sim.now.Add(2 * time.Second)
	}
	sim.record.Store.ColdStartMinimum = uint64(sim.now.UnixMicro()) + 1
	sim.runFor(8 * time.Second)
	outcome := sim.waitForOutcome(sim.listHolders()[0].submitRequest(request))
	sim.requireNoViolation(t)
	return outcome.Number
}

func TestCrashOfAHolderWithAnEtcdMemberCausesNoJump(t *testing.T) {
	for _, failure := range []holderFailure{
		{keepsConnection: true},
		{hasOpenSegment: true},
		{hasOpenSegment: true, keepsConnection: true},
		{hasOpenSegment: true, keepsConnection: true, isPaused: true},
	} {
		for failure.holderIndex = range 2 {
			if number := saveAcrossFailure(t, failure); number != 2 {
				t.Errorf("number after %+v = %d, expected 2", failure, number)
			}
		}
	}
}

func TestHolderThatMayHaveMissedARollbackJumpsBetweenSegments(t *testing.T) {
	for _, failure := range []holderFailure{{}, {keepsConnection: true, isPaused: true}} {
		if number := saveAcrossFailure(t, failure); number <= 2 {
			t.Errorf("number after %+v = %d, expected a jump", failure, number)
		}
	}
}

func TestPausedHolderKeepsItsOpenSegmentAcrossAColdStart(t *testing.T) {
	number := saveAcrossFailure(t, holderFailure{hasOpenSegment: true, isPaused: true})
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if number != 2 {
			t.Errorf("number = %d, expected 2", number)
		}
	})
}

// To the owner, this equals the crash of its backup with the metadata store.
func TestPartitionedHolderOfAnOpenSegmentReusesNoNumberAfterARollback(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.waitForOutcome(sim.listHolders()[0].submitRequest(newPartRequest(0)))
	sim.runFor(2 * time.Second)
	holders, copied := sim.listHolders(), sim.storeState
	isolated := []*server{holders[0], sim.listOtherServers(holders...)[0]}
	others := sim.listOtherServers(isolated...)
	sim.cutLinks(isolated, others, sim.now.Add(time.Hour))
	for _, s := range isolated {
		s.metadataCutUntil = sim.now.Add(12 * time.Second)
	}
	sim.runFor(6 * time.Second)
	lastPart := newPartRequest(1)
	lastPart.Part.IsLast = true
	sim.waitForOutcome(sim.listHolders()[0].submitRequest(lastPart))
	nextPart := newPartRequest(0)
	nextPart.Index, nextPart.Body = 2, []byte("a/2:0.0;")
	nextPart.Digest = sha256.Sum256(nextPart.Body)
	lost := sim.waitForOutcome(sim.listHolders()[0].submitRequest(nextPart))
	sim.requireNoViolation(t)
	for _, s := range others {
		s.crashProcess(time.Hour)
	}
	sim.storeState, sim.exposures, sim.partHistory = copied, nil, newPartHistory()
	sim.record.Store.ColdStartMinimum = uint64(sim.now.UnixMicro())
	sim.runUntil(time.Minute, func() bool { return sim.record.Epoch > copied.record.Epoch })
	sim.requireNoViolation(t)
	if lost.Number != 3 || sim.record.Epoch == copied.record.Epoch {
		t.Fatalf("lost number = %d in epoch %d, expected 3 and a takeover", lost.Number, sim.record.Epoch)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if sim.record.FirstNumber <= lost.Number {
			t.Errorf("FirstNumber = %d, expected one above the lost number %d", sim.record.FirstNumber, lost.Number)
		}
	})
}
