// Package initialwindow reads TCP's initial congestion window, which Linux sets for each route.
package initialwindow

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// recommendedPackets is the value that deploy/bitlark-initial-window sets.
const recommendedPackets = 32

// CheckPackets returns an error if a result of ReadPackets is below the recommended value.
func CheckPackets(packetCount int) error {
	if packetCount == 0 || packetCount >= recommendedPackets {
		return nil
	}
	return fmt.Errorf("a default route has an initial congestion window of %d packets, expected %d for fast joins; run bitlark-initial-window",
		packetCount, recommendedPackets)
}

// NewCachedReader returns a ReadPackets that reads at most once in 5 s, because a routing table can
// be large.
func NewCachedReader() func() float64 {
	var packetCount atomic.Int64
	refresh := rate.Sometimes{Interval: 5 * time.Second}
	return func() float64 {
		refresh.Do(func() { packetCount.Store(int64(ReadPackets())) })
		return float64(packetCount.Load())
	}
}
