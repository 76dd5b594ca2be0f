package delivery

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// wakeUpsPerTurn is the batch of the egress scheduler.
const wakeUpsPerTurn = 16

// cpuModel gives server a idle processors for the deliveries of viewerCapacity viewers, and records what its viewers get.
type cpuModel struct {
	*fixture
	viewerCapacity atomic.Int64

	resultMu                           sync.Mutex // Guards the fields below.
	lateCount, refusalCount, dropCount int
	// deliveryCounts has the number of deliveries of each segment.
	deliveryCounts map[uint64]int
}

func newCPUModel(t *testing.T, viewerCapacity int64) *cpuModel {
	cpuQueue := cpu.NewQueue()
	m := &cpuModel{fixture: newFixtureWithCPUQueues(t, 1e12, 1e6, map[cluster.NodeID]*cpu.Queue{"a": cpuQueue}), deliveryCounts: map[uint64]int{}}
	m.viewerCapacity.Store(viewerCapacity)
	peertest.StartService(t, func(ctx context.Context) error {
		for timing.SleepFor(ctx, segmentDuration*wakeUpsPerTurn/time.Duration(m.viewerCapacity.Load())) {
			cpuQueue.RunTurn()
		}
		return nil
	})
	m.startBroadcast()
	return m
}

// startViewers polls each of links at server a, after a delay that spreads them over rampTime, and obeys each retry hint.
func (m *cpuModel) startViewers(links []string, rampTime time.Duration) {
	var viewers sync.WaitGroup
	m.t.Cleanup(viewers.Wait)
	for index, link := range links {
		viewers.Go(func() {
			var servedNumber uint64 // 0 unless the viewer is served.
			delay, link := rampTime*time.Duration(index)/time.Duration(len(links)), replaceServer(link, "a")
			for timing.SleepFor(m.t.Context(), delay) {
				result := httptest.NewRecorder()
				m.servers["a"].mux.ServeHTTP(result, httptest.NewRequestWithContext(m.t.Context(), http.MethodGet, link, nil))
				retryAfter, _ := strconv.Atoi(result.Header().Get("Retry-After")) // It is 0 without a refusal.
				delay, link = time.Duration(retryAfter)*time.Second, cmp.Or(getLink(result.Header()), link)
				servedNumber = m.recordResponse(servedNumber, result)
			}
		})
	}
}

// recordResponse returns the last segment of a viewer that is still served, or 0.
func (m *cpuModel) recordResponse(servedNumber uint64, result *httptest.ResponseRecorder) uint64 {
	m.mu.Lock()
	lacking := m.streams[testStream].segments[servedNumber:]
	m.mu.Unlock()
	m.resultMu.Lock()
	defer m.resultMu.Unlock()
	if servedNumber > 0 && len(lacking) > 0 && time.Since(lacking[0].SavedAt) > timeouts.FreshnessBound {
		m.lateCount++
	}
	if result.Code == http.StatusServiceUnavailable {
		if m.refusalCount++; servedNumber > 0 {
			m.dropCount++
		}
		return 0
	}
	number, _ := strconv.ParseUint(result.Header().Get(api.HeaderSegment), 10, 64) // It is 0 in a 204.
	m.deliveryCounts[number]++
	return max(number, servedNumber)
}

// measurePeriod returns the mean counts of one segment duration within duration. No response may be late.
func (m *cpuModel) measurePeriod(duration time.Duration) (deliveryCount, refusalCount, dropCount float64) {
	m.resultMu.Lock()
	m.refusalCount, m.dropCount, m.deliveryCounts = 0, 0, map[uint64]int{}
	m.resultMu.Unlock()
	time.Sleep(duration)
	m.resultMu.Lock()
	defer m.resultMu.Unlock()
	if m.lateCount > 0 {
		m.t.Fatalf("%d responses came over %v after a save, expected none", m.lateCount, timeouts.FreshnessBound)
	}
	delete(m.deliveryCounts, 0)
	for _, count := range m.deliveryCounts {
		deliveryCount += float64(count)
	}
	periodCount := float64(duration / segmentDuration)
	return deliveryCount / periodCount, float64(m.refusalCount) / periodCount, float64(m.dropCount) / periodCount
}

// All viewers come with tokens, as after a restart of the cluster. The server is saturated throughout.
func TestServerServesAsManyReturningViewersAsItsCPUAllows(t *testing.T) {
	const viewerCapacity = 400
	for _, loadPercent := range []int{70, 90, 130, 200} {
		t.Run(strconv.Itoa(loadPercent), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				m, viewerCount := newCPUModel(t, viewerCapacity), viewerCapacity*loadPercent/100
				m.servers["a"].isSaturated.Store(true)
				m.startViewers(m.joinViewers("b", viewerCount), 4*time.Second)
				_, _, initialDropCount := m.measurePeriod(30 * time.Second)
				deliveryCount, refusalCount, dropCount := m.measurePeriod(30 * time.Second)
				if expected := float64(min(viewerCount, viewerCapacity)); deliveryCount < 0.9*expected || dropCount > 0.05*expected {
					t.Errorf("%.0f deliveries and %.0f drops for each segment, expected about %.0f and none", deliveryCount, dropCount, expected)
				}
				if viewerCount < viewerCapacity && initialDropCount+refusalCount > 0 || refusalCount > viewerCapacity/3 {
					t.Errorf("%.0f refusals for each segment, and at first %.0f drops, of %d viewers", refusalCount, initialDropCount, viewerCount)
				}

				m.viewerCapacity.Store(10 * viewerCapacity)
				m.servers["a"].isSaturated.Store(false)
				time.Sleep(timeouts.SlotLease)
				m.expectViewerCounts(viewerCount, 0, 0)
			})
		})
	}
}

func TestPlayerWhoseSegmentGetsNoProcessorIsRedirectedInTime(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cpuQueue := cpu.NewQueue()
		f := newFixtureWithCPUQueues(t, 1e9, 1, map[cluster.NodeID]*cpu.Queue{"a": cpuQueue})
		f.setRouteTarget("b")
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
		session, err := f.servers["a"].OpenSession(request, SessionRequest{Stream: testStream, Policy: playerPolicy})
		if err != nil {
			t.Fatal(err)
		}
		session.CommitSlot()
		writeSegment := func(number uint64) error {
			requested, err := session.FetchSegment(t.Context(), number)
			return cmp.Or(err, session.WriteSegment(t.Context(), httptest.NewRecorder(), requested))
		}
		if err := writeSegment(1); err != nil {
			t.Fatal(err)
		}
		time.Sleep(segmentDuration)
		cpuQueue.SubmitTask(cpu.ClassDelivery, func() {})
		f.saveSegment(testStream, testBitrateBps)
		savedAt := time.Now()
		err = writeSegment(2)
		if _, isRedirect := errors.AsType[*Redirect](err); !isRedirect || !errors.Is(err, egress.ErrLinkBusy) || time.Since(savedAt) > timeouts.FreshnessBound {
			t.Errorf("WriteSegment = %v after %v, expected a redirect within %v", err, time.Since(savedAt), timeouts.FreshnessBound)
		}
		session.Close()
		f.expectViewerCounts(0, 0, 0)
	})
}
