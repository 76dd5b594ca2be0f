package cpu

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/notify"
)

// Class is a kind of work that waits for an idle processor. Saves, copies and proofs have none, so they precede it.
type Class uint8

// Classes, in the order in which one turn runs them.
const (
	ClassDelivery Class = iota
	ClassHandshake
	classCount
)

// Unlimited is the argument of LimitHandshakes that removes the limit.
const Unlimited = math.MaxInt64

// Queue runs one task of each Class whenever a processor is idle (journal/cpu-queue.md). The owner of a
// Class orders its own work: its task starts a bounded amount, and is submitted again if more remains.
type Queue struct {
	submitted chan struct{}
	delayed   chan struct{} // Signals ScaleProcessors.
	tasks     [classCount]chan func()
	// handshakeTurnCount is the number of turns that ClassHandshake may still take without a credit of resumes.
	handshakeTurnCount atomic.Int64
	resumes            resumeCredits
	// hasEmptiedDeliveries is true if a turn since the last probe has left no waiting delivery.
	hasEmptiedDeliveries atomic.Bool
}

// NewQueue returns a Queue whose tasks run while Run is active.
func NewQueue() *Queue {
	q := &Queue{
		submitted: make(chan struct{}, 1), delayed: make(chan struct{}, 1),
		tasks: [classCount]chan func(){make(chan func(), 1), make(chan func(), 1)},
	}
	q.LimitHandshakes(Unlimited)
	return q
}

// SubmitTask schedules one call of task, which must not block, unless class already has a waiting task.
func (q *Queue) SubmitTask(class Class, task func()) {
	select {
	case q.tasks[class] <- task:
		notify.SendSignal(q.submitted)
	default:
	}
}

// HasTask reports whether work of class waits for a processor.
func (q *Queue) HasTask(class Class) bool { return len(q.tasks[class]) > 0 }

// LimitHandshakes gives ClassHandshake turnCount turns until the next call. It reports whether
// the previous limit has delayed a handshake.
func (q *Queue) LimitHandshakes(turnCount int64) (wasExceeded bool) {
	if wasExceeded = q.handshakeTurnCount.Swap(turnCount) < 0; wasExceeded {
		notify.SendSignal(q.submitted)
	}
	return wasExceeded
}

// Run returns nil when ctx ends.
func (q *Queue) Run(ctx context.Context) error {
	waiter, err := NewWaiter()
	if err != nil {
		return err
	}
	defer waiter.Close()
	busySince := time.Now() // Tasks have waited without a pause since then.
	for {
		wasEmpty := len(q.submitted) == 0
		select {
		case <-ctx.Done():
			return nil
		case <-q.submitted:
		}
		if wasEmpty {
			busySince = time.Now()
		}
		if err := waiter.WaitForProcessor(); err != nil {
			return fmt.Errorf("wait for an idle processor: %w", err)
		}
		q.RecordDelay(time.Since(busySince))
		q.RunTurn()
	}
}

// RunTurn is what Run does whenever a processor is idle. A test calls it instead, to model a CPU in virtual time.
func (q *Queue) RunTurn() {
	if q.runTask(ClassDelivery); !q.HasTask(ClassDelivery) {
		q.hasEmptiedDeliveries.Store(true)
	}
	resumeCount := 0
	for ; resumeCount < resumesPerTurn && q.HasTask(ClassHandshake) && q.resumes.takeCredit(); resumeCount++ {
		q.runTask(ClassHandshake)
	}
	if resumeCount == 0 && q.HasTask(ClassHandshake) && q.handshakeTurnCount.Add(-1) >= 0 {
		q.runTask(ClassHandshake)
	}
}

func (q *Queue) runTask(class Class) {
	select {
	case task := <-q.tasks[class]:
		task()
	default:
	}
}
