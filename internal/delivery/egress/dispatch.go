package egress

import (
	"time"

	"bitlark.example/bitlark/internal/host/cpu"
)

const (
	// batchSize waiters are woken at once. The others keep their priority until a processor is idle, so
	// saves, copies and proofs find the runtime's run queues short (journal/cpu-queue.md).
	batchSize = 16
	// A long queue of whole live bodies is served every batchInterval, so that they share the wake-ups of
	// threads (journal/delivery-cost.md). Any other transfer waits for minDispatchInterval.
	batchInterval       = 25 * time.Millisecond
	minDispatchInterval = 2 * time.Millisecond
)

// dispatchWaiters wakes one batch, and schedules the next. Like the functions that it calls, it requires s.mu.
func (s *Scheduler) dispatchWaiters(now time.Duration) {
	defer s.armTimer(now)
	s.applyRecoveryOrder(now)
	s.expireWaiters(now)
	for wokenCount := 1; !s.isWaitingForCPU() && (s.wakeTimedOut(now) || s.grantNext(now)); wokenCount++ {
		if wokenCount == batchSize && s.cpuQueue != nil {
			s.cpuQueue.SubmitTask(cpu.ClassDelivery, s.continueDispatch)
			break
		}
	}
	if !s.hasCPUBacklog || s.cpuQueue.PrefersResumes() { // The time of resumes shows no lasting overload.
		s.cpuBacklogSince = now
	}
	s.hasCPUBacklog = s.isWaitingForCPU()
}

func (s *Scheduler) isWaitingForCPU() bool {
	return s.cpuQueue != nil && s.cpuQueue.HasTask(cpu.ClassDelivery)
}

// getNextTimeout returns nil if there is no waiter.
func (s *Scheduler) getNextTimeout() *Item[*Waiter] {
	switch {
	case len(s.deferrable) > 0 && (len(s.timeouts) == 0 || s.deferrable[0].deadline < s.timeouts[0].deadline):
		return s.deferrable[0].Item
	case len(s.timeouts) > 0:
		return s.timeouts[0].Item
	}
	return nil
}

// continueDispatch is the callback of the timer and of the CPU queue.
func (s *Scheduler) continueDispatch() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dispatchWaiters(time.Since(s.origin))
}

// wakeTimedOut wakes the waiter with the earliest timeout, and reports whether that is due.
func (s *Scheduler) wakeTimedOut(now time.Duration) bool {
	timeout := s.getNextTimeout()
	if timeout == nil || timeout.Deadline > now {
		return false
	}
	s.grantOrWake(now, timeout.Value)
	return true
}

// grantOrWake lets the transfer of w pass the queue if the link is free: headers alone would cost nearly as much CPU time.
func (s *Scheduler) grantOrWake(now time.Duration, w *Waiter) {
	if grant, isGranted := s.queue.PopItem(now, &w.transfer); isGranted {
		s.deliverGrant(now, grant)
	} else {
		s.wakeWaiter(w, errNoGrant)
	}
}

// grantNext wakes the next transfer, and reports whether one starts or expires at now.
func (s *Scheduler) grantNext(now time.Duration) bool {
	grant, isGranted := s.queue.Pop(now)
	if isGranted {
		s.deliverGrant(now, grant)
	}
	return isGranted
}

func (s *Scheduler) deliverGrant(now time.Duration, grant Grant[*Waiter]) {
	w, classMetrics := grant.Item.Value, &s.metrics.classes[grant.Item.Class]
	if grant.Overdue {
		classMetrics.overdueCount.Inc()
	}
	if grant.IsExpired() {
		s.wakeWaiter(w, ErrLinkBusy)
		return
	}
	// On one processor, each step of a join would wait for the milliseconds that such a body takes.
	if grant.Item.Class == ClassFirst && grant.Item.Bytes >= minChunkSize && s.cpuQueue != nil {
		s.cpuQueue.RequestProcessors()
	}
	if grant.Item.Class == ClassRepair {
		s.repairBytes += int64(grant.Item.Bytes)
	}
	classMetrics.bytes.Add(float64(grant.Item.Bytes))
	classMetrics.waitSeconds.Observe((now - w.enqueuedAt).Seconds())
	s.wakeWaiter(w, nil)
}

func (s *Scheduler) wakeWaiter(w *Waiter, outcome error) {
	s.removeWaiter(w)
	w.outcome = outcome
	w.resumer.ResumeRequest()
}

func (s *Scheduler) armTimer(now time.Duration) {
	timeout := s.getNextTimeout()
	if timeout == nil {
		return
	}
	next := timeout.Deadline
	if s.isWaitingForCPU() {
		next = now + batchInterval
	} else if popAt, isPending := s.queue.GetNextPopTime(now); isPending {
		next = min(next, max(popAt, now+s.chooseDispatchInterval()))
	}
	if now < s.timerDue && s.timerDue <= next {
		return
	}
	s.timerDue = next
	if s.timer == nil {
		s.timer = time.AfterFunc(next-now, s.continueDispatch)
	} else {
		s.timer.Reset(next - now)
	}
}

func (s *Scheduler) chooseDispatchInterval() time.Duration {
	if live := s.queue.heaps[ClassLive]; len(live) >= max(batchSize, s.queue.itemCount) && live[0].Bytes != s.chunkSize {
		return batchInterval
	}
	return minDispatchInterval
}
