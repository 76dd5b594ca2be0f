package egress

import (
	"container/heap"
	"math"
	"time"
)

// journal/egress-scheduler.md, burst-pacing.md and background-bandwidth.md explain these values.
const (
	// pacingShare is the share of the capacity at which transfers start.
	pacingShare = 0.98
	// burstPacingShare applies instead until transfers have waited for burstDuration without a
	// break. The rest of the link lets a copy, which needs a whole link for a moment, pass a burst.
	burstPacingShare = 0.86
	burstDuration    = time.Second
	// idleBurst is the link time that an idle queue grants at once.
	idleBurst = 5 * time.Millisecond
	// MaxPopDelay is how late a call to Pop may be without a loss of throughput.
	MaxPopDelay = 100 * time.Millisecond
	// maxDeficit bounds how long traffic that did not wait delays the traffic that does.
	maxDeficit = 2 * time.Second
	// firstShare and firstBurst bound the first segments that start without waiting.
	firstShare = 0.75
	firstBurst = 300 * time.Millisecond
	// While live deliveries are urgent, first segments get the share that is not reserved. The admission of
	// new viewers leaves at least minFirstShare.
	minFirstShare = 0.05
	// Window fetches and repair start without waiting, within the share of the link that live
	// deliveries and copies do not need. They may save up that share for backgroundBurst.
	minBackgroundShare = 0.01
	maxBackgroundShare = 0.2
	backgroundBurst    = 2 * time.Second
	// While repair waits, window fetches get windowGrantsPerRepair grants for each of its own, and at
	// most Queue.windowShare of the link.
	windowGrantsPerRepair = 3
	// newWindowShareGrowth is the most that Queue.newWindowShare rises in a second. The required rate of a repair falls
	// with the missing bytes in its last seconds, even if it is late. Its first estimate may also be too high.
	newWindowShareGrowth = 0.01
	never                = time.Duration(math.MaxInt64)
)

// Grant lets Count transfers of Item start.
type Grant[T any] struct {
	Item  *Item[T]
	Count int
	// Overdue is true if Item.Deadline has passed. The transfers of a class below
	// ClassLive have then expired and must not start.
	Overdue bool
}

// Queue is the deterministic core of the Scheduler. Times are non-negative offsets from an
// arbitrary origin, and never decrease. It is not safe for concurrent use.
type Queue[T any] struct {
	capacityBps        int64
	backgroundShare    float64
	urgentFirstShare   float64
	nanosecondsPerByte float64
	// windowShare is what live deliveries, copies and a timely repair leave, and at least what admission reserves.
	windowShare float64
	// newWindowShare is what copies and a repair with a deadline leave. It limits the window fetches that begin.
	newWindowShare     float64
	requiredRatesSetAt time.Duration
	// heaps has the bodies of each class that have not begun, and then the continuations of each class.
	heaps        [2 * classCount]itemHeap[T]
	itemCount    int
	waitingBytes [classCount]int
	nextSequence uint64
	// Five token buckets, each stored as the time at which it is empty.
	linkReadyAt       time.Duration
	firstReadyAt      time.Duration
	backgroundReadyAt time.Duration
	windowReadyAt     time.Duration
	newWindowReadyAt  time.Duration
	// repairLimitBps, unless 0, is the rate of the bucket repairReadyAt. No catch-up starts before catchUpReadyAt.
	repairLimitBps                int64
	repairReadyAt, catchUpReadyAt time.Duration
	idleAt                        time.Duration // The last time at which the Queue was empty.
	windowGrantCount              int           // Since the last repair grant.
}

// NewQueue returns an empty Queue for a link with a payload capacity of capacityBps.
func NewQueue[T any](capacityBps int64) *Queue[T] {
	return &Queue[T]{
		nanosecondsPerByte: 8 * float64(time.Second) / (float64(capacityBps) * pacingShare),
		capacityBps:        capacityBps,
		backgroundShare:    maxBackgroundShare,
		urgentFirstShare:   minFirstShare,
		windowShare:        maxWindowShare,
		newWindowShare:     pacingShare,
		linkReadyAt:        -idleBurst,
		firstReadyAt:       -firstBurst,
	}
}

