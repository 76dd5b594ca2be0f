package streamlog

import (
	"context"
	"net/http"
	"net/netip"
	"sync"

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
	stream    string
	rendition string
	number    uint64
	// part is 0 for the whole segment, and otherwise the index of a part plus 1.
	part uint64
}

// sharedSegment is one read and, after it, one copy of the bytes.
type sharedSegment struct {
	done    chan struct{}
	segment *segment.Segment // Nil after a failed read. Valid once done is closed.
	// retained ends when the segment is evicted.
	retained    context.Context
	reservation fetchReservation

	referenceCount int // Guarded by sharedSegments.mu.
}

func newSharedSegment(address netip.Addr) *sharedSegment {
	retained, evict := context.WithCancel(context.Background())
	return &sharedSegment{done: make(chan struct{}), retained: retained, reservation: fetchReservation{address: address, evict: evict}}
}

// sharedSegments lets concurrent window fetches of one segment share its bytes, and bounds the
// memory of all fetches.
type sharedSegments struct {
	memory         fetchMemory
	estimatedBytes int64

	mu      sync.Mutex // Guards entries.
	entries map[segmentKey]*sharedSegment
}

func newSharedSegments(maxSegmentBytes int) *sharedSegments {
	return &sharedSegments{
		memory:         fetchMemory{freeBytes: fetchMemorySegments * int64(maxSegmentBytes), clients: make(map[netip.Addr]*fetchClient)},
		estimatedBytes: int64(maxSegmentBytes)/sizeEstimateDivisor + 1,
		entries:        make(map[segmentKey]*sharedSegment),
	}
}

// useSegment calls use with the result of read, or of another caller's successful read. A failure
// is never shared, because "not saved yet" may be outdated for a caller that arrived later. A new
// read is charged to address. use must return at once when retained ends.
func (s *sharedSegments) useSegment(
	ctx context.Context, key segmentKey, address netip.Addr,
	read func(context.Context) (*segment.Segment, error), use func(retained context.Context, saved *segment.Segment) error,
) error {
	s.mu.Lock()
	shared := s.entries[key]
	// The read of another address may be waiting for memory that the caller would get.
	isJoined := shared != nil && shared.retained.Err() == nil &&
		(shared.reservation.address == address || s.memory.isReserved(&shared.reservation))
	if !isJoined {
		shared = newSharedSegment(address)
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
		if shared.segment != nil && shared.retained.Err() == nil {
			return use(shared.retained, shared.segment)
		}
		shared = newSharedSegment(address)
		shared.referenceCount = 1
		defer s.releaseSegment(key, shared)
	}
	err := s.readSegment(ctx, shared, read)
	if err != nil {
		s.forgetSegment(key, shared)
		s.memory.tryReserve(&shared.reservation, 0)
	}
	close(shared.done)
	if err != nil {
		return err
	}
	return use(shared.retained, shared.segment)
}

func (s *sharedSegments) readSegment(
	ctx context.Context, shared *sharedSegment, read func(context.Context) (*segment.Segment, error),
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(shared.retained, cancel)()
	if s.memory.reserveBytes(ctx, &shared.reservation, s.estimatedBytes) {
		saved, err := read(ctx)
		if err != nil {
			return err
		}
		if shared.retained.Err() == nil && s.memory.tryReserve(&shared.reservation, int64(len(saved.Body))) {
			shared.segment = saved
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
	shared.referenceCount--
	if shared.referenceCount == 0 {
		s.memory.tryReserve(&shared.reservation, 0)
		if s.entries[key] == shared {
			delete(s.entries, key)
		}
	}
}
