package delivery

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
)

func TestOutagesInTwoSmallBodiesDoNotOutweighALargeOne(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		const smallSize = segmentSize / 50
		link := f.joinViewers("a", 1)[0]
		for index, step := range []struct {
			previous api.TransferReport
			size     int
		}{
			{api.TransferReport{Time: 10 * time.Millisecond, Size: segmentSize}, smallSize},
			{api.TransferReport{Time: 800 * time.Millisecond, Size: smallSize}, smallSize},
			{api.TransferReport{Time: 900 * time.Millisecond, Size: smallSize}, segmentSize},
		} {
			time.Sleep(segmentDuration)
			f.transferReport.Store(&step.previous)
			f.saveSegmentOfSize(testStream, testBitrateBps, segmentDuration, step.size)
			link = f.expectSegment(link, uint64(index+2), "").next
		}
	})
}
