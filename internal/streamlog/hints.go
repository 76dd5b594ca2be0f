package streamlog

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/timing"
)

const (
	hintInterval = 500 * time.Millisecond
	hintLifetime = 2 * ownership.Retention
)

// ListHeldStreams returns what the server should keep on disk for Options.HeldStreams. It also works
// after Run has stopped.
func (s *Service) ListHeldStreams() []ownership.HeldStream { return s.AppendHeldStreams(nil) }

// AppendHeldStreams appends the result of ListHeldStreams to heldStreams, whose array a periodic caller reuses.
func (s *Service) AppendHeldStreams(heldStreams []ownership.HeldStream) []ownership.HeldStream {
	s.mu.Lock()
	defer s.mu.Unlock()
	heldStreams = s.node.AppendHeldStreams(heldStreams)
	for _, held := range s.unconfirmedRecords {
		if _, isListed := s.node.GetHeldStream(held.Record.Stream); !isListed {
			heldStreams = append(heldStreams, held)
		}
	}
	return heldStreams
}

// GetHeldStream returns the element of ListHeldStreams for stream.
func (s *Service) GetHeldStream(stream string) (held ownership.HeldStream, isHeld bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.node.GetHeldStream(stream)
}

// publishHints tells other nodes of the segments from before a restore, and of the interim copies, that this server stores.
// Their records may not name it.
func (s *Service) publishHints(ctx context.Context) {
	publishedAt := make(map[string]time.Time)
	for ok := true; ok; ok = timing.WaitForTick(ctx, hintInterval) {
		var streams []string
		s.runWithNodeLock(func(node *ownership.Node, _ time.Time) {
			streams = slices.AppendSeq(node.ListInterimCopies(), maps.Keys(node.ListRetained()))
		})
		maps.DeleteFunc(publishedAt, func(_ string, at time.Time) bool { return time.Since(at) > hintLifetime/2 })
		slices.Sort(streams)
		streams = slices.DeleteFunc(slices.Compact(streams), func(stream string) bool { return !publishedAt[stream].IsZero() })
		if s.options.Metadata.PublishWindows(ctx, streams, hintLifetime) == nil {
			for _, stream := range streams {
				publishedAt[stream] = time.Now()
			}
		}
	}
}

// mayBeRetained reports whether number is from before a restore and may still be in the window.
// Every server starts after the restore.
func (s *Service) mayBeRetained(number uint64) bool {
	return number > 0 && number <= s.options.Metadata.GetPosition().Generation.MinNumber && time.Since(s.startedAt) <= ownership.Retention
}

// readByHints asks all servers that have published a window of the stream, and returns the first
// response that has the segment, or nil.
func (s *Service) readByHints(ctx context.Context, request *logpb.ReadRequest) *logpb.ReadResponse {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if s.recordLookups.Acquire(ctx, 1) != nil {
		return nil
	}
	servers, err := s.options.Metadata.ListWindowServers(ctx, request.Stream)
	s.recordLookups.Release(1)
	if err != nil {
		return nil
	}
	responses := make(chan *logpb.ReadResponse, len(servers))
	for _, id := range servers {
		calls.Go(func() {
			responses <- s.callReadSegment(ctx, string(id), request)
		})
	}
	for range servers {
		if response := <-responses; response.GetStatus() == logpb.ReadStatus_READ_STATUS_STORED {
			return response
		}
	}
	return nil
}
