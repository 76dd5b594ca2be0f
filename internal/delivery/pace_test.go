package delivery

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/segment"
)

func TestOnlyARecentOrUnsustainableLagIsSkippedEarly(t *testing.T) {
	start := time.Now()
	newSegment := func(number uint64, savedAfter time.Duration) *segment.Segment {
		return &segment.Segment{Info: segment.Info{Number: number, Duration: time.Second}, SavedAt: start.Add(savedAfter)}
	}
	next, spacedNewest, closeNewest := newSegment(1, 0), newSegment(4, 2700*time.Millisecond), newSegment(4, time.Second)
	var pace viewerPace
	pace.recordClaim(start, true)
	pace.recordClaim(start.Add(time.Second), true)
	if !pace.maySkipEarly(start.Add(busyQueueTime), next, spacedNewest) {
		t.Errorf("a viewer that fell behind %v ago may not skip early, expected that it may", busyQueueTime)
	}
	if pace.maySkipEarly(start.Add(2*time.Second), next, spacedNewest) {
		t.Error("a viewer may skip a segment that is 2s old, expected that it may not")
	}
	later := start.Add(earlySkipTime)
	if pace.maySkipEarly(later, next, spacedNewest) {
		t.Errorf("a viewer that has been behind for %v may skip early, expected that it may not", earlySkipTime)
	}
	if !pace.maySkipEarly(later, next, closeNewest) {
		t.Error("a viewer that lacks 3s of media that were saved in 1s may not skip early, expected that it may")
	}
}

func TestReservationHasABoundedCreditAndDebt(t *testing.T) {
	start := time.Now()
	var pace viewerPace
	for index, expected := range []time.Duration{time.Second, 2 * time.Second, 2 * time.Second} {
		pace.recordClaim(start, false)
		pace.chargeReservation(2 * time.Second)
		if actual := pace.withinRateAt.Sub(start); actual != expected {
			t.Errorf("transfer %d is paid %v after its claim, expected %v", index, actual, expected)
		}
	}
}

func TestDisplacedViewerGetsMissedSegmentsOnlyWithoutBacklog(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		links := f.joinViewers("a", 2)
		var measurements sync.WaitGroup // The tokens learn that the links are fast.
		for index := range links {
			measurements.Go(func() {
				time.Sleep(100 * time.Millisecond)
				links[index] = f.sendRequest(http.MethodGet, links[index]).next
			})
		}
		measurements.Wait()
		f.startBroadcast()
		time.Sleep(5500 * time.Millisecond)
		f.servers["b"].options.Scheduler.ChargeBytes(testCapacityBps / 8 * 3 / 2)
		f.expectSegment(replaceServer(links[0], "c"), 2, "")
		f.expectSegment(replaceServer(links[1], "b"), 3, "2-2")
	})
}
