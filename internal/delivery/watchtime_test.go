package delivery

import (
	"log/slog"
	"math"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/usage"
)

func TestViewerSecondsEndWithTheViewersLastRequest(t *testing.T) {
	for name, test := range map[string]struct {
		// continueViewing follows the viewer's first 10 s.
		continueViewing func(f *fixture, link string, watched *slot)
		expectedSeconds float64
	}{
		"the viewer resumes elsewhere": {func(*fixture, string, *slot) {}, 10},
		"an abandoned request ends after a pause": {func(f *fixture, link string, _ *slot) {
			time.Sleep(8 * time.Second)
			f.saveSegment(testStream, testBitrateBps)
			table := f.servers["a"].slots
			table.mu.Lock()
			table.sampledAt = time.Now().Add(-8 * time.Second)
			table.mu.Unlock()
			f.expectSegment(link, 7, "")
		}, 10},
		"the viewer returns from another server": {func(f *fixture, link string, _ *slot) {
			for range 3 {
				time.Sleep(segmentDuration)
				f.saveSegment(testStream, testBitrateBps)
			}
			f.expectSegment(strings.Replace(link, "after=6", "after=8", 1), 9, "")
		}, 10},
		"the viewer rewinds after the end": {func(f *fixture, _ string, watched *slot) {
			f.endBroadcast()
			for range 3 {
				time.Sleep(segmentDuration)
				(&Session{service: f.servers["a"].Service, slot: watched}).recordVideo(0)
			}
		}, 16},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				meter, table := usage.NewMeter(t.TempDir(), slog.New(slog.DiscardHandler)), f.servers["a"].slots
				table.mu.Lock()
				table.options.Usage = meter
				table.mu.Unlock()
				time.Sleep(maintenanceInterval / 2)
				start, link := time.Now(), f.joinViewers("a", 1)[0]
				for number := uint64(2); number <= 6; number++ {
					time.Sleep(segmentDuration)
					f.saveSegment(testStream, testBitrateBps)
					link = f.expectSegment(link, number, "").next
				}
				for _, watched := range table.listSlots() {
					test.continueViewing(f, link, watched)
				}
				time.Sleep(2 * timeouts.SlotLease)
				if report, err := meter.ReadMinute(start); math.Abs(report.Totals[testStream].ViewerSeconds-test.expectedSeconds) > 0.1 {
					t.Errorf("usage = %+v, %v; expected %v viewer-seconds", report, err, test.expectedSeconds)
				}
			})
		})
	}
}

func TestViewerThatMovesWhileItsBroadcasterIsSilentIsCounted(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		meter, table := usage.NewMeter(t.TempDir(), slog.New(slog.DiscardHandler)), f.servers["b"].slots
		table.mu.Lock()
		table.options.Usage = meter
		table.mu.Unlock()
		start, link := time.Now(), replaceServer(f.joinViewers("a", 1)[0], "b")
		for time.Since(start) < 20*time.Second {
			link = f.expectStatus(link, http.StatusNoContent).next
		}
		f.saveSegment(testStream, testBitrateBps)
		f.expectSegment(link, 2, "")
		expectedSeconds := (time.Since(start) - 2*segmentDuration).Seconds()
		time.Sleep(2 * timeouts.SlotLease)
		report, err := meter.ReadMinute(start)
		if err != nil {
			t.Fatal(err)
		}
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if actual := report.Totals[testStream].ViewerSeconds; actual < expectedSeconds {
				t.Errorf("viewer-seconds = %v, expected at least %v", actual, expectedSeconds)
			}
		})
	})
}

func TestSumOfWatchTimesKeepsTheMinuteOfEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // Its clock starts at a whole minute.
		meter, start := usage.NewMeter(t.TempDir(), slog.New(slog.DiscardHandler)), time.Now()
		time.Sleep(63 * time.Second)
		sum := (&slotTable{options: &Options{Usage: meter}}).newWatchTimeSum(time.Now(), testStream)
		for _, period := range [][2]time.Duration{{58, 61}, {60, 63}, {61, 62}, {62, 61}, {59, 60}} {
			sum.addPeriod(start.Add(period[0]*time.Second), start.Add(period[1]*time.Second))
		}
		sum.flushSum()
		for index, expected := range []float64{3, 5} {
			if report, err := meter.ReadMinute(start.Add(time.Duration(index) * time.Minute)); report.Totals[testStream].ViewerSeconds != expected {
				t.Errorf("usage of minute %d = %+v, %v; expected %v viewer-seconds", index, report, err, expected)
			}
		}
	})
}