// SetReservedRates records the rate that live deliveries and copies need, and the rate that ends repair in time.
func (q *Queue[T]) SetReservedRates(liveBps, repairBps int64) {
	spareShare := pacingShare - float64(liveBps)/float64(q.capacityBps)
	q.windowShare = max(spareShare-float64(repairBps)/float64(q.capacityBps), maxWindowShare)
	q.urgentFirstShare = min(max(spareShare, minFirstShare), firstShare)
	q.backgroundShare = min(max(spareShare, minBackgroundShare), maxBackgroundShare)
}

// SetRequiredRates records the rate of copies, and the rate below which a repair misses its deadline, or 0.
// Viewers are not counted, because a late repair evicts them.
func (q *Queue[T]) SetRequiredRates(now time.Duration, copyBps, repairBps int64) {
	previousShare, elapsed := q.newWindowShare, now-q.requiredRatesSetAt
	q.requiredRatesSetAt = now
	if repairBps == 0 {
		q.newWindowShare, q.newWindowReadyAt = pacingShare, 0
		return
	}
	spareShare := pacingShare - float64(copyBps+repairBps)/float64(q.capacityBps)
	q.newWindowShare = min(previousShare+newWindowShareGrowth*elapsed.Seconds(), max(spareShare, minBackgroundShare))
	if deficit := q.newWindowReadyAt - now; deficit > 0 && q.newWindowShare > previousShare { // The bucket now fills faster.
		q.newWindowReadyAt = now + time.Duration(float64(deficit)*previousShare/q.newWindowShare)
	}
}

// LimitRepair keeps ClassRepair to limitBps, which must be positive, also on an idle link.
func (q *Queue[T]) LimitRepair(now time.Duration, limitBps int64) {
	if deficit := q.repairReadyAt - now; deficit > 0 && limitBps != q.repairLimitBps {
		q.repairReadyAt = now + time.Duration(float64(deficit)*float64(q.repairLimitBps)/float64(limitBps))
	}
	q.repairLimitBps = limitBps
}

// DeferCatchUp starts no ClassCatchUp transfer before until.
func (q *Queue[T]) DeferCatchUp(until time.Duration) { q.catchUpReadyAt = until }

// getReadyTime returns when the limit of class lets its next item start, or never if it has none.
func (q *Queue[T]) getReadyTime(class Class) time.Duration {
	switch {
	case q.CountItems(class) == 0:
		return never
	case class == ClassCatchUp:
		return q.catchUpReadyAt
	case class == ClassRepair:
		return q.repairReadyAt
	}
	return 0
}

// Push adds item, whose Count must be positive. Call Pop afterwards.
func (q *Queue[T]) Push(now time.Duration, item *Item[T]) {
	q.limitCredit(now)
	item.sequence = q.nextSequence
	q.nextSequence++
	q.itemCount++
	q.waitingBytes[item.Class] += item.Bytes * item.Count
	heap.Push(q.getHeap(item), item)
}

func (q *Queue[T]) getHeap(item *Item[T]) *itemHeap[T] {
	if item.IsContinuation {
		return &q.heaps[classCount+item.Class]
	}
	return &q.heaps[item.Class]
}

// getNextItem returns the item of class, which must have one, that starts first.
func (q *Queue[T]) getNextItem(class Class) *Item[T] {
	if continuations := q.heaps[classCount+class]; len(continuations) > 0 {
		return continuations[0].Item
	}
	return q.heaps[class][0].Item
}

// RemoveItem withdraws a waiting item and sets its Count to 0.
func (q *Queue[T]) RemoveItem(item *Item[T]) {
	heap.Remove(q.getHeap(item), item.heapIndex)
	q.itemCount--
	q.waitingBytes[item.Class] -= item.Bytes * item.Count
	item.Count = 0
}

// ChargeBytes accounts for bytes that are sent without waiting.
func (q *Queue[T]) ChargeBytes(now time.Duration, bytes int) {
	q.limitCredit(now)
	q.debitLink(now, q.computeLinkTime(bytes))
}

// PauseGrants starts no paced transfer for duration, unless that endangers a live delivery. Bodies that use the
// link later than their grants, as in slow start, oversubscribe it. The pause lets them finish.
func (q *Queue[T]) PauseGrants(now, duration time.Duration) {
	if !q.isLiveUrgent(now + duration) {
		q.linkReadyAt = max(q.linkReadyAt, now+duration)
	}
}

