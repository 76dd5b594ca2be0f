package ingest

import (
	"context"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// Window fetches keep at most fetchMemorySegments times the segment size limit in memory.
	fetchMemorySegments = 32
	// Until its size is known, a segment counts as the size limit divided by sizeEstimateDivisor.
	sizeEstimateDivisor = 8
)

type segmentKey struct {
	stream string
	number uint64
}

// sharedSegment is one read and, after it, one copy of the bytes.
type sharedSegment struct {
	done    chan struct{}
	segment *segment.Segment // Nil after a failed read. Valid once done is closed.

	referenceCount int // Guarded by sharedSegments.mu.
	reservedBytes  int64
}

// sharedSegments lets concurrent window fetches of one segment share its bytes, and bounds the
// memory of all fetches.
type sharedSegments struct {
	memory         *semaphore.Weighted
	estimatedBytes int64

	mu      sync.Mutex // Guards entries.
	entries map[segmentKey]*sharedSegment
}

func newSharedSegments(maxSegmentBytes int) *sharedSegments {
	return &sharedSegments{
		memory:         semaphore.NewWeighted(fetchMemorySegments * int64(maxSegmentBytes)),
		estimatedBytes: int64(maxSegmentBytes)/sizeEstimateDivisor + 1,
		entries:        make(map[segmentKey]*sharedSegment),
	}
}

// useSegment calls use with the result of read, or of another caller's successful read. A failure
// is never shared, because "not saved yet" may be outdated for a caller that arrived later.
func (s *sharedSegments) useSegment(
	ctx context.Context, key segmentKey, read func() (*segment.Segment, error), use func(*segment.Segment) error,
) error {
	s.mu.Lock()
	shared, isJoined := s.entries[key]
	if !isJoined {
		shared = &sharedSegment{done: make(chan struct{})}
		s.entries[key] = shared
	}
	shared.referenceCount++
	s.mu.Unlock()
	defer s.releaseSegment(key, shared)

	if isJoined {
		select {
		case <-shared.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if shared.segment != nil {
			return use(shared.segment)
		}
		shared = &sharedSegment{done: make(chan struct{}), referenceCount: 1}
		defer s.releaseSegment(key, shared)
	}
	err := s.readSegment(ctx, shared, read)
	if err != nil {
		s.forgetSegment(key, shared)
	}
	close(shared.done)
	if err != nil {
		return err
	}
	return use(shared.segment)
}

func (s *sharedSegments) readSegment(ctx context.Context, shared *sharedSegment, read func() (*segment.Segment, error)) error {
	isReserved := s.memory.Acquire(ctx, s.estimatedBytes) == nil
	if isReserved {
		shared.reservedBytes = s.estimatedBytes
		saved, err := read()
		if err != nil {
			return err
		}
		if excessBytes := max(int64(len(saved.Body))-s.estimatedBytes, 0); excessBytes == 0 || s.memory.TryAcquire(excessBytes) {
			shared.segment, shared.reservedBytes = saved, s.estimatedBytes+excessBytes
			return nil
		}
	}
	return api.NewProblem(http.StatusServiceUnavailable, api.ProblemNoCapacity, "the server's memory for window fetches is in use")
}

func (s *sharedSegments) forgetSegment(key segmentKey, shared *sharedSegment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.entries[key] == shared {
		delete(s.entries, key)
	}
}

func (s *sharedSegments) releaseSegment(key segmentKey, shared *sharedSegment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if shared.referenceCount--; shared.referenceCount == 0 {
		s.memory.Release(shared.reservedBytes)
		if s.entries[key] == shared {
			delete(s.entries, key)
		}
	}
}
