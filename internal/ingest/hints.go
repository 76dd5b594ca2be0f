package ingest

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/ingest/ingestpb"
	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

const hintInterval = 500 * time.Millisecond

// publishHints tells other nodes what this server holds while the metadata store has no record of
// it: detachedStreams after a restore, and everything after each loss.
func (s *Service) publishHints(ctx context.Context, detachedStreams []string) {
	store, fenceID, pendingWindows := s.options.Metadata, "", detachedStreams
	republished := make(map[string]bool)
	for ok := true; ok; ok = timing.SleepFor(ctx, hintInterval) {
		if current := store.GetFenceID(); current != fenceID {
			fenceID = current
			clear(republished)
			s.useNode(func(node *ownership.Node, _ time.Time) {
				pendingWindows = append(node.ListStreams(), detachedStreams...)
			})
			pendingWindows = slices.Compact(slices.Sorted(slices.Values(pendingWindows)))
		}
		if store.PublishWindows(ctx, pendingWindows, 2*ownership.Retention) == nil {
			pendingWindows = nil
		}
		if fenceID == "" {
			continue
		}
		var records []metadata.StreamRecord
		s.useNode(func(node *ownership.Node, now time.Time) { records = node.ListCurrentRecords(now) })
		records = slices.DeleteFunc(records, func(record metadata.StreamRecord) bool { return republished[record.Stream] })
		if store.RepublishRecords(ctx, records) == nil {
			for _, record := range records {
				republished[record.Stream] = true
			}
		}
	}
}

// mayBeDetached reports whether number is from before a restore and may still be in the window.
// Every server starts after the restore.
func (s *Service) mayBeDetached(number uint64) bool {
	return number > 0 && number <= s.options.Metadata.GetPosition().Generation.NumberFloor && time.Since(s.startedAt) <= ownership.Retention
}

// readByHints asks all servers that have published a window of the stream, and returns the first
// response that has the segment.
func (s *Service) readByHints(ctx context.Context, request *ingestpb.ReadRequest) (*ingestpb.ReadResponse, error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := s.recordLookups.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	servers, err := s.options.Metadata.ListWindowServers(ctx, request.Stream)
	s.recordLookups.Release(1)
	if err != nil {
		return nil, err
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
			return response, nil
		}
	}
	return nil, fmt.Errorf("etcd has lost the record of segment %d of stream %q, and none of %d servers has sent it", request.Number, request.Stream, len(servers))
}