// CountItems returns the number of waiting items of class.
func (q *Queue[T]) CountItems(class Class) int {
	return len(q.heaps[class]) + len(q.heaps[classCount+class])
}

// GetBacklog returns how long the link needs for the first and live transfers that wait or have started.
func (q *Queue[T]) GetBacklog(now time.Duration) time.Duration {
	return max(q.linkReadyAt-now, 0) + q.computeLinkTime(q.waitingBytes[ClassFirst]+q.waitingBytes[ClassLive])
}

// Pop returns the next transfers that start at now. Call it until it returns false, and again
// at GetNextPopTime.
func (q *Queue[T]) Pop(now time.Duration) (Grant[T], bool) {
	if q.itemCount == 0 {
		return Grant[T]{}, false
	}
	q.limitCredit(now)
	for _, items := range q.heaps {
		if len(items) > 0 && items[0].Deadline <= now {
			return q.grantItem(now, items[0].Item, items[0].Count), true
		}
	}
	if len(q.heaps[ClassFirst]) > 0 && q.firstReadyAt <= now {
		item := q.heaps[ClassFirst][0].Item
		cost := time.Duration(float64(q.computeLinkTime(item.Bytes)) / q.getFirstShare(now))
		count := countAffordable(now-q.firstReadyAt, cost, item.Count)
		q.firstReadyAt += cost * time.Duration(count)
		return q.grantItem(now, item, count), true
	}
	if q.getBackgroundTime() <= now && q.backgroundReadyAt <= now {
		item := q.getNextItem(q.chooseBackgroundClass(now))
		q.backgroundReadyAt = q.debitShare(now, q.backgroundReadyAt, item.Bytes, q.backgroundShare)
		return q.grantItem(now, item, 1), true
	}
	if q.getPacedTime() > now {
		return Grant[T]{}, false
	}
	item := q.getNextItem(q.choosePacedClass(now))
	if item.Class >= ClassWindow { // chooseBackgroundClass has accounted for one transfer.
		return q.grantItem(now, item, 1), true
	}
	return q.grantItem(now, item, countAffordable(now-q.linkReadyAt, q.computeLinkTime(item.Bytes), item.Count)), true
}

// PopItem is Pop for one transfer of item, whatever its position. It returns false unless item is
// waiting, and is overdue or the link is free.
func (q *Queue[T]) PopItem(now time.Duration, item *Item[T]) (Grant[T], bool) {
	q.limitCredit(now)
	if item.Count == 0 || now < min(item.Deadline, q.linkReadyAt) {
		return Grant[T]{}, false
	}
	return q.grantItem(now, item, 1), true
}

// GetNextPopTime returns when Pop can next succeed, and false if the Queue is empty.
func (q *Queue[T]) GetNextPopTime(now time.Duration) (time.Duration, bool) {
	next := min(q.getPacedTime(), max(q.getBackgroundTime(), q.backgroundReadyAt))
	if len(q.heaps[ClassFirst]) > 0 {
		next = min(next, q.firstReadyAt)
	}
	for _, items := range q.heaps {
		if len(items) > 0 {
			next = min(next, items[0].Deadline)
		}
	}
	return max(next, now), q.itemCount > 0
}

// isLiveUrgent reports whether the link, from now on, cannot start all waiting live deliveries and a firstBurst
// before the earliest of their deadlines.
func (q *Queue[T]) isLiveUrgent(now time.Duration) bool {
	lastStart := max(q.linkReadyAt, now) + q.computeLinkTime(q.waitingBytes[ClassLive]) + firstBurst
	waiting, begun := q.heaps[ClassLive], q.heaps[classCount+ClassLive]
	return len(waiting) > 0 && waiting[0].Deadline < lastStart || len(begun) > 0 && begun[0].Deadline < lastStart
}

func (q *Queue[T]) getFirstShare(now time.Duration) float64 {
	if q.isLiveUrgent(now) {
		return q.urgentFirstShare
	}
	return firstShare
}

// getBackgroundTime returns when a window fetch or a repair is ready.
func (q *Queue[T]) getBackgroundTime() time.Duration {
	return min(q.getReadyTime(ClassWindow), q.getReadyTime(ClassRepair))
}

