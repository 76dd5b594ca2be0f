package streamlog

import (
	"context"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
	"bitlark.example/bitlark/internal/timing"
)

// pacedEgress grants one segment for repair in each interval.
type pacedEgress struct {
	Egress
	interval time.Duration
	turn     chan struct{}
}

func (e pacedEgress) AcquireGrant(ctx context.Context, _ egress.Class, _ int, deadline time.Time) error {
	select {
	case e.turn <- struct{}{}:
	case <-time.After(time.Until(deadline)):
		return egress.ErrLinkBusy
	}
	timing.SleepFor(ctx, e.interval)
	<-e.turn
	return nil
}

// The owner's link carries the window in 42 s. Each replaced backup keeps its disk.
func TestReplacementsOfTheNewBackupDoNotRestartTheRepair(t *testing.T) {
	const segmentCount = 60
	for _, replacementCount := range []int{1, 2} {
		runInBubble(t, func(t *testing.T) {
			c := startCluster(t, 1, 5)
			c.wrapEgress = func(inner Egress) Egress { return pacedEgress{inner, 700 * time.Millisecond, make(chan struct{}, 1)} }
			c.servers[0].stop()
			owner := c.startServer(0, memfs.New())
			owner.publishSegments(t, 0, segmentCount-1)
			_, lost := c.getHolders()
			lostAt := time.Now()
			lost.stop()
			var replaced []*testServer
			for range replacementCount {
				time.Sleep(30 * time.Second / time.Duration(replacementCount))
				_, backup := c.getHolders()
				backup.stop()
				replaced = append(replaced, backup)
			}
			time.Sleep(time.Until(lostAt.Add(59 * time.Second)))
			owner.stop()
			for _, backup := range replaced {
				c.startServer(backup.index, backup.disk.SimulateRestart())
			}
			for number := uint64(1); number <= segmentCount; number++ {
				copyCount := 0
				for _, server := range c.servers {
					if server.lookUpSegment(&logpb.ReadRequest{Stream: testStream, Number: number}).Segment != nil {
						copyCount++
					}
				}
				if copyCount == 0 {
					t.Fatalf("after %d replacements and 59 s, only the owner had segment %d", replacementCount, number)
				}
			}
		})
	}
}
