package streamlog

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/segment"
)

func TestFetchesShareBytesWithinTheMemoryLimit(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		shared, finish := newSharedSegments(800), make(chan struct{})
		var fetches sync.WaitGroup
		var readCount, servedCount int
		for index := range 100 {
			fetches.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_ = shared.useSegment(ctx, segmentKey{stream: testStream, number: uint64(index % 50)}, netip.Addr{}, func(context.Context) (*segment.Segment, error) {
					readCount++
					return &segment.Segment{Body: make([]byte, 800)}, nil
				}, func(context.Context, *segment.Segment) error {
					servedCount++
					<-finish
					return nil
				})
			})
			synctest.Wait()
		}
		time.Sleep(time.Minute) // The fetches beyond the limit time out.
		close(finish)
		fetches.Wait()
		if servedCount != 2*fetchMemorySegments || readCount != fetchMemorySegments {
			t.Errorf("served %d fetches with %d reads, expected %d with %d", servedCount, readCount, 2*fetchMemorySegments, fetchMemorySegments)
		}
		if len(shared.entries) != 0 || shared.memory.freeBytes != fetchMemorySegments*800 {
			t.Errorf("%d entries remain, expected none and all memory free", len(shared.entries))
		}
	})
}

func TestLateFetchDoesNotInheritAFailure(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		shared, key := newSharedSegments(800), segmentKey{stream: testStream, number: 1}
		ignoreSegment := func(context.Context, *segment.Segment) error { return nil }
		earlyResult := make(chan error)
		go func() {
			earlyResult <- shared.useSegment(t.Context(), key, netip.Addr{}, func(context.Context) (*segment.Segment, error) {
				time.Sleep(time.Second)
				return nil, segment.ErrNotSaved
			}, ignoreSegment)
		}()
		synctest.Wait()
		lateErr := shared.useSegment(t.Context(), key, netip.Addr{}, func(context.Context) (*segment.Segment, error) { return &segment.Segment{}, nil }, ignoreSegment)
		if earlyErr := <-earlyResult; lateErr != nil || !errors.Is(earlyErr, segment.ErrNotSaved) {
			t.Fatalf("results = %v and %v, expected ErrNotSaved and nil", earlyErr, lateErr)
		}
	})
}
