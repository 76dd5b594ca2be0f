package delivery

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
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
				f.expectSegment(replaceServer(link, testCase.server), 4, "")
			})
		})
	}
}

// A new connection takes 1.5 s on the slow link, as at 40 kbit/s.
func TestSlowLinkThatHasHadOnlySmallBodiesIsRefusedInTime(t *testing.T) {
	for kind := range clientKindCount {
		runScenarioWithCapacity(t, 1000*shapedBitrateBps, func(t *testing.T, f *fixture) {
			const saveInterval = 4 * time.Second
			saveSmallSegment := func() { f.saveSegmentOfSize(shapedStream, shapedBitrateBps, segmentDuration, shapedSegmentSize/50) }
			saveSmallSegment()
			time.AfterFunc(saveInterval, saveSmallSegment)
			time.AfterFunc(2*saveInterval, f.saveShapedSegment)
			viewer := &shapedViewer{f: f, kind: kind, trace: []string{"slow link"}, getRateBps: func() int64 { return shapedBitrateBps / 20 }}
			viewer.transport = f.startNetwork().newTransport(1, viewer.getRateBps)
			dial := viewer.transport.DialContext
			viewer.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				time.Sleep(1500 * time.Millisecond)
				return dial(ctx, network, address)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2*saveInterval+timeouts.FreshnessBound)
			defer cancel()
			viewer.watchStream(ctx)
			time.Sleep(time.Second) // The links finish their last packets.
			if trace := strings.Join(viewer.trace, "\n"); viewer.deliveryCount != 2 || !strings.Contains(trace, " 503 ") {
				t.Errorf("client kind %d got %d segments, expected 2 and a 503:\n%s", kind, viewer.deliveryCount, trace)
			}
		})
	}
}
