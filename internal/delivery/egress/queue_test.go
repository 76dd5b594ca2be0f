package egress

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

const (
	capacityBps  = 25_000_000_000
	segmentBytes = 1_500_000
	// fullViewerCount is 88% of the link at one segment in 2 s.
	fullViewerCount = 3666
	farDeadline     = time.Hour
)

func pushBatch(queue *Queue[string], now time.Duration, class Class, count int, deadline time.Duration) *Item[string] {
	item := &Item[string]{Class: class, Bytes: segmentBytes, Count: count, Deadline: deadline}
	queue.Push(now, item)
	return item
}

func popAll(queue *Queue[string], now time.Duration) (grants []Grant[string]) {
	for grant, found := queue.Pop(now); found; grant, found = queue.Pop(now) {
		grants = append(grants, grant)
	}
	return grants
}

// drainQueue pops at each GetNextPopTime, but at most once in tick, and returns the time of the last grant.
func drainQueue(queue *Queue[string], now, tick time.Duration) (time.Duration, []Grant[string]) {
	var grants []Grant[string]
	for {
		grants = append(grants, popAll(queue, now)...)
		next, isPending := queue.GetNextPopTime(now)
		if !isPending {
			return now, grants
		}
		now = max(next, now+tick)
	}
}

// spendBackgroundShare leaves window fetches and repair only spare link time, for over 3 s.
func spendBackgroundShare(queue *Queue[string]) {
	queue.SetReservedRates(capacityBps, capacityBps)
	queue.Push(0, &Item[string]{Class: ClassRepair, Bytes: 100 * segmentBytes, Count: 1, Deadline: farDeadline})
	popAll(queue, 0)
}

func TestBurstIsPacedBelowCapacityDespiteLateTimers(t *testing.T) {
	const linkTime = fullViewerCount * segmentBytes * 8 * time.Microsecond / (capacityBps / 1_000_000)
	for _, tick := range []time.Duration{0, 2 * time.Millisecond, 80 * time.Millisecond} {
		queue := NewQueue[string](capacityBps)
		pushBatch(queue, 0, ClassLive, fullViewerCount, farDeadline)
		// The first second carries 0.86 s of link time, and each later one 0.98 s.
		const expected = time.Second + (linkTime-860*time.Millisecond)*100/98
		if end, _ := drainQueue(queue, 0, tick); end < expected*99/100 || end > expected*101/100+tick {
			t.Errorf("tick %v: the burst took %v, expected within 1%% of %v", tick, end, expected)
		}
	}
}

func TestFirstSegmentDoesNotWaitBehindBurst(t *testing.T) {
	queue := NewQueue[string](capacityBps)
	pushBatch(queue, 0, ClassLive, fullViewerCount, 5*time.Second)
	popAll(queue, 0)
	queue.ChargeBytes(0, 50*segmentBytes)
	first := pushBatch(queue, 0, ClassFirst, 100, 2*time.Second)
	if grants := popAll(queue, 0); len(grants) != 1 || grants[0].Item != first || grants[0].Count != 100 {
		t.Errorf("grants = %+v, expected exactly the 100 first segments", grants)
	}
}

func TestFirstSegmentFloodDoesNotStarveFullServer(t *testing.T) {
	const segmentDuration, budget = 2 * time.Second, 5500 * time.Millisecond
	queue := NewQueue[string](capacityBps)
	pushBatch(queue, 0, ClassFirst, 1_000_000, farDeadline)
	var counts [classCount]int
	for now := time.Duration(0); now < time.Minute; now += 2 * time.Millisecond {
		if now%segmentDuration == 0 {
			pushBatch(queue, now, ClassLive, fullViewerCount, now+budget)
		}
		for _, grant := range popAll(queue, now) {
			if grant.Overdue {
				t.Fatalf("%d live deliveries were overdue at %v", grant.Count, now)
			}
			counts[grant.Item.Class] += grant.Count
		}
	}
	const linkCount = 60 * capacityBps / 8 / segmentBytes
	if total := counts[ClassFirst] + counts[ClassLive]; total < linkCount*97/100 || total > linkCount {
		t.Errorf("%d transfers started, expected 97%% to 100%% of %d", total, linkCount)
	}
}

