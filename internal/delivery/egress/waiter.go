package egress

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"math"
	"sort"
	"time"

	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

// MaxParkedTransferTime is the longest transfer that a grant of StartWait leaves time for.
const MaxParkedTransferTime = timeouts.PathAllowance

// MaxTimeoutDelay is how late a timeout must be to show that the process lacks CPU time.
const MaxTimeoutDelay = timeouts.PathAllowance / 4

// Wait describes what a request waits for.
type Wait struct {
	// Changed is a channel that ResumeWaiters will get. It is ignored if Pending is set.
	Changed <-chan struct{}
	// Pending is a segment that exists already.
	Pending  *segment.Segment
	Deadline time.Time
	// If NeedsGrant is true, a segment that exists at GrantFrom or later ends the wait only together with a ClassLive grant.
	NeedsGrant bool
	GrantFrom  time.Time
	// MaxGrantBytes, unless 0, is the size above which a segment ends the wait without a grant.
	MaxGrantBytes int
	// CanDefer is true if the request has a much cheaper response than its segment. Once its timeout is
	// MaxTimeoutDelay late, it wakes without a grant, and does not wait for an idle processor.
	// Any other wait does so at its Deadline only while IsOverloaded.
	CanDefer bool
}

// errNoGrant is the outcome of a waiter that is woken without link time.
var errNoGrant = errors.New("the wait ended without a grant")

// Waiter is the state of one wait. The zero value is ready for use, and FinishWait makes it reusable.
type Waiter struct {
	// transfer is in the waitlist of changed, unless that is nil, and otherwise in the Queue while its
	// Count is 1. timeout is in timeouts while its Count is 1.
	transfer, timeout Item[*Waiter]
	// At expiry an overload ends the wait with expiryOutcome, or like a timeout if that is nil.
	expiry                Item[*Waiter]
	expiryOutcome         error
	changed               <-chan struct{}
	grantFrom, enqueuedAt time.Duration
	maxGrantBytes         int
	resumer               httpserver.Resumer
	timeouts              *itemHeap[*Waiter]
	outcome               error
}

// blockedWaiter is a Waiter whose goroutine blocks.
type blockedWaiter struct {
	Waiter
	resumed httpserver.BlockingResumer
}

func newBlockedWaiter() any { return &blockedWaiter{resumed: httpserver.NewBlockingResumer()} }

// WaitForChange is StartWait and FinishWait for a caller that blocks.
func (s *Scheduler) WaitForChange(ctx context.Context, wait Wait) (grantedBytes int, err error) {
	w := s.waiters.Get().(*blockedWaiter)
	defer s.waiters.Put(w)
	s.StartWait(&w.Waiter, w.resumed, wait)
	if s.waitForOutcome(ctx, w) != nil {
		return 0, ctx.Err()
	}
	return w.transfer.Bytes, nil
}

// FinishWait withdraws w if it still waits. The caller passes grantedBytes to WriteTransfer.
func (s *Scheduler) FinishWait(w *Waiter) (grantedBytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.timeout.Count > 0 {
		s.removeWaiter(w)
	} else if w.outcome == nil {
		return w.transfer.Bytes
	}
	return 0
}

// StartWait calls resumer once, when wait ends. resumer must not call the Scheduler.
func (s *Scheduler) StartWait(w *Waiter, resumer httpserver.Resumer, wait Wait) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Since(s.origin)
	w.resumer, w.grantFrom, w.timeout.Deadline = resumer, math.MaxInt64, wait.Deadline.Sub(s.origin)
	w.maxGrantBytes = cmp.Or(wait.MaxGrantBytes, math.MaxInt)
	w.expiry.Deadline, w.expiryOutcome = w.timeout.Deadline, errNoGrant
	s.addTimeout(w, wait.CanDefer)
	if wait.NeedsGrant && (!s.fairShare || wait.Pending != nil) {
		w.grantFrom = wait.GrantFrom.Sub(s.origin)
	}
	if wait.Pending != nil || notify.IsClosed(wait.Changed) {
		s.applyChange(now, w, wait.Pending)
		s.dispatchWaiters(now)
		return
	}
	waitlist := s.waitlists[wait.Changed]
	if waitlist == nil {
		waitlist = new(itemHeap[*Waiter])
		s.waitlists[wait.Changed] = waitlist
	}
	w.changed, w.transfer = wait.Changed, Item[*Waiter]{Value: w, Deadline: w.timeout.Deadline, sequence: w.timeout.sequence}
	heap.Push(waitlist, &w.transfer)
	if s.timerDue <= now { // Arming a timer that is about to fire would postpone its batch.
		s.dispatchWaiters(now)
	} else {
		s.armTimer(now)
	}
}

