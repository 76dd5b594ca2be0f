package idle

import (
	"context"
	"fmt"
	"sync/atomic"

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

// saturatedHandshakePeriod gives handshakes one turn in so many while the deliveries of a saturated
// process wait. They get some, because the client may be a publisher or an operator.
const saturatedHandshakePeriod = 32

// Queue runs one task of each Class whenever a processor is idle (journal/cpu-queue.md). The owner of a
// Class orders its own work: its task starts a bounded amount, and is submitted again if more remains.
type Queue struct {
	submitted   chan struct{}
	tasks       [classCount]chan func()
	isSaturated atomic.Bool
}

// NewQueue returns a Queue whose tasks run while Run is active.
func NewQueue() *Queue {
	return &Queue{submitted: make(chan struct{}, 1), tasks: [classCount]chan func(){make(chan func(), 1), make(chan func(), 1)}}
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

// SetSaturated records whether the process lacks CPU time.
func (q *Queue) SetSaturated(isSaturated bool) { q.isSaturated.Store(isSaturated) }

// Run returns nil when ctx ends.
func (q *Queue) Run(ctx context.Context) error {
	waiter, err := NewWaiter()
	if err != nil {
		return err
	}
	defer waiter.Close()
	for turn := uint(0); ; turn++ {
		select {
		case <-ctx.Done():
			return nil
		case <-q.submitted:
		}
		if err := waiter.WaitForProcessor(); err != nil {
			return fmt.Errorf("wait for an idle processor: %w", err)
		}
		q.runTurn(turn)
	}
}

func (q *Queue) runTurn(turn uint) {
	q.runTask(ClassDelivery)
	if !q.isSaturated.Load() || !q.HasTask(ClassDelivery) || turn%saturatedHandshakePeriod == 0 {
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
