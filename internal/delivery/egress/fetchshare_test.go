package egress

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
)

func TestWindowFetchesAreGrantedWhileARepairNeedsTheWholeLink(t *testing.T) {
	const capacityBps, segmentBytes, fetchTimeout, duration = 2_000_000, 25_000, 2 * time.Second, 30 * time.Second
	queue := NewQueue[int](capacityBps)
	queue.SetReservedRates(capacityBps*9/10, capacityBps)
	queue.SetRequiredRates(0, 0, capacityBps)
	queue.Push(0, &Item[int]{Class: ClassRepair, Bytes: segmentBytes, Count: 1000, Deadline: time.Hour})
	var grantedAt, longestWait time.Duration
	for now := time.Duration(0); now < duration; now += 10 * time.Millisecond {
		if queue.CountItems(ClassWindow) == 0 { // One client repeats its fetch at once.
			queue.Push(now, &Item[int]{Class: ClassWindow, Bytes: 3 * segmentBytes, Count: 1, Deadline: now + fetchTimeout})
		}
		for grant, isGranted := queue.Pop(now); isGranted; grant, isGranted = queue.Pop(now) {
			if grant.Item.Class == ClassWindow && !grant.IsExpired() {
				grantedAt = now
			}
		}
		longestWait = max(longestWait, now-grantedAt)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if longestWait > 10*time.Second {
			t.Errorf("a fetch was refused for %v, expected at most 10 s", longestWait)
		}
	})
}
