package egress

import (
	"testing"
	"time"
)

func TestLinkTimeExcludesOnlyTheWaitsThatDelayedTheClient(t *testing.T) {
	startedAt := time.Now()
	timeline := Timeline{StartedAt: startedAt, Size: 300}
	timeline.recordGrant(startedAt, startedAt.Add(time.Second), 200)
	timeline.recordGrant(startedAt.Add(time.Second), startedAt.Add(3*time.Second), 100)
	for elapsed, expected := range map[time.Duration]time.Duration{
		3100 * time.Millisecond: 100 * time.Millisecond,  // Only a round trip follows the last chunk.
		3500 * time.Millisecond: 1500 * time.Millisecond, // Each chunk needs 0.5 s, so the link was idle before each grant.
		6 * time.Second:         6 * time.Second,         // Each chunk needs 2 s, so the link was never idle.
	} {
		if actual := timeline.ComputeLinkTime(startedAt.Add(elapsed), 300*time.Millisecond); actual != expected {
			t.Errorf("link time of a body that ends after %v = %v, expected %v", elapsed, actual, expected)
		}
	}
}
