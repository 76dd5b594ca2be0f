package ownership_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// countSavedIndexes uploads indexCount indexes of x from firstIndex, each followed by y with a lag of lagCount indexes and by a pause of interval.
// It returns the count of indexes before the first upload of x that is not saved within 5 s.
func (p renditionPublisher) countSavedIndexes(firstIndex, indexCount, lagCount uint64, interval time.Duration) uint64 {
	p.t.Helper()
	defer p.sim.requireNoViolation(p.t)
	for savedCount := range indexCount {
		index := firstIndex + savedCount
		result := p.sim.listHolders()[0].submitRequest(p.buildRequest("x", index))
		if !p.sim.runUntil(5*time.Second, func() bool { return *result != nil }) || (*result).Number == 0 {
			return savedCount
		}
		if index > lagCount {
			p.requireSave("y", index-lagCount)
		}
		p.sim.runFor(interval)
	}
	return indexCount
}

// countSavesAroundAnOutageAtASwap returns the result of countSavedIndexes for indexCount indexes of 2 s. The reservation has become due
// in a first outage. A second one begins at the next swap.
func countSavesAroundAnOutageAtASwap(t *testing.T, hasColdStart bool, indexCount uint64) uint64 {
	p := startRenditionPublisher(t, 2*time.Second)
	p.sim.metadataDownUntil = p.sim.now.Add(16 * time.Second)
	p.countSavedIndexes(1, 7, 0, 2*time.Second)
	p.requireSave("x", 8) // The open number delays the jump until the owner has read the minimum.
	if hasColdStart {
		minNumber, owner := p.sim.raiseColdStartMinimum(), p.sim.listHolders()[0]
		if !p.sim.runUntil(5*time.Second, func() bool { return owner.node.GetRecord(streamName).Store.ColdStartMinimum == minNumber }) {
			t.Fatalf("the owner has not read the minimum %d after 5s", minNumber)
		}
	}
	p.sim.failsAtNextSwap = true
	p.requireSave("y", 8)
	return p.countSavedIndexes(9, indexCount, 0, 2*time.Second)
}

func TestBroadcastOutlastsAnOutageSoonAfterAColdStart(t *testing.T) {
	const indexCount = 15
	for _, hasColdStart := range []bool{false, true} {
		if actual := countSavesAroundAnOutageAtASwap(t, hasColdStart, indexCount); actual != indexCount {
			t.Errorf("%d indexes are saved with hasColdStart %v, expected %d", actual, hasColdStart, indexCount)
		}
	}
}

func TestBroadcastOutlastsAnOutageAtARenewalJump(t *testing.T) {
	const indexCount = 45
	if actual := countSavesAroundAnOutageAtASwap(t, false, indexCount); actual != indexCount {
		t.Fatalf("%d indexes are saved without a cold start, expected %d", actual, indexCount)
	}
	actual := countSavesAroundAnOutageAtASwap(t, true, indexCount)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual != indexCount {
			t.Errorf("%d indexes are saved after a cold start, expected %d", actual, indexCount)
		}
	})
}

func TestRenewalJumpFollowsTheLastColdStartOfACrashLoop(t *testing.T) {
	p := startRenditionPublisher(t, 2*time.Second)
	epoch, index, minNumber := p.sim.record.Epoch, uint64(1), uint64(0)
	for ; index < 80; index += 20 {
		minNumber = p.sim.raiseColdStartMinimum()
		p.countSavedIndexes(index, 20, 0, 2*time.Second)
	}
	if actual := p.sim.record.Epoch; actual != epoch {
		t.Errorf("epoch = %d during cold starts every 40s, expected %d", actual, epoch)
	}
	p.countSavedIndexes(index, 12, 0, 2*time.Second)
	if actual := p.requireSave("x", index+12); actual <= minNumber {
		t.Errorf("number = %d at 64s after the last cold start, expected one above %d", actual, minNumber)
	}
}

// saveLaggingIndexes uploads x from firstIndex to lastIndex, and y with a lag of one index. While x waits, y catches up, as an uploader
// of its own would. Each upload must be saved. It returns the count of those waits, and the last number of x.
func (p renditionPublisher) saveLaggingIndexes(firstIndex, lastIndex uint64) (waitCount int, number uint64) {
	p.t.Helper()
	for index := firstIndex; index <= lastIndex; index++ {
		result := p.sim.listHolders()[0].submitRequest(p.buildRequest("x", index))
		hasResult := func() bool { return *result != nil }
		if !p.sim.runUntil(500*time.Millisecond, hasResult) {
			waitCount++
		}
		p.requireSave("y", index-1)
		if !p.sim.runUntil(time.Second, hasResult) || (*result).Number == 0 {
			p.t.Fatalf("index %d of x has the outcome %+v, expected a save within 1s after that of y", index, *result)
		}
		number = (*result).Number
	}
	return waitCount, number
}

