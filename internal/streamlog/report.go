package streamlog

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/timing"
)

// roundReport is the progress of this server's report in one round of a fenced metadata store.
type roundReport struct {
	roundID string
	// epochs has the last record that was written back, by stream.
	epochs      map[string]uint64
	isSubmitted bool
}

// submitReports reports in each round until ctx ends.
func (s *Service) submitReports(ctx context.Context) {
	var report roundReport
	failureLog := rate.Sometimes{Interval: 30 * time.Second}
	for ok := true; ok; ok = timing.WaitForTick(ctx, hintInterval) {
		if roundID := s.options.Metadata.GetRoundID(); roundID == "" {
			continue
		} else if roundID != report.roundID {
			report = roundReport{roundID: roundID, epochs: make(map[string]uint64)}
		}
		if err := s.advanceReport(ctx, &report); err != nil && ctx.Err() == nil {
			failureLog.Do(func() {
				s.options.Logger.Warn("the report to the fenced etcd has failed and will be repeated", "error", err)
			})
		}
	}
}

// advanceReport writes back what report lacks. It sets no timeout: each request to etcd has its own, and their sum
// depends on the distance to etcd's leader.
func (s *Service) advanceReport(ctx context.Context, report *roundReport) error {
	store := s.options.Metadata
	var records []metadata.StreamRecord
	for _, held := range s.ListHeldStreams() {
		if held.Record.Epoch > report.epochs[held.Record.Stream] {
			records = append(records, held.BuildRestoredRecord(time.Now()))
		}
	}
	if err := store.RepublishRecords(ctx, records); err != nil {
		return err
	}
	for _, record := range records {
		report.epochs[record.Stream] = record.Epoch
	}
	if report.isSubmitted {
		return nil
	}
	var streams []string
	s.runWithNodeLock(func(node *ownership.Node, _ time.Time) {
		streams = slices.AppendSeq(node.ListStreams(), maps.Keys(node.ListRetained()))
	})
	slices.Sort(streams)
	if err := store.PublishWindows(ctx, slices.Compact(streams), hintLifetime); err != nil {
		return err
	}
	err := store.SubmitReport(ctx, report.roundID)
	report.isSubmitted = err == nil
	return err
}