func TestClassesAndDeadlinesOrderGrants(t *testing.T) {
	queue := NewQueue[string](capacityBps)
	spendBackgroundShare(queue)
	repair := pushBatch(queue, 0, ClassRepair, 1, farDeadline)
	window := pushBatch(queue, 0, ClassWindow, 4, farDeadline)
	late := pushBatch(queue, 0, ClassLive, 1, 5*time.Second)
	early := pushBatch(queue, 0, ClassLive, 1, 4*time.Second)
	queue.RemoveItem(pushBatch(queue, 0, ClassLive, 1, 3*time.Second))
	_, grants := drainQueue(queue, 0, 0)
	var actual []*Item[string]
	for _, grant := range grants {
		actual = append(actual, grant.Item)
	}
	if expected := []*Item[string]{early, late, window, window, window, repair, window}; !slices.Equal(actual, expected) {
		t.Errorf("grant order = %v, expected %v", actual, expected)
	}
}

func TestDeadlineStartsLiveAndExpiresWindow(t *testing.T) {
	queue := NewQueue[string](capacityBps)
	spendBackgroundShare(queue)
	queue.ChargeBytes(0, 10_000*segmentBytes)
	pushBatch(queue, 0, ClassLive, 1, time.Second)
	pushBatch(queue, 0, ClassWindow, 1, time.Second)
	end, grants := drainQueue(queue, 0, 0)
	if end != time.Second || len(grants) != 2 || grants[0].IsExpired() || !grants[1].IsExpired() {
		t.Errorf("grants at %v = %+v, expected a started live and an expired window transfer at 1s", end, grants)
	}
}

func BenchmarkQueue(b *testing.B) {
	queue := NewQueue[string](capacityBps)
	item := &Item[string]{Class: ClassLive, Bytes: segmentBytes}
	b.ReportAllocs()
	for now := time.Duration(0); b.Loop(); now += time.Millisecond {
		item.Count, item.Deadline = 1, now+time.Second
		queue.Push(now, item)
		queue.Pop(now)
	}
}

func TestBackgroundGetsTheUnreservedShareDuringLiveBursts(t *testing.T) {
	const segmentDuration, duration, linkCount = 2 * time.Second, time.Minute, 60 * capacityBps / 8 / segmentBytes
	queue := NewQueue[string](capacityBps)
	queue.SetReservedRates(capacityBps*88/100, capacityBps)
	pushBatch(queue, 0, ClassWindow, linkCount, farDeadline)
	pushBatch(queue, 0, ClassRepair, linkCount, farDeadline)
	var counts [classCount]int
	var grantedAt time.Duration
	for now := time.Duration(0); now < duration; now += 2 * time.Millisecond {
		if now%segmentDuration == 0 {
			pushBatch(queue, now, ClassLive, fullViewerCount, now+2500*time.Millisecond)
		}
		for _, grant := range popAll(queue, now) {
			if counts[grant.Item.Class] += grant.Count; grant.Item.Class == ClassWindow {
				grantedAt = now
			}
			if grant.Overdue {
				t.Fatalf("%d live deliveries were overdue at %v", grant.Count, now)
			}
		}
		if now-grantedAt > 20*time.Millisecond {
			t.Fatalf("no window fetch started from %v to %v", grantedAt, now)
		}
	}
	if counts[ClassWindow] < linkCount*7/100 || counts[ClassRepair] < linkCount*2/100 {
		t.Errorf("grants by class = %v, expected 7%% and 2%% of %d for fetches and repair", counts, linkCount)
	}
}

