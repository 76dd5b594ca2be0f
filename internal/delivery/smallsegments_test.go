package delivery

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timeouts"
)

// The link is fast, but has lost packets during both of the viewer's bodies. A slow link gives the same reports.
func TestFastLinkWithOutagesInItsOnlyTwoBodiesIsNotRefused(t *testing.T) {
	for name, testCase := range map[string]struct {
		smallSize     int
		first, second time.Duration
		server        string
		// age is that of the large segment at the request.
		age time.Duration
	}{
		"at its server":         {segmentSize / 50, 800 * time.Millisecond, 810 * time.Millisecond, "a", 0},
		"at another server":     {segmentSize / 50, 800 * time.Millisecond, 810 * time.Millisecond, "b", 0},
		"with an age of 2.5 s":  {segmentSize / 50, 800 * time.Millisecond, 810 * time.Millisecond, "a", 2500 * time.Millisecond},
		"with an old segment":   {segmentSize / 50, 800 * time.Millisecond, 810 * time.Millisecond, "a", 4500 * time.Millisecond},
		"a quarter of the size": {segmentSize / 4, 1950 * time.Millisecond, 1960 * time.Millisecond, "a", 0},
		"one long outage":       {segmentSize / 50, 800 * time.Millisecond, 2300 * time.Millisecond, "a", 0},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				f.saveSegmentOfSize(testStream, testBitrateBps, segmentDuration, testCase.smallSize)
				link := f.joinViewers("a", 1)[0]
				f.transferReport.Store(&api.TransferReport{Time: testCase.first, Size: testCase.smallSize})
				f.saveSegmentOfSize(testStream, testBitrateBps, segmentDuration, testCase.smallSize)
				link = f.expectSegment(link, 3, "").next
				f.transferReport.Store(&api.TransferReport{Time: testCase.second, Size: testCase.smallSize})
				f.saveSegmentOfSize(testStream, testBitrateBps, segmentDuration, segmentSize*95/100)
				time.Sleep(testCase.age)
				if name != "with an old segment" {
					f.expectSegment(replaceServer(link, testCase.server), 4, "")
					return
				}
				response := f.sendRequest(http.MethodGet, link)
				isRefused := response.Code == http.StatusServiceUnavailable && strings.Contains(response.Body.String(), string(api.ProblemSlowLink))
				if !isRefused && (response.Code != http.StatusOK || response.number != 4) {
					t.Fatalf("status = %d with segment %d, expected segment 4 or 503 slow-link", response.Code, response.number)
				}
				knownissue.ExpectFailure(t, func(t testing.TB) {
					if isRefused {
						t.Error("the answer is 503 slow-link, expected 200 with segment 4")
					}
				})
			})
		})
	}
}

// expectRefusalOnSlowLink watches shapedStream for duration. A new connection takes 1.5 s, as at 40 kbit/s.
func (f *fixture) expectRefusalOnSlowLink(kind clientKind, rateBps int64, duration time.Duration, deliveryCount int) {
	f.t.Helper()
	viewer := &shapedViewer{f: f, kind: kind, trace: []string{"slow link"}, getRateBps: func() int64 { return rateBps }}
	viewer.transport = f.startNetwork().newTransport(1, viewer.getRateBps)
	dial := viewer.transport.DialContext
	viewer.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(1500 * time.Millisecond)
		return dial(ctx, network, address)
	}
	ctx, cancel := context.WithTimeout(f.t.Context(), duration)
	defer cancel()
	viewer.watchStream(ctx)
	time.Sleep(time.Second) // The links finish their last packets.
	if trace := strings.Join(viewer.trace, "\n"); viewer.deliveryCount != deliveryCount || !strings.Contains(trace, string(api.ProblemSlowLink)) {
		f.t.Errorf("client kind %d got %d segments, expected %d and 503 slow-link:\n%s", kind, viewer.deliveryCount, deliveryCount, trace)
	}
}

func TestSlowLinkThatHasHadOnlySmallBodiesIsRefusedInTime(t *testing.T) {
	for kind := range clientKindCount {
		runScenarioWithCapacity(t, 1000*shapedBitrateBps, func(t *testing.T, f *fixture) {
			const saveInterval = 4 * time.Second
			saveSmallSegment := func() { f.saveSegmentOfSize(shapedStream, shapedBitrateBps, segmentDuration, shapedSegmentSize/50) }
			saveSmallSegment()
			time.AfterFunc(saveInterval, saveSmallSegment)
			time.AfterFunc(2*saveInterval, f.saveShapedSegment)
			f.expectRefusalOnSlowLink(kind, shapedBitrateBps/20, 2*saveInterval+timeouts.FreshnessBound, 2)
		})
	}
}

// The small segments of the backlog take 2.9 s, so no early reset of the large one would leave time for a new connection.
func TestSlowLinkGetsNoLateBodyAfterABacklogOfSmallOnes(t *testing.T) {
	for kind := range clientKindCount {
		runScenarioWithCapacity(t, 1000*shapedBitrateBps, func(t *testing.T, f *fixture) {
			const backlogDelay, smallPercent, largePercent = 8 * time.Second, 24, 70
			saveSegments := func(percents ...int) {
				for _, percent := range percents {
					f.saveSegmentOfSize(shapedStream, shapedBitrateBps, segmentDuration, shapedSegmentSize*percent/100)
					time.Sleep(time.Millisecond)
				}
			}
			saveSegments(smallPercent)
			time.AfterFunc(backlogDelay/2, func() { saveSegments(smallPercent) })
			time.AfterFunc(backlogDelay, func() { saveSegments(smallPercent, smallPercent, largePercent) })
			f.expectRefusalOnSlowLink(kind, shapedBitrateBps/3, backlogDelay+timeouts.FreshnessBound-timeouts.PathAllowance, 4)
		})
	}
}

func TestSmallBodiesThatEachTakeASegmentDurationShowASlowLink(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		const smallSize = segmentSize / 50
		f.saveSegmentOfSize(testStream, testBitrateBps, segmentDuration, smallSize)
		link := f.joinViewers("a", 1)[0]
		f.transferReport.Store(&api.TransferReport{Time: timeouts.SegmentDuration, Size: smallSize})
		f.saveSegmentOfSize(testStream, testBitrateBps, segmentDuration, smallSize)
		link = f.expectSegment(link, 3, "").next
		f.transferReport.Store(&api.TransferReport{Time: timeouts.SegmentDuration + 10*time.Millisecond, Size: smallSize})
		f.saveSegment(testStream, testBitrateBps)
		f.expectSlowLink(link)
	})
}
