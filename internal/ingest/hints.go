package ingest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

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

// GetHeldStream returns the element of ListHeldStreams for stream.
func (s *Service) GetHeldStream(stream string) (held ownership.HeldStream, isHeld bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.node.GetHeldStream(stream)
}

// restoreRecords writes the held records that the last restore lacks, because none of their holders was
// running. It must precede the node's reads of them, or the node would take its segments for expired.
func (s *Service) restoreRecords(ctx context.Context, numberFloor uint64) {
	if numberFloor == 0 || !s.repeatWriteBack(ctx, func(ctx context.Context) error { return s.writeRecordsBack(ctx, numberFloor) }) {
		close(s.recordsRestored)
		return
	}
	s.tasks.Go(func() { // The server answers its partners meanwhile, or they would jump.
		defer close(s.recordsRestored)
		s.repeatWriteBack(s.lifetime, s.options.Metadata.FinishWriteBack)
	})
}

// repeatWriteBack reports whether writeBack has succeeded. It sets no timeout: each request to etcd has its own, and
// their sum depends on the distance to etcd's leader.
func (s *Service) repeatWriteBack(ctx context.Context, writeBack func(context.Context) error) bool {
	for {
		err := writeBack(ctx)
		if err == nil || errors.Is(err, metadata.ErrHistoryLost) || !timing.SleepFor(ctx, hintInterval) {
			return err == nil
		}
		s.options.Logger.Warn("the stream records from before the restore are not written back yet", "error", err)
	}
}

func (s *Service) writeRecordsBack(ctx context.Context, numberFloor uint64) error {
	var calls errgroup.Group
	for _, held := range s.options.HeldStreams {
		if held.Record.Epoch < numberFloor {
			held.CurrentAt = cmp.Or(held.CurrentAt, time.UnixMicro(int64(numberFloor)))
			calls.Go(func() error { return s.restoreRecord(ctx, held.BuildRestoredRecord(time.Now())) })
		}
	}
	return calls.Wait()
}

// restoreRecord replaces only an absent record, or one of an earlier epoch. A restore gives each takedown a record.
func (s *Service) restoreRecord(ctx context.Context, held metadata.StreamRecord) error {
	current, err := s.options.Metadata.GetStream(ctx, held.Stream)
	for err == nil && (current.Revision == 0 || current.Epoch < held.Epoch) {
		held.Revision = current.Revision
		held.MergeEnds(current.EndedBroadcasts) // Without the end of its own broadcast, every swap is a conflict.
		current, _, err = s.options.Metadata.SwapStream(ctx, held)
	}
	if err == nil && current.Epoch > held.Epoch {
		return s.options.Metadata.WriteBackTakenDownEnds(ctx, ownership.BuildTakedownRecord(held))
	}
	return err
}

// publishHints tells other nodes what this server holds while the metadata store has no record of
// it: the retained segments after a restore, and everything after each loss.
func (s *Service) publishHints(ctx context.Context) {
	store, fenceID := s.options.Metadata, ""
	var retainedStreams, pendingWindows []string
	republished := make(map[string]uint64) // Epochs by stream.
	for ok := true; ok; ok = timing.WaitForTick(ctx, hintInterval) {
		s.useNode(func(node *ownership.Node, _ time.Time) {
			for stream := range node.ListRetained() {
				if !slices.Contains(retainedStreams, stream) {
					retainedStreams, pendingWindows = append(retainedStreams, stream), append(pendingWindows, stream)
				}
			}
		})
		if current := store.GetFenceID(); current != fenceID {
			fenceID = current
			clear(republished)
			s.useNode(func(node *ownership.Node, _ time.Time) {
				pendingWindows = append(node.ListStreams(), retainedStreams...)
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
		for _, held := range s.ListHeldStreams() {
			if held.Record.Epoch > republished[held.Record.Stream] {
				records = append(records, held.BuildRestoredRecord(time.Now()))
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
			responses <- s.callReadSegment(ctx, string(id), request)
		})
	}
	for range servers {
		if response := <-responses; response.GetStatus() == ingestpb.ReadStatus_READ_STATUS_STORED {
			return response
		}
	}
	return nil
}
