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

// The reservation becomes due in a first outage. A second one begins at the next swap, as in a crash loop of etcd.
func TestBroadcastOutlastsAnOutageAtARenewalJump(t *testing.T) {
	const indexCount = 15
	countSaves := func(hasColdStart bool) uint64 {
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
	if actual := countSaves(false); actual != indexCount {
		t.Fatalf("%d indexes are saved without a cold start, expected %d", actual, indexCount)
	}
	actual := countSaves(true)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual != indexCount {
			t.Errorf("%d indexes are saved after a cold start, expected %d", actual, indexCount)
		}
	})
}

// Each index has 1 minute of video, so the outage covers 200 minutes of it.
func TestLaggingRenditionsOutlastALateOutage(t *testing.T) {
	const lagCount, indexCountBeforeOutage, indexCount = 2, 2820, 200
	countSaves := func(hasColdStart bool) uint64 {
		p := startRenditionPublisher(t, time.Minute)
		if hasColdStart {
			p.sim.raiseColdStartMinimum()
		}
		if actual := p.countSavedIndexes(1, indexCountBeforeOutage, lagCount, 0); actual != indexCountBeforeOutage {
			t.Fatalf("%d indexes are saved before the outage with hasColdStart %v, expected %d", actual, hasColdStart, indexCountBeforeOutage)
		}
		p.sim.metadataDownUntil = p.sim.now.Add(time.Hour)
		return p.countSavedIndexes(indexCountBeforeOutage+1, indexCount, lagCount, 0)
	}
	if actual := countSaves(false); actual != indexCount {
		t.Fatalf("%d indexes are saved in the outage without a cold start, expected %d", actual, indexCount)
	}
	actual := countSaves(true)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual != indexCount {
			t.Errorf("%d indexes are saved in the outage after a cold start, expected %d", actual, indexCount)
		}
	})
}
