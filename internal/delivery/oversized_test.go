package delivery

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// sharedLink models the link of server a as a queue, and records what the viewers of each stream get.
type sharedLink struct {
	mu       sync.Mutex
	idleAt   time.Time
	outcomes map[string]linkOutcome
}

type linkOutcome struct{ deliveryCount, lateCount, failureCount int }

// watchStream admits up to count viewers of stream, and lets them follow it until the test ends.
func (l *sharedLink) watchStream(f *fixture, stream string, count int) (admittedCount int) {
	for ; admittedCount < count; admittedCount++ {
		joined := f.sendRequest(http.MethodGet, "http://a/v1/streams/"+stream+"/live")
		if joined.Code != http.StatusOK {
			break
		}
		peertest.StartService(f.t, func(ctx context.Context) error {
			for link := joined.next; ctx.Err() == nil && f.t.Context().Err() == nil; {
				result := f.sendRequest(http.MethodGet, link)
				if l.recordResponse(f, stream, result.ResponseRecorder, result.number) {
					link = result.next
				} else {
					timing.SleepFor(ctx, time.Second)
				}
			}
			return nil
		})
	}
	return admittedCount
}

func (l *sharedLink) recordResponse(f *fixture, stream string, response *httptest.ResponseRecorder, number uint64) (isComplete bool) {
	if response.Code == http.StatusNoContent {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	outcome := l.outcomes[stream]
	if isComplete = response.Code == http.StatusOK && response.Body.Len() > 0; isComplete {
		l.idleAt = timing.GetLater(l.idleAt, time.Now()).Add(timing.ComputeTransferTime(response.Body.Len(), testCapacityBps))
		saved, _ := f.ReadSegment(f.t.Context(), cluster.ReplicaKey(stream), number)
		if outcome.deliveryCount++; l.idleAt.Sub(saved.SavedAt) > timeouts.BodyDeadline {
			outcome.lateCount++
		}
	}
	if !isComplete || response.Header().Get(api.HeaderGap) != "" {
		outcome.failureCount++
	}
	l.outcomes[stream] = outcome
	return isComplete
}

// expectService checks that the viewers of stream have got at least minCount segments, all in time.
func (l *sharedLink) expectService(t *testing.T, stream string, minCount int) {
	t.Helper()
	l.mu.Lock()
	defer l.mu.Unlock()
	if actual := l.outcomes[stream]; actual.deliveryCount < minCount || actual.lateCount > 0 || actual.failureCount > 0 {
		t.Errorf("outcome of stream %q = %+v, expected at least %d deliveries and no late or failed one", stream, actual, minCount)
	}
}

// saveSegments saves count segments of stream "other", at scale times the size that testBitrateBps allows.
func (f *fixture) saveSegments(count int, duration time.Duration, scale float64) {
	for range count {
		f.saveSegmentOfSize("other", testBitrateBps, duration, int(scale*testBitrateBps*duration.Seconds()/8))
		time.Sleep(duration)
	}
}

func TestAdmittedViewersOfLongSegmentsAreServedInTime(t *testing.T) {
	for _, duration := range []time.Duration{3 * time.Second, 6 * time.Second, 10 * time.Second, 20 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				link := &sharedLink{outcomes: make(map[string]linkOutcome)}
				f.startBroadcast()
				link.watchStream(f, testStream, 18)
				f.saveSegments(1, duration, 1)
				admittedCount := link.watchStream(f, "other", 100)
				if expected := int(70 * 3 * time.Second / duration); admittedCount != expected {
					t.Errorf("%d viewers were admitted, expected %d", admittedCount, expected)
				}
				f.saveSegments(4, duration, 1)
				time.Sleep(timeouts.BodyDeadline)
				link.expectService(t, testStream, 18*6)
				link.expectService(t, "other", admittedCount*4)
			})
		})
	}
}

func TestBytesBeyondTheReservationDelayOnlyTheirOwnStream(t *testing.T) {
	for name, test := range map[string]struct {
		viewerCount int
		duration    time.Duration
		scale       float64
		fitsLink    bool
	}{
		"ten times the size":               {70, segmentDuration, 10, false},
		"a rise of the duration":           {70, 20 * time.Second, 1, false},
		"three times the size, spare link": {30, segmentDuration, 3, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				link := &sharedLink{outcomes: make(map[string]linkOutcome)}
				f.startBroadcast()
				link.watchStream(f, testStream, 18)
				f.saveSegments(1, segmentDuration, 1)
				link.watchStream(f, "other", test.viewerCount)
				f.saveSegments(3, segmentDuration, 1)
				f.saveSegments(1, test.duration, test.scale)
				f.saveSegments(10, segmentDuration, 1)
				if link.expectService(t, testStream, 18*13); test.fitsLink {
					link.expectService(t, "other", test.viewerCount*14)
				}
				f.expectViewerCounts(18+test.viewerCount, 0, 0)
			})
		})
	}
}

func TestOnlyRecurringLargeSegmentsRaiseReservations(t *testing.T) {
	const viewerCount, longDuration = 10, 20 * time.Second
	type saved struct {
		duration time.Duration
		size     int
	}
	short, smallLong, fullLong := saved{segmentDuration, segmentSize}, saved{longDuration, 100}, saved{longDuration, 10 * segmentSize}
	for name, test := range map[string]struct {
		segments    []saved
		expectedBps int64
	}{
		"one small long segment":  {[]saved{short, short, smallLong}, testBitrateBps},
		"small long segments":     {[]saved{smallLong, smallLong, smallLong}, testBitrateBps},
		"one full long segment":   {[]saved{short, fullLong, short}, testBitrateBps},
		"recurring long segments": {[]saved{fullLong, short, fullLong}, testBitrateBps * 20 / 3},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				f.joinViewers("a", viewerCount)
				for _, next := range test.segments {
					f.saveSegmentOfSize(testStream, testBitrateBps, next.duration, next.size)
				}
				time.Sleep(2 * maintenanceInterval)
				if actual := f.servers["a"].GetLoad().ViewerBps / viewerCount; actual != test.expectedBps {
					t.Errorf("each viewer reserves %d bit/s, expected %d", actual, test.expectedBps)
				}
			})
		})
	}
}

// The link is 88% full, and its spare capacity alone would need longer than the deadline for the long segment.
func TestLateKeyframeDropsNoViewerOfAFullServer(t *testing.T) {
	const viewerCount = 14
	for _, duration := range []time.Duration{6 * time.Second, 8 * time.Second, 10 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				link := &sharedLink{outcomes: make(map[string]linkOutcome)}
				f.startBroadcast()
				link.watchStream(f, testStream, 88-viewerCount)
				f.saveSegments(1, segmentDuration, 1)
				link.watchStream(f, "other", viewerCount)
				for range 3 {
					f.saveSegments(3, segmentDuration, 1)
					time.Sleep(duration - segmentDuration)
					f.saveSegmentOfSize("other", testBitrateBps, duration, int(testBitrateBps*duration.Seconds()/8))
					time.Sleep(segmentDuration)
				}
				time.Sleep(timeouts.BodyDeadline)
				link.expectService(t, testStream, (88-viewerCount)*18)
				link.expectService(t, "other", viewerCount*12)
			})
		})
	}
}
