package delivery

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// measureWait returns how long server a takes to confirm the delivery of segment number.
func (f *fixture) measureWait(number uint64) time.Duration {
	startedAt := time.Now()
	f.servers["a"].WaitForViewers(f.t.Context(), testStream, number, false)
	return time.Since(startedAt)
}

func TestDeliveryIsConfirmedByTheNextRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 0)
		if actual := f.measureWait(1); actual != 0 {
			t.Fatalf("confirmation without viewers took %v, expected 0", actual)
		}
		link := f.joinViewers("a", 1)[0]
		const transferTime = 1600 * time.Millisecond // A link of 1.25 times the bitrate.
		polled := make(chan reply)
		time.AfterFunc(transferTime, func() { polled <- f.sendRequest("GET", link) })
		if actual := f.measureWait(1); actual < transferTime || actual > transferTime+pollInterval {
			t.Errorf("confirmation took %v, expected the transfer time %v", actual, transferTime)
		}
		f.saveSegment(testStream, testBitrateBps)
		<-polled
		if actual := f.measureWait(2); actual != 0 {
			t.Errorf("confirmation of a transfer that has started on a measured link took %v, expected 0", actual)
		}
	})
}

func TestSilentAndSlowViewersDoNotDelayConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 0)
		link := f.joinViewers("a", 1)[0]
		const adequateTime = segmentDuration + adequateTolerance
		if actual := f.measureWait(1); actual < adequateTime || actual > adequateTime+pollInterval {
			t.Errorf("confirmation with a silent viewer took %v, expected %v", actual, adequateTime)
		}
		time.Sleep(time.Second)
		f.saveSegment(testStream, testBitrateBps)
		f.expectSegment(link, 2, "")
		if actual := f.measureWait(2); actual != 0 {
			t.Errorf("confirmation with a viewer below the bitrate took %v, expected 0", actual)
		}
	})
}

func TestRepairRateIsReservedAgainstAllViewers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newFixture(t, 0).servers["a"]
		for _, testCase := range []struct{ repairPercent, newPercent, displacedPercent int64 }{{0, 88, 97}, {8, 87, 89}, {50, 45, 47}, {500, 25, 27}} {
			server.repairBps.Store(testCapacityBps * testCase.repairPercent / 100)
			load := server.GetLoad()
			if load.NewViewerFreeBps != testCapacityBps*testCase.newPercent/100 || load.DisplacedFreeBps != testCapacityBps*testCase.displacedPercent/100 {
				t.Errorf("%+v: load = %+v of %d bit/s", testCase, load, testCapacityBps)
			}
		}
	})
}

func TestOnlyAnOvercommittedBusyServerReportsOverload(t *testing.T) {
	for copyPercent, expected := range map[int64]bool{0: false, 20: true} {
		runScenario(t, func(t *testing.T, f *fixture) {
			const declaredBps = testBitrateBps * 100 / 125
			server := f.servers["a"]
			f.saveSegment(testStream, declaredBps)
			var viewers sync.WaitGroup
			for _, link := range f.joinViewers("a", 88) {
				viewers.Go(func() {
					for range 5 {
						link = f.sendRequest(http.MethodGet, link).next
					}
				})
			}
			server.copyBps.Store(testCapacityBps * copyPercent / 100)
			actual := false
			for range 8 {
				time.Sleep(segmentDuration)
				server.options.Scheduler.ChargeBytes(int(server.copyBps.Load() / 4))
				f.saveSegment(testStream, declaredBps)
				actual = actual || server.options.Hub.IsOverloaded(testStream)
			}
			viewers.Wait()
			if actual != expected {
				t.Errorf("copying at %d%%: overload = %v, expected %v", copyPercent, actual, expected)
			}
		})
	}
}

func TestServerWithoutSpareCPUTimeConfirmsNothing(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		const saturationTime = 3 * time.Second
		f.servers["a"].isSaturated.Store(true)
		time.AfterFunc(saturationTime, func() { f.servers["a"].isSaturated.Store(false) })
		if actual := f.measureWait(1); actual < saturationTime || actual > saturationTime+pollInterval {
			t.Errorf("confirmation took %v, expected the %v of saturation", actual, saturationTime)
		}
	})
}

