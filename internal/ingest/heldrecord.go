package ingest

import (
	"context"
	"fmt"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/ingest/ownership"
)

// maxRecordWrites bounds the goroutines that a stalled disk blocks in saveReportedEnd.
const maxRecordWrites = 32

// saveReportedEnd precedes an owner's outcome. If that tells a client of the end of a broadcast, it makes the record
// durable, because a restore knows only the ends that are in its backup or on a server's disk. A write that fails
// or takes queueTimeout hands the streams over. No system call can cancel it, so its goroutine may outlast the Service.
func (s *Service) saveReportedEnd(ctx context.Context, isEndRequest bool, outcome ownership.Outcome) error {
	record, reportsEnd := outcome.Record, isEndRequest
	if outcome.Problem != nil {
		reportsEnd = outcome.Problem.Type == api.ProblemBroadcastEnded
	}
	if !reportsEnd || record.Retired || record.Owner.ID != s.options.Self.ID || s.options.SaveRecord == nil {
		return nil
	}
	reportFailure := func() { s.useNode((*ownership.Node).HandleRecordWriteFailure) }
	stall := time.AfterFunc(queueTimeout, reportFailure)
	defer stall.Stop()
	if err := s.recordWrites.Acquire(ctx, 1); err != nil {
		return err
	}
	results := make(chan error, 1)
	go func() {
		defer s.recordWrites.Release(1)
		results <- s.options.SaveRecord(record.Stream, record.Epoch)
	}()
	select {
	case err := <-results:
		if err != nil {
			reportFailure()
			return fmt.Errorf("store epoch %d of stream %q: %w", record.Epoch, record.Stream, err)
		}
		if s.getKnownRecord(record.Stream).Owner.ID != s.options.Self.ID { // ListHeldStreams may have omitted the stream.
			return fmt.Errorf("stream %q has another owner since epoch %d", record.Stream, record.Epoch)
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
