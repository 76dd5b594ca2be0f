package ingest

import (
	"context"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/ingest/ingestpb"
	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

const hintInterval = 500 * time.Millisecond

// ListHeldStreams returns what the server should keep on disk for Options.HeldStreams. It also works
// after Run has stopped.
func (s *Service) ListHeldStreams() []ownership.HeldStream {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.node.ListHeldStreams()
}

// restoreRecords writes the held records that a recent restore lacks, because none of their holders was
// running. It must precede the node's reads of them, or the node would take its segments for expired.
func (s *Service) restoreRecords(ctx context.Context, numberFloor uint64) {
	if time.Since(time.UnixMicro(int64(numberFloor))) > ownership.Retention {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, held := range s.options.HeldStreams {
		if held.Record.Epoch < numberFloor {
			calls.Go(func() { s.restoreRecord(ctx, held.Record) })
		}
	}
}

// restoreRecord replaces only an absent record, or an older one of another holder.
func (s *Service) restoreRecord(ctx context.Context, held metadata.StreamRecord) {
	current, err := s.options.Metadata.GetStream(ctx, held.Stream)
	for err == nil && (current.Revision == 0 || current.Epoch < held.Epoch) {
		held.Revision = current.Revision
		current, _, err = s.options.Metadata.SwapStream(ctx, held)
	}
	if err != nil {
		s.options.Logger.Warn("a stream record from before the restore was not written back", "stream", held.Stream, "error", err)
	}
}

// publishHints tells other nodes what this server holds while the metadata store has no record of
// it: retainedStreams after a restore, and everything after each loss.
func (s *Service) publishHints(ctx context.Context, retainedStreams []string) {
	store, fenceID, pendingWindows := s.options.Metadata, "", retainedStreams
	republished := make(map[string]uint64) // Epochs by stream.
	var pendingTakedowns map[string]metadata.Takedown
	for ok := true; ok; ok = timing.WaitForTick(ctx, hintInterval) {
		if current := store.GetFenceID(); current != fenceID {
			fenceID, pendingTakedowns = current, s.listTakedowns()
			clear(republished)
			s.useNode(func(node *ownership.Node, _ time.Time) {
				pendingWindows = append(node.ListStreams(), retainedStreams...)
			})
			pendingWindows = slices.Compact(slices.Sorted(slices.Values(pendingWindows)))
		}
		if len(pendingTakedowns) > 0 && store.RepublishTakedowns(ctx, pendingTakedowns) == nil {
			pendingTakedowns = nil
		}
		if store.PublishWindows(ctx, pendingWindows, 2*ownership.Retention) == nil {
			pendingWindows = nil
		}
		if fenceID == "" {
			continue
		}
		var records []metadata.StreamRecord
		for _, held := range s.ListHeldStreams() {
			if held.Record.Epoch > republished[held.Record.Stream] {
				records = append(records, held.Record)
			}
		}
		if store.RepublishRecords(ctx, records) == nil {
			for _, record := range records {
				republished[record.Stream] = record.Epoch
			}
		}
	}
}

// mayBeRetained reports whether number is from before a restore and may still be in the window.
// Every server starts after the restore.
func (s *Service) mayBeRetained(number uint64) bool {
	return number > 0 && number <= s.options.Metadata.GetPosition().Generation.NumberFloor && time.Since(s.startedAt) <= ownership.Retention
}

// readByHints asks all servers that have published a window of the stream, and returns the first
// response that has the segment, or nil.
func (s *Service) readByHints(ctx context.Context, request *ingestpb.ReadRequest) *ingestpb.ReadResponse {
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
	responses := make(chan *ingestpb.ReadResponse, len(servers))
	for _, id := range servers {
		calls.Go(func() {
			response, _ := callHolder(ctx, s.holders, string(id), holder.ReadSegment, request) // An error means no answer.
			responses <- response
		})
	}
	for range servers {
		if response := <-responses; response.GetStatus() == ingestpb.ReadStatus_READ_STATUS_STORED {
			return response
		}
	}
	return nil
}
