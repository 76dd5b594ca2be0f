package delivery

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timeouts"
)

// The link carries 100 times testBitrateBps, and each of two streams has 40 viewers.
func TestRiseInBitrateRefusesOnlyViewersThatExceedTheLink(t *testing.T) {
	const risingStream, viewerCount, segmentCount = "rising", 40, 15
	for name, testCase := range map[string]struct {
		sizePercents         []int // The last one repeats.
		expectedRefusalCount int64
	}{
		"only declared":       {[]int{100}, 0},
		"one large segment":   {[]int{100, 200, 100}, 0},
		"within the reserves": {[]int{147}, 0},
		"above the link":      {[]int{190}, viewerCount - 6000/190},
		"far above the link":  {[]int{470}, viewerCount - 6000/470},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				f.saveSegment(risingStream, testBitrateBps)
				f.startBroadcast()
				var viewers sync.WaitGroup
				var refusalCount atomic.Int64
				for _, stream := range slices.Repeat([]string{testStream, risingStream}, viewerCount) {
					viewers.Go(func() {
						for link, lastNumber := "http://a/v1/streams/"+stream+"/live", uint64(0); lastNumber < segmentCount; {
							current := f.sendRequest(http.MethodGet, link)
							if link = current.next; current.Code == http.StatusNoContent {
								continue
							} else if stream == risingStream && strings.Contains(current.Body.String(), "no-capacity") && current.Header().Get("Retry-After") != "" {
								refusalCount.Add(1)
								return
							}
							owed, _ := f.ReadSegment(t.Context(), cluster.ReplicaKey(stream), lastNumber+1)
							if age := time.Since(owed.SavedAt); current.number != owed.Number || age > timeouts.FreshnessBound {
								t.Errorf("%s after %d: status %d, segment %d, age %v", stream, lastNumber, current.Code, current.number, age)
								return
							}
							lastNumber = current.number
							time.Sleep(10 * time.Millisecond)
						}
					})
				}
				for range 4 {
					time.Sleep(segmentDuration)
					f.saveSegment(risingStream, testBitrateBps)
				}
				for index := range segmentCount {
					time.Sleep(segmentDuration)
					percent := testCase.sizePercents[min(index, len(testCase.sizePercents)-1)]
					f.saveSegmentOfSize(risingStream, 6*testBitrateBps, segmentDuration, segmentSize*percent/100)
				}
				if viewers.Wait(); refusalCount.Load() != testCase.expectedRefusalCount {
					t.Errorf("%d viewers were refused, expected %d", refusalCount.Load(), testCase.expectedRefusalCount)
				}
			})
		})
	}
}
