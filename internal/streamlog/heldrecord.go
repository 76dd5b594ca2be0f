package streamlog

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// maxRecordWrites bounds the goroutines that a stalled disk blocks in saveRecord.
const maxRecordWrites = 32

// saveReportedEnd precedes an owner's outcome. If that tells a client of the end of a broadcast, it makes the record durable
// on both holders, because a restore knows only the ends that are in its backup or on a server's disk.
func (s *Service) saveReportedEnd(ctx context.Context, isEndRequest bool, outcome ownership.Outcome) error {
	record, reportsEnd := outcome.Record, isEndRequest
	if outcome.Problem != nil {
		reportsEnd = outcome.Problem.Type == api.ProblemBroadcastEnded
	}
	if !reportsEnd || record.Retired || record.Owner.ID != s.options.Self.ID || s.options.SaveRecord == nil {
		return nil
	}
	var calls errgroup.Group
	saveAt := func(ctx context.Context, id string) error {
		response, err := callHolder(ctx, s.holders, id, holder.DescribeStream, &logpb.DescribeRequest{Stream: record.Stream, SaveRecord: true})
		if route := response.GetRoute(); err == nil && (route.GetEpoch() < record.Epoch || !isNamedInRoute(route, id)) {
			return fmt.Errorf("server %q is no holder of epoch %d of stream %q or a later one", id, record.Epoch, record.Stream)
		}
		return err
	}
	calls.Go(func() error { return saveAt(ctx, string(record.Owner.ID)) })
	calls.Go(func() error {
		ctx, cancel := context.WithTimeout(ctx, ownerAnswerTime) // By then, a silent or stalled backup has a successor.
		defer cancel()
		return saveAt(ctx, string(record.Backup.ID))
	})
	return calls.Wait()
}

// isNamedInRoute reports whether server id stores the record of route. A restarted process does so although it has no role.
func isNamedInRoute(route *logpb.Route, id string) bool {
	return route.GetOwner() == id || route.GetBackup() == id
}

// saveRecord returns once epoch of stream is durable, if this server is still its holder. A write that fails or takes
// queueTimeout hands the streams over. No system call can cancel it, so its goroutine may outlast the Service.
func (s *Service) saveRecord(ctx context.Context, stream string, epoch uint64) error {
	if err := s.recordWrites.Acquire(ctx, 1); err != nil {
		return err
	}
	results := make(chan error, 1)
	go func() {
		defer s.recordWrites.Release(1)
		reportFailure := func(cause error) {
			s.runWithNodeLock(func(node *ownership.Node, now time.Time) { node.HandleRecordWriteFailure(now, cause) })
		}
		stall := time.AfterFunc(queueTimeout, func() { reportFailure(ownership.ErrDiskStalled) })
		err := s.options.SaveRecord(stream, epoch)
		if stall.Stop() && err != nil {
			reportFailure(err)
		}
		results <- err
	}()
	select {
	case err := <-results:
		if record, self := s.getKnownRecord(stream), s.options.Self.ID; err == nil && record.Owner.ID != self && record.Backup.ID != self {
			return fmt.Errorf("this server is no holder of the successor of epoch %d", epoch) // ListHeldStreams may have omitted the stream.
		}
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
