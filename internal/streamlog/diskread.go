package streamlog

import (
	"context"
	"errors"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
)

// maxDiskReads bounds the threads and buffers that a stalled disk blocks.
const maxDiskReads = 32

// readBody reads an entry from the log, and reports the outcome to the node. It returns when ctx ends.
// No system call can cancel the read, so its goroutine may outlast the Service.
func (s *Service) readBody(ctx context.Context, key segmentlog.Key) (body []byte, isReadable bool) {
	if s.diskReads.Acquire(ctx, 1) != nil {
		return nil, false
	}
	done := make(chan struct{})
	var stored segmentlog.Entry
	var err error
	go func() {
		defer close(done)
		defer s.diskReads.Release(1)
		stored, err = s.readEntry(key)
	}()
	select {
	case <-done:
		return stored.Body, err == nil
	case <-ctx.Done():
		return nil, false
	}
}

func (s *Service) readEntry(key segmentlog.Key) (segmentlog.Entry, error) {
	stall := time.AfterFunc(ownership.ReadStallTimeout, func() {
		s.runWithNodeLock(func(node *ownership.Node, _ time.Time) { node.CountStalledReads(1) })
	})
	stored, err := s.options.Log.ReadEntry(key)
	if !stall.Stop() {
		s.runWithNodeLock(func(node *ownership.Node, _ time.Time) { node.CountStalledReads(-1) })
	}
	s.reportRead(key, err)
	return stored, err
}

// reportRead passes the outcome of a read of the log to the node, which replaces an unreadable entry.
func (s *Service) reportRead(key segmentlog.Key, err error) {
	if err == nil && !s.needsSuccessfulReads.Load() { // The scrub reads about 1,000 entries a second.
		return
	}
	if err != nil && !errors.Is(err, segmentlog.ErrNotFound) { // The entry may have expired since the lookup.
		s.readFailureLog.Do(func() {
			s.options.Logger.Warn("unreadable segment will be fetched again", "stream", key.Stream, "number", key.Number, "error", err)
		})
	}
	s.runWithNodeLock(func(node *ownership.Node, now time.Time) {
		node.HandleEntryRead(now, key, err)
		s.needsSuccessfulReads.Store(node.NeedsSuccessfulReads())
	})
}
