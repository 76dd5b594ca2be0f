package host

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// recommendedPackets is the value that deploy/bitlark-initial-window sets.
const recommendedPackets = 64

// CheckInitialWindow returns an error if a result of ReadInitialWindow is below the recommended value.
func CheckInitialWindow(packetCount int) error {
	if packetCount == 0 || packetCount >= recommendedPackets {
		return nil
	}
	return fmt.Errorf("a default route has an initial congestion window of %d packets, expected %d for fast joins; "+
		"run bitlark-initial-window, which names each route that it cannot change",
		packetCount, recommendedPackets)
}

// NewInitialWindowReader returns a ReadInitialWindow that reads at most once in 5 s, because a routing table can
// be large.
func NewInitialWindowReader() func() float64 {
	var packetCount atomic.Int64
	refresh := rate.Sometimes{Interval: 5 * time.Second}
	return func() float64 {
		refresh.Do(func() { packetCount.Store(int64(ReadInitialWindow())) })
		return float64(packetCount.Load())
	}
}