// getPacedTime returns when the link is free for a ready item.
func (q *Queue[T]) getPacedTime() time.Duration {
	return max(q.linkReadyAt, min(q.getReadyTime(ClassLive), q.getReadyTime(ClassFirst), q.getReadyTime(ClassCatchUp), q.getBackgroundTime()))
}

// choosePacedClass returns the class that gets the next link time. An item must be ready.
func (q *Queue[T]) choosePacedClass(now time.Duration) Class {
	for _, class := range []Class{ClassLive, ClassFirst, ClassCatchUp} {
		if q.getReadyTime(class) <= now {
			return class
		}
	}
	return q.chooseBackgroundClass(now)
}

// chooseBackgroundClass returns ClassWindow or ClassRepair, one of which must be ready.
func (q *Queue[T]) chooseBackgroundClass(now time.Duration) Class {
	switch {
	case q.getReadyTime(ClassRepair) > now:
		return ClassWindow
	case q.CountItems(ClassWindow) > 0 && q.windowGrantCount < windowGrantsPerRepair && q.windowReadyAt <= now &&
		(q.newWindowReadyAt <= now || q.getNextItem(ClassWindow).IsContinuation):
		bytes := q.getNextItem(ClassWindow).Bytes
		q.windowGrantCount++
		q.windowReadyAt = q.debitShare(now, q.windowReadyAt, bytes, q.windowShare)
		q.newWindowReadyAt = q.debitShare(now, q.newWindowReadyAt, bytes, q.newWindowShare)
		return ClassWindow
	}
	q.windowGrantCount = 0
	return ClassRepair
}

func (q *Queue[T]) grantItem(now time.Duration, item *Item[T], count int) Grant[T] {
	grant := Grant[T]{Item: item, Count: count, Overdue: item.Deadline <= now}
	if !grant.IsExpired() {
		q.debitLink(now, q.computeLinkTime(item.Bytes)*time.Duration(count))
		if item.Class == ClassRepair && q.repairLimitBps > 0 {
			q.repairReadyAt = max(q.repairReadyAt, now-MaxPopDelay) +
				time.Duration(8*float64(item.Bytes)/float64(q.repairLimitBps)*float64(time.Second))
		}
	}
	q.waitingBytes[item.Class] -= item.Bytes * count
	item.Count -= count
	if item.Count == 0 {
		q.RemoveItem(item)
	}
	return grant
}

// IsExpired reports whether the transfers were dropped instead of started.
func (g Grant[T]) IsExpired() bool { return g.Overdue && g.Item.Class >= ClassCatchUp }

// limitCredit discards the tokens above each bucket's size. While items wait the link bucket is
// larger, so that a late timer costs no throughput.
func (q *Queue[T]) limitCredit(now time.Duration) {
	credit := MaxPopDelay
	if q.itemCount == 0 || q.getReadyTime(ClassRepair) > now && q.itemCount == q.CountItems(ClassRepair) {
		// A paced repair leaves the link idle.
		credit, q.idleAt = idleBurst, now
	}
	q.linkReadyAt = max(q.linkReadyAt, now-credit)
	q.firstReadyAt = max(q.firstReadyAt, now-firstBurst)
}

func (q *Queue[T]) debitLink(now, linkTime time.Duration) {
	if now-q.idleAt < burstDuration {
		linkTime = time.Duration(float64(linkTime) * pacingShare / burstPacingShare)
	}
	q.linkReadyAt = min(q.linkReadyAt+linkTime, now+maxDeficit)
}

// debitShare returns readyAt after bytes are taken from a bucket that fills at share of the link and
// holds backgroundBurst.
func (q *Queue[T]) debitShare(now, readyAt time.Duration, bytes int, share float64) time.Duration {
	return max(readyAt, now-backgroundBurst) + time.Duration(float64(q.computeLinkTime(bytes))/share)
}

func (q *Queue[T]) computeLinkTime(bytes int) time.Duration {
	return time.Duration(math.Ceil(float64(bytes) * q.nanosecondsPerByte))
}

// countAffordable returns how many of waitingCount transfers start with credit. The last one may
// overdraw it.
func countAffordable(credit, cost time.Duration, waitingCount int) int {
	return min(int(credit/max(cost, 1))+1, waitingCount)
}