func TestFetchesGetOnlyWhatTheReservationOfRepairLeaves(t *testing.T) {
	const duration, linkCount = time.Minute, 60 * capacityBps / 8 / segmentBytes
	for _, percent := range []struct{ reserved, expectedWindow, expectedRepair int }{{38, 8, 37}, {20, 25, 20}} {
		queue := NewQueue[string](capacityBps)
		queue.SetReservedRates(capacityBps/2, capacityBps*int64(percent.reserved)/100)
		pushBatch(queue, 0, ClassWindow, linkCount, farDeadline)
		pushBatch(queue, 0, ClassRepair, linkCount, farDeadline)
		var counts [classCount]int
		for now := time.Duration(0); now < duration; now += 2 * time.Millisecond {
			if now%(2*time.Second) == 0 {
				pushBatch(queue, now, ClassLive, linkCount/30/2, now+2500*time.Millisecond)
			}
			for _, grant := range popAll(queue, now) {
				counts[grant.Item.Class] += grant.Count
			}
		}
		if counts[ClassWindow] < linkCount*percent.expectedWindow/100 || counts[ClassRepair] < linkCount*percent.expectedRepair/100 {
			t.Errorf("grants by class = %v, expected the percentages %+v of %d", counts, percent, linkCount)
		}
	}
}

func TestRequiredRepairDelaysNoFetchThatHasBegun(t *testing.T) {
	const duration, linkCount = 10 * time.Second, 10 * capacityBps / 8 / segmentBytes
	for _, test := range []struct {
		requiredPercent, minPercent, maxPercent int
		isContinuation                          bool
	}{{0, 9, 13, false}, {60, 9, 13, false}, {73, 4, 6, false}, {90, 0, 2, false}, {90, 9, 13, true}} {
		queue := NewQueue[string](capacityBps)
		queue.SetReservedRates(capacityBps/5, capacityBps)
		queue.SetRequiredRates(0, capacityBps/5, capacityBps*int64(test.requiredPercent)/100)
		fetches := &Item[string]{Class: ClassWindow, Bytes: segmentBytes, Count: linkCount, Deadline: farDeadline, IsContinuation: test.isContinuation}
		queue.Push(0, fetches)
		pushBatch(queue, 0, ClassRepair, linkCount, farDeadline)
		for now := time.Duration(0); now < duration; now += 2 * time.Millisecond {
			popAll(queue, now)
		}
		if count := linkCount - fetches.Count; count <= linkCount*test.minPercent/100 || count > linkCount*test.maxPercent/100 {
			t.Errorf("fetches got %d grants of %d, expected the percentages of %+v", count, linkCount, test)
		}
	}
}

func TestWaitingFetchExpiresBehindContinuations(t *testing.T) {
	const fetchDeadline = 100 * time.Millisecond
	queue := NewQueue[string](segmentBytes)
	queue.Push(0, &Item[string]{Class: ClassWindow, Bytes: segmentBytes, Count: 3, Deadline: farDeadline, IsContinuation: true})
	fetch := pushBatch(queue, 0, ClassWindow, 1, fetchDeadline)
	popAll(queue, 0)
	if actual, _ := queue.GetNextPopTime(0); actual != fetchDeadline {
		t.Errorf("GetNextPopTime() = %v, expected the fetch's deadline %v", actual, fetchDeadline)
	}
	if grants := popAll(queue, fetchDeadline); len(grants) != 1 || grants[0].Item != fetch || !grants[0].IsExpired() {
		t.Errorf("grants at the fetch's deadline = %+v, expected only its expiry", grants)
	}
}