// drainBacklog saves each segment once server a has confirmed the previous one, while viewerCount viewers
// need transferTime for each. It returns the highest lag of a viewer.
func (f *fixture) drainBacklog(viewerCount int, transferTime time.Duration) (maxLag time.Duration) {
	const firstPacedNumber, lastNumber = 4, 20
	var viewers sync.WaitGroup
	receivedAt := make([][lastNumber + 1]time.Time, viewerCount)
	for index, link := range f.joinViewers("a", viewerCount) {
		viewers.Go(func() {
			for number := uint64(1); number < lastNumber; {
				time.Sleep(transferTime)
				result := f.sendRequest(http.MethodGet, link)
				for result.Code == http.StatusNoContent {
					result = f.sendRequest(http.MethodGet, result.next)
				}
				if number++; result.number != number {
					f.t.Errorf("viewer %d got status %d with segment %d, expected segment %d", index, result.Code, result.number, number)
					return
				}
				link, receivedAt[index][number] = result.next, time.Now().Add(transferTime)
			}
		})
	}
	var savedAt [lastNumber + 1]time.Time
	for number := uint64(2); number <= lastNumber; number++ {
		if number < firstPacedNumber {
			time.Sleep(segmentDuration)
		} else {
			f.measureWait(number - 1)
		}
		savedAt[number] = time.Now()
		f.saveSegment(testStream, testBitrateBps)
	}
	viewers.Wait()
	for _, instants := range receivedAt {
		for number := firstPacedNumber; number <= lastNumber; number++ {
			maxLag = max(maxLag, instants[number].Sub(savedAt[number]))
		}
	}
	return maxLag
}

func TestPacedSavesKeepViewersJustWithinTheResumableLag(t *testing.T) {
	const minLag, maxLag = 4 * time.Second, 4500 * time.Millisecond
	for _, testCase := range []struct {
		name         string
		viewerCount  int
		transferTime time.Duration
	}{
		{"link of 1.25 times the bitrate", 1, 1600 * time.Millisecond},
		{"link at the bitrate", 1, segmentDuration},
		{"full server", 88, 0},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				if actual := f.drainBacklog(testCase.viewerCount, testCase.transferTime); actual < minLag || actual > maxLag {
					t.Errorf("highest lag = %v, expected %v to %v", actual, minLag, maxLag)
				}
			})
		})
	}
}

func TestHLSPlayersDelayConfirmationByTheirOwnShareOfTheLink(t *testing.T) {
	for playerCount, expected := range map[int]time.Duration{1: segmentDuration / 13, 88: segmentDuration * 88 / 100} {
		runScenario(t, func(t *testing.T, f *fixture) {
			server := f.servers["a"]
			f.joinViewers("a", playerCount)
			server.slots.mu.Lock()
			for _, player := range server.slots.slots {
				player.namesSegments = true
			}
			server.slots.mu.Unlock()
			server.copyBps.Store(int64(88-playerCount) * testBitrateBps)
			time.Sleep(segmentDuration)
			f.saveSegment(testStream, testBitrateBps)
			if actual := f.measureWait(2); actual < expected || actual > expected+pollInterval {
				t.Errorf("confirmation with %d players on a full server took %v, expected %v", playerCount, actual, expected)
			}
		})
	}
}

func TestLinkBelowTheRealRateOfAStreamAboveItsBitrateDelaysNoConfirmation(t *testing.T) {
	const transferTime = segmentDuration + 100*time.Millisecond
	for declaredBps, expected := range map[int64]bool{testBitrateBps: true, testBitrateBps * 100 / 120: false} {
		runScenario(t, func(t *testing.T, f *fixture) {
			f.saveSegment(testStream, declaredBps)
			link := f.joinViewers("a", 1)[0]
			time.Sleep(transferTime)
			f.saveSegment(testStream, declaredBps)
			f.expectSegment(link, 3, "")
			f.saveSegment(testStream, declaredBps)
			if actual := f.measureWait(4) > 0; actual != expected {
				t.Errorf("declared %d bit/s: confirmation waited = %v, expected %v", declaredBps, actual, expected)
			}
		})
	}
}

func TestViewerThatDoesNotAskAgainAfterAnEmptyResponseDelaysNoConfirmation(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.expectStatus(f.joinViewers("a", 1)[0], http.StatusNoContent)
		f.saveSegment(testStream, testBitrateBps)
		if actual := f.measureWait(2); actual > adequateTolerance+pollInterval {
			t.Errorf("confirmation took %v, expected at most %v", actual, adequateTolerance)
		}
	})
}

func TestBusyLinkConfirmsNoOtherStream(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		var viewers sync.WaitGroup
		defer viewers.Wait()
		for _, link := range f.joinViewers("a", 88) {
			viewers.Go(func() { f.sendRequest(http.MethodGet, link) })
		}
		time.Sleep(segmentDuration)
		f.saveSegment(testStream, testBitrateBps)
		time.Sleep(maxCatchUpBusyTime + pollInterval)
		f.servers["a"].WaitForViewers(t.Context(), "other", 1, false)
		if actual := f.servers["a"].options.Scheduler.GetBusyTime(); actual != 0 {
			t.Errorf("live deliveries had waited for %v at the confirmation, expected an empty queue", actual)
		}
	})
}
