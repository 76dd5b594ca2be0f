package directory

import (
	"context"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
	"bitlark.example/bitlark/internal/placement/directory/wire"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// maxSummaryRegions bounds the regions to which a node can spill, and with it the node's
	// summary traffic in a cluster of any size.
	maxSummaryRegions = 16
	// A source of summaries is replaced after this much silence. The first summary also has to
	// wait for the connection.
	firstSummaryTimeout = 3 * time.Second
	nextSummaryTimeout  = placement.SummaryInterval + 300*time.Millisecond
	resubscribeDelay    = 50 * time.Millisecond
)

func (r *rpcServer) WatchSummaries(_ *directorypb.WatchRequest, stream directorypb.Directory_WatchSummariesServer) error {
	for ok := true; ok; ok = timing.WaitForTick(stream.Context(), placement.SummaryInterval) {
		if err := r.checkRegionVisible(stream.Context()); err != nil {
			return err
		}
		r.mutex.Lock()
		summary := r.options.Policy.SummarizeRegion(time.Now(), r.random)
		r.mutex.Unlock()
		if r.knownHolds.IsHeld(time.Now(), summary.Region) { // New viewers of other regions wait too.
			summary.NewViewerFreeBps = 0
		}
		if err := stream.Send(wire.EncodeSummary(summary)); err != nil {
			return err
		}
	}
	return nil
}

// listSummaryRegions returns the nearest other regions that have a directory node.
func (s *Service) listSummaryRegions(roster *cluster.Roster) []string {
	regions := slices.DeleteFunc(roster.ListNearestRegions(s.options.Self.Region), func(region string) bool {
		return len(roster.ListMembers(cluster.RoleDirectory, region)) == 0
	})
	return regions[:min(len(regions), maxSummaryRegions)]
}

// followSummaries subscribes to one directory node of region at a time.
func (s *Service) followSummaries(ctx context.Context, region string) {
	for ok := true; ok; ok = timing.SleepFor(ctx, resubscribeDelay) {
		members := s.options.Metadata.GetRoster().ListMembers(cluster.RoleDirectory, region)
		for _, directory := range cluster.RankMembers(string(s.options.Self.ID), members) {
			err := s.receiveSummaries(ctx, directory)
			s.options.Logger.Debug("summary subscription ended", "directory", directory.ID, "error", err)
		}
	}
}

func (s *Service) receiveSummaries(ctx context.Context, directory cluster.Member) error {
	client, err := s.pool.GetClient(directory)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(firstSummaryTimeout, cancel)
	defer silence.Stop()
	stream, err := client.WatchSummaries(ctx, &directorypb.WatchRequest{})
	if err != nil {
		return err
	}
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		silence.Reset(nextSummaryTimeout)
		s.mutex.Lock()
		now := time.Now()
		s.refreshRoster(now)
		s.summaryTimes[directory.Region] = now
		s.summaryAgeTickCount.Store(0)
		s.options.Policy.ApplySummary(now, wire.DecodeSummary(message))
		s.mutex.Unlock()
	}
}
