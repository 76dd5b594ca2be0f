package saturation

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/idle"
	"bitlark.example/bitlark/internal/notify"
)

// releaseBatchSize requests share the cost of one wait for an idle processor.
const releaseBatchSize = 8

// backlog parks requests until a processor is idle, so that saves, copies and proofs find the
// runtime's run queues empty. A request that has missed its deadline follows those that can still
// meet theirs: in one FIFO queue, all would miss them. See journal/cpu-backlog.md.
type backlog struct {
	enqueued chan struct{}
	length   atomic.Int64

	mu              sync.Mutex // Guards the queues, which are oldest first.
	timely, overdue []parkedRequest
}

type parkedRequest struct {
	deadline time.Time
	released chan struct{}
}

// addRequest returns a channel that is closed when the request may run.
func (b *backlog) addRequest(deadline time.Time) <-chan struct{} {
	request := parkedRequest{deadline, make(chan struct{})}
	b.mu.Lock()
	b.timely = append(b.timely, request)
	b.length.Add(1)
	b.mu.Unlock()
	notify.SendSignal(b.enqueued)
	return request.released
}

func (b *backlog) releaseBatch(now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for range min(releaseBatchSize, b.length.Load()) {
		for len(b.timely) > 0 && now.After(b.timely[0].deadline) {
			b.overdue, b.timely = append(b.overdue, b.timely[0]), b.timely[1:]
		}
		queue := &b.timely
		if len(b.timely) == 0 {
			queue = &b.overdue
		}
		close((*queue)[0].released)
		*queue = (*queue)[1:]
		b.length.Add(-1)
	}
}

// releaseRequests runs until ctx ends.
func (b *backlog) releaseRequests(ctx context.Context) error {
	waiter, err := idle.NewWaiter()
	if err != nil {
		return err
	}
	defer waiter.Close()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-b.enqueued:
		}
		for b.length.Load() > 0 {
			if err := waiter.WaitForProcessor(); err != nil {
				return fmt.Errorf("wait for an idle processor: %w", err)
			}
			b.releaseBatch(time.Now())
		}
	}
}
