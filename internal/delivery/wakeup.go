package delivery

import (
	"context"
	"time"

	"bitlark.example/bitlark/internal/idle"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// maxConcurrentWakeups is how many requests for one stream may be runnable because of a new segment.
const maxConcurrentWakeups = 8

// wakeupQueue resumes the requests that wait for the successor of one snapshot, in their order of
// arrival. If all became runnable at once, a server that is short of CPU time would answer the oldest
// last, and every other request after them. journal/overload-recovery.md has the measurements.
type wakeupQueue struct {
	changed <-chan struct{}
	// permits is a FIFO semaphore. Only its holders wait on changed.
	permits chan struct{}
}

// waitForChange is timing.WaitForChange for the Changed channel of a snapshot.
func (s *Session) waitForChange(ctx context.Context, changed <-chan struct{}, timeout time.Duration) error {
	queue := s.audience.wakeups.Load()
	if queue == nil || queue.changed != changed {
		queue = &wakeupQueue{changed: changed, permits: make(chan struct{}, maxConcurrentWakeups)}
		s.audience.wakeups.Store(queue) // After a race there are two queues, and both work.
	}
	timer, isPooled := s.service.timers.Get().(*time.Timer)
	if !isPooled {
		timer = timing.NewStoppedTimer()
	}
	defer s.service.timers.Put(timer)
	timer.Reset(timeout)
	defer timer.Stop()
	select {
	case queue.permits <- struct{}{}:
		select {
		case <-changed:
			s.service.runnableCount.Add(1)
			idle.YieldSometimes()
			s.service.runnableCount.Add(-1)
		case <-timer.C:
		case <-ctx.Done():
		}
		<-queue.permits
	case <-timer.C:
	case <-ctx.Done():
	}
	s.service.options.YieldProcessor(ctx, s.receivedAt.Add(timeouts.HeaderDeadline))
	return ctx.Err()
}

// HasCPUQueue reports whether deliveries are waiting for a processor. They do that outside the
// runtime's run queues, where a probe would find them.
func (s *Service) HasCPUQueue() bool {
	return s.runnableCount.Load() >= maxConcurrentWakeups/2 || s.options.Scheduler.HasCPUQueue()
}
