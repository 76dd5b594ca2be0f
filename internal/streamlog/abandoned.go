package streamlog

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// abandonedScanInterval gives running holders the time to take over first.
	abandonedScanInterval = 20 * time.Second
	maxParallelInspects   = 32
)

// recoverAbandonedStreams finds the streams that have lost a holder, have not been taken over,
// and that no client asks for. Their records would otherwise stay live forever. One server of the
// cluster lists the records, and only after the membership has changed.
func (s *Service) recoverAbandonedStreams(ctx context.Context) {
	var scannedRoster *cluster.Roster
	for timing.SleepFor(ctx, abandonedScanInterval) {
		roster := s.options.Metadata.GetRoster()
		scanner := selectServer(roster.ListMembers(cluster.RoleServer, cluster.AllRegions), "abandoned streams")
		if roster != scannedRoster && scanner.ID == s.options.Self.ID && s.scanRecords(ctx, roster) {
			scannedRoster = roster
		}
	}
}

// scanRecords has each abandoned stream inspected by some server. It returns true if there is none.
func (s *Service) scanRecords(ctx context.Context, roster *cluster.Roster) bool {
	ctx, cancel := context.WithTimeout(ctx, abandonedScanInterval)
	defer cancel()
	records, err := s.options.Metadata.ListStreams(ctx)
	s.metrics.countMetadataCall("list", err)
	isClean := err == nil
	var inspects errgroup.Group
	inspects.SetLimit(maxParallelInspects)
	for _, record := range records {
		if !ownership.HasLostHolder(roster, record) {
			continue
		}
		isClean = false
		inspector := selectServer(roster.ListMembers(cluster.RoleServer, cluster.AllRegions), record.Stream)
		inspects.Go(func() error {
			s.describeStream(ctx, string(inspector.ID), &logpb.DescribeRequest{Stream: record.Stream, Inspect: true})
			return nil
		})
	}
	_ = inspects.Wait() // No goroutine returns an error.
	return isClean
}