// ResumeWaiters must follow the closing of a channel that was passed to StartWait. added is the
// stream's new segment, or nil after another change.
func (s *Scheduler) ResumeWaiters(changed <-chan struct{}, added *segment.Segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	waitlist := s.waitlists[changed]
	if waitlist == nil {
		return
	}
	delete(s.waitlists, changed)
	sort.Sort(waitlist)
	now := time.Since(s.origin)
	for _, transfer := range *waitlist {
		s.applyChange(now, transfer.Value, added)
	}
	s.dispatchWaiters(now)
}

// applyChange queues the transfer of added for w, or else makes its timeout due. It requires s.mu.
func (s *Scheduler) applyChange(now time.Duration, w *Waiter, added *segment.Segment) {
	w.changed = nil
	if added == nil || now < w.grantFrom || len(added.Body) > w.maxGrantBytes {
		heap.Remove(w.timeouts, w.timeout.heapIndex)
		w.timeout.Deadline = min(w.timeout.Deadline, now)
		heap.Push(w.timeouts, &w.timeout)
		return
	}
	latestStart := added.SavedAt.Add(timeouts.OwedAge - MaxParkedTransferTime)
	s.pushTransfer(now, w, Transfer{Class: ClassLive, Deadline: latestStart}, len(s.cutChunk(added.Body)))
}

// waitForLink returns errNoGrant if the link has no time for bytes at timeoutAt.
func (s *Scheduler) waitForLink(ctx context.Context, transfer Transfer, bytes int, timeoutAt time.Time) error {
	w := s.waiters.Get().(*blockedWaiter)
	defer s.waiters.Put(w)
	w.resumer = w.resumed
	if err := s.enqueueWaiter(&w.Waiter, transfer, bytes, timeoutAt); err != nil {
		return err
	}
	return s.waitForOutcome(ctx, w)
}

func (s *Scheduler) enqueueWaiter(w *Waiter, transfer Transfer, bytes int, timeoutAt time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Since(s.origin)
	if transfer.Class == ClassWindow && !transfer.isUnreserved {
		s.windowRate.addBytes(now, bytes)
	}
	if transfer.Class >= ClassWindow && s.queue.CountItems(transfer.Class) >= maxBackgroundItems {
		s.metrics.classes[transfer.Class].overdueCount.Inc()
		return ErrLinkBusy
	}
	s.pushTransfer(now, w, transfer, bytes)
	w.timeout.Deadline = w.transfer.Deadline
	if timeoutAt.Before(transfer.Deadline) {
		w.timeout.Deadline = timeoutAt.Sub(s.origin)
	}
	w.expiry.Deadline, w.expiryOutcome = w.transfer.Deadline, nil
	if !transfer.RefuseAt.IsZero() {
		w.expiry.Deadline, w.expiryOutcome = transfer.RefuseAt.Sub(s.origin), ErrNoProcessor
	}
	s.addTimeout(w, false)
	if transfer.Class == ClassFirst {
		s.grantNext(now) // Its goroutine has a processor already.
	}
	s.dispatchWaiters(now)
	return nil
}

// pushTransfer requires s.mu.
func (s *Scheduler) pushTransfer(now time.Duration, w *Waiter, transfer Transfer, bytes int) {
	// A deadline in the past still gets one attempt, so an idle link never refuses a transfer.
	w.enqueuedAt, w.transfer = now, Item[*Waiter]{
		Class: transfer.Class, Bytes: bytes, Count: 1, Deadline: max(transfer.Deadline.Sub(s.origin), now+1),
		IsContinuation: transfer.isContinuation, Value: w,
	}
	s.queue.Push(now, &w.transfer)
}

// addTimeout requires s.mu.
func (s *Scheduler) addTimeout(w *Waiter, canDefer bool) {
	w.timeouts = &s.deferrable
	if !canDefer {
		w.timeouts, w.expiry.Value = &s.timeouts, w
		heap.Push(&s.expiries, &w.expiry)
	}
	s.waiterCount++
	w.timeout.Value = w
	w.timeout.Count = 1
	w.timeout.sequence = s.waiterCount
	heap.Push(w.timeouts, &w.timeout)
}

func (s *Scheduler) waitForOutcome(ctx context.Context, w *blockedWaiter) error {
	if w.resumed.WaitForResume(ctx) {
		return w.outcome
	}
	s.FinishWait(&w.Waiter)
	if len(w.resumed) > 0 {
		<-w.resumed
	}
	return ctx.Err()
}

// removeWaiter requires s.mu.
func (s *Scheduler) removeWaiter(w *Waiter) {
	heap.Remove(w.timeouts, w.timeout.heapIndex)
	if w.timeouts == &s.timeouts {
		heap.Remove(&s.expiries, w.expiry.heapIndex)
	}
	w.timeout.Count = 0
	if w.transfer.Count > 0 {
		s.queue.RemoveItem(&w.transfer)
	} else if w.changed != nil {
		waitlist := s.waitlists[w.changed]
		heap.Remove(waitlist, w.transfer.heapIndex)
		if waitlist.Len() == 0 {
			delete(s.waitlists, w.changed)
		}
		w.changed = nil
	}
}
