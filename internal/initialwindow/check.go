// Package initialwindow reads TCP's initial congestion window, which Linux sets for each route.
package initialwindow

import "fmt"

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