// Each index has 1 minute of video, so the outage covers 200 minutes of it. The first reservation covers 2,880 indexes.
func TestLaggingRenditionsOutlastALateOutage(t *testing.T) {
	const indexCountBeforeOutage, indexCount = 2820, 200
	for hasColdStart, expectedWaitCount := range map[bool]int{false: 0, true: 1} { // See TestLeadingRenditionDoesNotWaitForAJump.
		p := startRenditionPublisher(t, time.Minute)
		if hasColdStart {
			p.sim.raiseColdStartMinimum()
		}
		if actual, _ := p.saveLaggingIndexes(1, indexCountBeforeOutage); actual > expectedWaitCount {
			t.Errorf("%d waits before the outage with hasColdStart %v, expected at most %d", actual, hasColdStart, expectedWaitCount)
		}
		p.sim.metadataDownUntil = p.sim.now.Add(time.Hour)
		if actual, _ := p.saveLaggingIndexes(indexCountBeforeOutage+1, indexCountBeforeOutage+indexCount); actual != 0 {
			t.Errorf("%d waits in the outage with hasColdStart %v, expected 0", actual, hasColdStart)
		}
	}
}

// The jump would become urgent near index 2,150.
func TestRenewalJumpBlocksNoUploadWhileTheMetadataStoreCannotTakeIt(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		p := startRenditionPublisher(t, time.Minute)
		minNumber := p.sim.raiseColdStartMinimum()
		p.saveLaggingIndexes(1, 1600)
		if p.sim.record.Store.IsReadOnly = isFull; !isFull {
			p.sim.metadataDownUntil = p.sim.now.Add(time.Hour)
		}
		p.sim.runFor(3 * time.Second)
		if actual, _ := p.saveLaggingIndexes(1601, 2700); actual != 0 {
			t.Errorf("%d waits with isFull %v, expected 0", actual, isFull)
		}
		p.sim.record.Store.IsReadOnly, p.sim.metadataDownUntil = false, time.Time{}
		p.sim.runFor(3 * time.Second)
		if _, actual := p.saveLaggingIndexes(2701, 2702); actual <= minNumber {
			t.Errorf("number = %d after the store's return with isFull %v, expected one above %d", actual, isFull, minNumber)
		}
	}
}

// The uploader sends y, with a lag of two indexes, only after the save of x. So y cannot catch up while x waits.
func TestSequentialUploaderLosesNothingAtAJump(t *testing.T) {
	const indexCount, lagCount = 2400, 2
	countLosses := func(hasColdStart bool) (lossCount int) {
		p := startRenditionPublisher(t, time.Minute)
		if hasColdStart {
			p.sim.raiseColdStartMinimum()
		}
		for index := uint64(1); index <= indexCount; index++ {
			for attemptCount := 1; p.sim.saveAtOwner(p.buildRequest("x", index)) == 0; attemptCount++ {
				if attemptCount == 2 {
					t.Fatalf("index %d of x has no number after %d attempts, expected a save", index, attemptCount)
				}
			}
			if index > lagCount && p.sim.saveAtOwner(p.buildRequest("y", index-lagCount)) == 0 {
				lossCount++
			}
		}
		p.sim.requireNoViolation(t)
		return lossCount
	}
	if actual := countLosses(false); actual != 0 {
		t.Fatalf("%d uploads of y are lost without a cold start, expected 0", actual)
	}
	actual := countLosses(true)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual != 0 {
			t.Errorf("%d uploads of y are lost after a cold start, expected 0", actual)
		}
	})
}

// Rendition y is silent past the urgent position, near index 2,150. The metadata store is in a crash loop, and answers one read each time.
func TestRenditionWaitsOnceInACrashLoop(t *testing.T) {
	const lastLaggingIndex, returnCount, indexesPerReturn = 2200, 4, 4
	p := startRenditionPublisher(t, time.Minute)
	p.sim.raiseColdStartMinimum()
	p.saveLaggingIndexes(1, 1600)
	p.sim.metadataDownUntil = p.sim.now.Add(time.Hour)
	p.sim.runFor(3 * time.Second)
	p.saveLaggingIndexes(1601, lastLaggingIndex)
	owner, waitCount := p.sim.listHolders()[0], 0
	for index := uint64(lastLaggingIndex + 1); index <= lastLaggingIndex+returnCount*indexesPerReturn; index++ {
		if index%indexesPerReturn == 0 {
			p.sim.metadataDownUntil = time.Time{}
			minNumber := p.sim.raiseColdStartMinimum()
			if !p.sim.runUntil(5*time.Second, func() bool { return owner.node.GetRecord(streamName).Store.ColdStartMinimum == minNumber }) {
				t.Fatalf("the owner has not read the minimum %d after 5s", minNumber)
			}
			p.sim.metadataDownUntil = p.sim.now.Add(time.Hour)
		}
		submittedAt := p.sim.now
		if p.sim.saveAtOwner(p.buildRequest("x", index)) == 0 {
			t.Fatalf("index %d of x has no number, expected a save", index)
		}
		if p.sim.now.Sub(submittedAt) > time.Second {
			waitCount++
		}
		p.sim.runFor(2 * time.Second)
	}
	p.sim.requireNoViolation(t)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if waitCount > 1 {
			t.Errorf("%d waits in %d returns of the metadata store, expected at most 1", waitCount, returnCount)
		}
	})
}
