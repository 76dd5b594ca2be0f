package delivery

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"
)

// The server has as many viewers as it admits, and copies the stream to one other server.
func TestFullServerSendsEveryOwedSegmentOfABacklog(t *testing.T) {
	for _, duration := range []time.Duration{time.Second, 2 * time.Second} {
		for _, slotCount := range []int{10, 40} {
			for _, ratio := range []float64{1.2, 2, 16, 1000} {
				t.Run(fmt.Sprint(duration, ", slots ", slotCount, ", link ", ratio), func(t *testing.T) {
					runScenarioWithCapacity(t, int64(slotCount)*shapedBitrateBps, func(t *testing.T, f *fixture) {
						size := int(duration.Seconds() * shapedBitrateBps / 8)
						saveSegment := func(delay time.Duration) {
							time.Sleep(delay)
							f.servers["a"].options.Scheduler.ChargeBytes(size)
							f.saveSegmentOfSize(shapedStream, shapedBitrateBps, duration, size)
						}
						saveSegment(0)
						ctx, cancel := context.WithCancel(t.Context())
						network := f.startNetwork()
						var viewers sync.WaitGroup
						for index := range slotCount * 88 / 100 {
							viewer := &shapedViewer{
								f: f, isAdequate: true, trace: []string{fmt.Sprint("viewer ", index)},
								getRateBps: func() int64 { return int64(ratio * shapedBitrateBps) },
							}
							viewer.transport = network.newTransport(byte(index), viewer.getRateBps)
							viewers.Go(func() { viewer.watchStream(ctx) })
						}
						time.Sleep(3 * time.Second)
						for range 10 * time.Second / duration {
							saveSegment(20 * time.Millisecond)
						}
						time.Sleep(7 * time.Second)
						cancel()
						viewers.Wait()
					})
				})
			}
		}
	}
}
