package ownership_test

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
)

func TestPingsReturnToOneRoundAfterAnEarlyOne(t *testing.T) {
	s := startLoadedServer(t, 0)
	for range 5 {
		s.node.HandleDisconnect(s.now, "s1", true) // The next tick pings s1.
		s.runFor(time.Second + ownership.TickInterval)
		clear(s.pingTimes)
		s.runFor(2 * time.Second)
		if first, second := s.pingTimes["s1"], s.pingTimes["s2"]; len(first) != 4 || !slices.Equal(first, second) {
			t.Fatalf("pings of s1 = %v and of s2 = %v, expected the same four instants", first, second)
		}
	}
}
