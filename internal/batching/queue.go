// Package batching combines concurrent requests into batches, and bounds the batches in flight.
package batching

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Limits configures a Queue.
type Limits struct {
	// Delay is how long the first request of a batch waits for others.
	Delay time.Duration
	// MaxBatchSize bounds the sum of Request.Size. A larger request has a batch of its own.
	MaxBatchSize int
	// MaxInFlightCount bounds the concurrent batches.
	MaxInFlightCount int
	// GetPause, unless nil, returns how long a finished batch still counts as in flight.
	GetPause func() time.Duration
}

// Request is one caller's part of a batch.
type Request[Input any] struct {
	Input Input
	Size  int
	// A request joins no batch whose earlier requests have one of its ComparedKeys in their WrittenKeys,
	// because etcd evaluates all comparisons of a transaction before its first write.
	ComparedKeys, WrittenKeys []string
}

// CommitFunc returns one output for each input, or an error. ctx ends when all callers have left.
type CommitFunc[Input, Output any] func(ctx context.Context, inputs []Input) ([]Output, error)

// Queue holds only requests whose callers are waiting. It takes the newest first: in an overload
// the oldest would time out during their commit. It is safe for concurrent use.
type Queue[Input, Output any] struct {
	limits Limits
	commit CommitFunc[Input, Output]

	mu            sync.Mutex // Guards the fields below, and call.batch.
	waiting       []*call[Input, Output]
	isCollecting  bool // True during Limits.Delay.
	inFlightCount int
}

type call[Input, Output any] struct {
	Request[Input]
	batch *batch // Nil while the call is in Queue.waiting.

	done chan struct{}
	// Valid once done is closed.
	output Output
	err    error
}

type batch struct {
	callerCount int // Guarded by Queue.mu.
	cancel      context.CancelFunc
}

// NewQueue returns a Queue, which has no goroutine while it is idle.
func NewQueue[Input, Output any](limits Limits, commit CommitFunc[Input, Output]) *Queue[Input, Output] {
	return &Queue[Input, Output]{limits: limits, commit: commit}
}

// SubmitRequest commits request in a batch that starts after the call. After an error its outcome is unknown.
func (q *Queue[Input, Output]) SubmitRequest(ctx context.Context, request Request[Input]) (Output, error) {
	submitted := &call[Input, Output]{Request: request, done: make(chan struct{})}
	q.mu.Lock()
	if q.waiting = append(q.waiting, submitted); len(q.waiting) == 1 && !q.isCollecting {
		q.isCollecting = true
		time.AfterFunc(q.limits.Delay, func() { q.startBatches(func() { q.isCollecting = false }) })
	}
	q.mu.Unlock()
	select {
	case <-submitted.done:
		return submitted.output, submitted.err
	case <-ctx.Done():
		q.cancelCall(submitted)
		return *new(Output), ctx.Err()
	}
}

func (q *Queue[Input, Output]) cancelCall(canceled *call[Input, Output]) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if canceled.batch == nil {
		index := slices.Index(q.waiting, canceled)
		q.waiting = slices.Delete(q.waiting, index, index+1)
	} else if canceled.batch.callerCount--; canceled.batch.callerCount == 0 {
		canceled.batch.cancel()
	}
}

// startBatches calls updateState with q.mu held, and starts all batches that the limits then allow.
func (q *Queue[Input, Output]) startBatches(updateState func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	updateState()
	for ; !q.isCollecting && len(q.waiting) > 0 && q.inFlightCount < q.limits.MaxInFlightCount; q.inFlightCount++ {
		ctx, cancel := context.WithCancel(context.Background())
		calls := q.takeCalls(&batch{cancel: cancel})
		go func() {
			defer cancel()
			q.commitCalls(ctx, calls)
			if q.limits.GetPause != nil {
				time.Sleep(q.limits.GetPause())
			}
			q.startBatches(func() { q.inFlightCount-- })
		}()
	}
}

// takeCalls moves at least one waiting call to next. The caller holds q.mu.
func (q *Queue[Input, Output]) takeCalls(next *batch) (calls []*call[Input, Output]) {
	size, writtenKeys := 0, make(map[string]bool)
	for _, candidate := range slices.Backward(q.waiting) {
		if len(calls) > 0 && size+candidate.Size > q.limits.MaxBatchSize {
			break
		}
		if slices.ContainsFunc(candidate.ComparedKeys, func(key string) bool { return writtenKeys[key] }) {
			continue
		}
		for _, key := range candidate.WrittenKeys {
			writtenKeys[key] = true
		}
		calls, size, candidate.batch = append(calls, candidate), size+candidate.Size, next
	}
	next.callerCount = len(calls)
	q.waiting = slices.DeleteFunc(q.waiting, func(candidate *call[Input, Output]) bool { return candidate.batch != nil })
	return calls
}

func (q *Queue[Input, Output]) commitCalls(ctx context.Context, calls []*call[Input, Output]) {
	inputs := make([]Input, len(calls))
	for index, taken := range calls {
		inputs[index] = taken.Input
	}
	outputs, err := q.commit(ctx, inputs)
	for index, taken := range calls {
		if taken.err = err; err == nil {
			taken.output = outputs[index]
		}
		close(taken.done)
	}
}
