package ownership_test

import (
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// countSavesWithoutMetadata returns how many of uploadCount segments of duration are saved after the metadata store has failed.
func countSavesWithoutMetadata(t *testing.T, duration time.Duration, uploadCount uint64) (savedCount uint64) {
	sim := newSimulation(1, 1, 2)
	sim.maxDelay = time.Millisecond
	sim.runFor(time.Second)
	saveIndex := func(index uint64) bool {
		request := newRequest("a", index)
		request.Duration = duration
		return sim.waitForOutcome(sim.servers[0].submitRequest(request)).Number == index+1
	}
	if !saveIndex(0) {
		t.Fatal(strings.Join(sim.trace, "\n"))
	}
	sim.metadataDownUntil = sim.now.Add(24 * time.Hour)
	for savedCount < uploadCount && saveIndex(savedCount+1) {
		savedCount++
	}
	if sim.violation != nil || savedCount == 0 {
		t.Fatalf("%d saves, violation: %v", savedCount, sim.violation)
	}
	return savedCount
}

func TestBroadcastSavesTwoHoursOfSegmentsWithoutTheMetadataStore(t *testing.T) {
	if actual := countSavesWithoutMetadata(t, 2*time.Second, 3600); actual != 3600 {
		t.Errorf("saved %d segments, expected 3600", actual)
	}
}

func TestBroadcastSavesThreeDaysOfSegmentsWithoutTheMetadataStore(t *testing.T) {
	const uploadCount = 3 * 24 * 60
	actual := countSavesWithoutMetadata(t, time.Minute, uploadCount)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual != uploadCount {
			t.Errorf("saved %d segments, expected %d", actual, uploadCount)
		}
	})
}