func TestFirstSegmentShareFollowsSlackOfLiveBacklog(t *testing.T) {
	// 1,000 live deliveries need 490 ms of the link. firstBurst at the spare 10% covers 62 segments.
	for slack, expectedCount := range map[time.Duration]int{time.Second: 100, 300 * time.Millisecond: 62} {
		queue := NewQueue[string](capacityBps)
		queue.SetReservedRates(capacityBps*88/100, capacityBps)
		pushBatch(queue, 0, ClassLive, 1000, slack)
		popAll(queue, 0)
		first := pushBatch(queue, 0, ClassFirst, 100, 2*time.Second)
		if grants := popAll(queue, 0); len(grants) != 1 || grants[0].Item != first || grants[0].Count != expectedCount {
			t.Errorf("slack %v: grants = %+v, expected %d first segments", slack, grants, expectedCount)
		}
	}
}

// measureSaveDelay returns the longest wait of a save on a link that connections share max-min fairly. The
// live queue never empties, and one stall of MaxPopDelay oversubscribes the link.
func measureSaveDelay(pausesGrants bool) (maxDelay time.Duration) {
	const (
		step, stallAt = time.Millisecond, 2 * time.Second
		// Bytes in one step: of the link, of a viewer's link, and of the saves of 50 streams on one connection.
		linkBytes, viewerBytes, saveBytes = capacityBps / 8000, 100_000_000 / 8000, 300_000_000 / 8000
	)
	queue := NewQueue[string](capacityBps)
	pushBatch(queue, 0, ClassLive, 1_000_000, farDeadline)
	var servedBytes, unsentSaveBytes float64
	var bodyEnds []float64 // The servedBytes at which each body in flight ends.
	for now := time.Duration(0); now < 10*time.Second; now += step {
		delay := time.Duration(unsentSaveBytes/saveBytes) * step
		if growth := delay - max(maxDelay, timeouts.PathAllowance); pausesGrants && growth > 0 {
			queue.PauseGrants(now, growth+step)
		}
		maxDelay = max(maxDelay, delay)
		queue.ChargeBytes(now, saveBytes)
		if now < stallAt || now >= stallAt+MaxPopDelay {
			for _, grant := range popAll(queue, now) {
				bodyEnds = append(bodyEnds, slices.Repeat([]float64{servedBytes + segmentBytes}, grant.Count)...)
			}
		}
		bodyCount := float64(len(bodyEnds))
		fairBytes := min(viewerBytes, linkBytes/(bodyCount+1))
		servedBytes += fairBytes
		unsentSaveBytes = max(unsentSaveBytes+saveBytes-(linkBytes-bodyCount*fairBytes), 0)
		bodyEnds = slices.DeleteFunc(bodyEnds, func(end float64) bool { return end <= servedBytes })
	}
	return maxDelay
}

func TestPauseDrainsOversubscribedLink(t *testing.T) {
	if without, with := measureSaveDelay(false), measureSaveDelay(true); without < time.Second || with > timeouts.PathAllowance*3/2 {
		t.Errorf("longest save delay = %v with PauseGrants and %v without, expected under 600ms and over 1s", with, without)
	}
}

func TestRepeatedPausesMakeNoLiveDeliveryOverdue(t *testing.T) {
	queue := NewQueue[string](capacityBps)
	for now := time.Duration(0); now < time.Minute; now += 2 * time.Millisecond {
		queue.PauseGrants(now, 100*time.Millisecond)
		if now%(2*time.Second) == 0 {
			pushBatch(queue, now, ClassLive, fullViewerCount*97/88, now+4*time.Second)
		}
		for _, grant := range popAll(queue, now) {
			if grant.Overdue {
				t.Fatalf("%d live deliveries were overdue at %v", grant.Count, now)
			}
		}
	}
}

func TestNoPauseEndangersABodyThatHasBegun(t *testing.T) {
	queue := NewQueue[string](capacityBps)
	queue.Push(0, &Item[string]{Class: ClassLive, Bytes: segmentBytes, Count: 1, Deadline: time.Second, IsContinuation: true})
	queue.PauseGrants(0, time.Second)
	if _, isGranted := queue.Pop(0); !isGranted {
		t.Error("a pause until the deadline delayed a continuation")
	}
}
