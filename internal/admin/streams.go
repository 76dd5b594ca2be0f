package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/access/redaction"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/ingest/health"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
)

const (
	// listingLifetime is how long the later pages of a list use the counts that were collected for a first page.
	listingLifetime     = 10 * time.Second
	troubledStreamLimit = 100
	// recordWaitTimeout covers a read through a distant follower, and the watch's progress report.
	recordWaitTimeout = 4 * timeouts.PathAllowance
)

// startRecordWait lets this node's watch of the records catch up while the caller polls the nodes. After a partition the
// watch resumes later than other requests. If waitForRecords returns an error, the records are only the last known ones.
func (s *Service) startRecordWait(ctx context.Context) (waitForRecords func() error) {
	var group errgroup.Group
	group.Go(func() error {
		ctx, cancel := context.WithTimeout(ctx, recordWaitTimeout)
		defer cancel()
		return s.options.Metadata.WaitForStreamWatch(ctx)
	})
	return group.Wait
}

// listStreams takes the names from this node's watch of the records, so it lists the streams of an
// unreachable region too.
func (s *Service) listStreams(request *http.Request) (api.StreamPage, error) {
	limit, err := api.GetPageLimit(request)
	if err != nil {
		return api.StreamPage{}, err
	}
	switch order := request.URL.Query().Get(api.QuerySort); order {
	case api.SortByViewers:
		return s.listRankedStreams(request, limit)
	case "", api.SortByName:
	default:
		return api.StreamPage{}, api.NewInvalidRequest("%s is %.32q, expected %s or %s", api.QuerySort, order, api.SortByName, api.SortByViewers)
	}
	after, maxAge, err := parseNameCursor(request)
	if err != nil {
		return api.StreamPage{}, err
	}
	report, isUnconfirmed := s.collectAllStreams(request.Context(), maxAge)
	if err := s.checkListComplete(); err != nil {
		return api.StreamPage{}, err
	}
	names := slices.DeleteFunc(s.options.Directory.ListLiveStreams(), func(name string) bool { return name <= after })
	slices.Sort(names)
	page := api.StreamPage{Streams: []api.StreamSummary{}, UnreachableRegions: report.UnreachableRegions, Unconfirmed: isUnconfirmed}
	if len(names) > limit {
		names, page.Next = names[:limit], names[limit-1]
	}
	for _, name := range names {
		summary := s.summarizeStream(report, name)
		summary.Unconfirmed = isUnconfirmed
		page.Streams = append(page.Streams, summary)
	}
	return page, nil
}

// parseNameCursor returns the stream after which a page begins, and the age of the figures that the page may use.
func parseNameCursor(request *http.Request) (after string, maxAge time.Duration, err error) {
	if after = request.URL.Query().Get(api.QueryAfter); after == "" {
		return "", cacheLifetime, nil
	}
	if after, err = api.ParseStreamName(after); err != nil {
		return "", 0, api.NewInvalidRequest("%s is not the value of next: %v", api.QueryAfter, err)
	}
	return after, listingLifetime, nil
}

// collectAllStreams polls every node, unless the last poll is within maxAge. It also lets the watch of the records catch up.
func (s *Service) collectAllStreams(ctx context.Context, maxAge time.Duration) (report streamReport, isUnconfirmed bool) {
	waitForRecords := s.startRecordWait(ctx)
	report = s.allStreams.getValue(ctx, maxAge, func(ctx context.Context) streamReport {
		return s.collectStreams(ctx, health.Selection{IncludesAll: true})
	})
	return report, waitForRecords() != nil
}

func (s *Service) checkListComplete() error {
	if err := s.options.Metadata.CheckHistoryIntact(); err != nil {
		return fmt.Errorf("the list of live streams may be incomplete: %w", err)
	}
	return nil
}

func (s *Service) getStreamHealth(request *http.Request) (api.StreamSummary, error) {
	stream, err := api.GetStreamName(request)
	if err != nil {
		return api.StreamSummary{}, err
	}
	waitForRecords := s.startRecordWait(request.Context())
	report := s.collectStreams(request.Context(), health.Selection{Names: []string{stream}})
	watchErr := waitForRecords()
	summary := s.summarizeStream(report, stream)
	if err := cmp.Or(s.options.Metadata.CheckHistoryIntact(), watchErr); err != nil && !summary.Live {
		return api.StreamSummary{}, fmt.Errorf("cannot tell whether stream %q is live: %w", stream, err)
	}
	summary.Unconfirmed = watchErr != nil
	return summary, nil
}

func (s *Service) summarizeStream(report streamReport, stream string) api.StreamSummary {
	location := s.options.Directory.GetLocation(stream)
	condition := api.StreamCondition{Name: stream, Live: location.Live, StreamHealth: report.Uploads[stream].StreamHealth}
	condition.Overdue = location.Live && report.Uploads[stream].IsOverdue()
	if condition.LastRejection != nil {
		condition.LastRejection = new(*condition.LastRejection) // report may be cached.
		condition.LastRejection.Detail = redaction.RedactKeys(condition.LastRejection.Detail)
	}
	owner, _ := report.roster.GetMember(location.Owner) // An owner without a lease can save.
	condition.DeclaredBitrateBps, condition.Incomplete = location.BitrateBps, report.IsIncomplete || location.Live && !owner.Live
	summary := api.StreamSummary{StreamCondition: condition, Renditions: append([]segment.Rendition{}, location.Renditions.ListRenditions()...), ViewerCount: report.ViewerCounts[stream]}
	summary.Private = s.options.Policies.GetPolicy(stream).NeedsSignature()
	if location.Live && location.StartedAtMillis != 0 {
		summary.StartedAt = time.UnixMilli(location.StartedAtMillis).UTC()
	}
	return summary
}

// collectStatusStreams reports on the top streams of status and on the troubled streams, within regionTimeout. It does not
// wait a second time for a region that is silent in status.
func (s *Service) collectStatusStreams(ctx context.Context, status api.ClusterStatus) streamReport {
	ctx, cancel := context.WithTimeout(ctx, regionTimeout)
	defer cancel()
	selection := health.Selection{IncludesTroubled: true}
	for _, top := range status.TopStreams {
		selection.Names = append(selection.Names, top.Stream)
	}
	return s.collectStreams(ctx, selection, listUnresponsiveRegions(status.Regions)...)
}

// addStreamHealth completes status, which has its top streams.
func (s *Service) addStreamHealth(report streamReport, status *api.ClusterStatus) {
	for index, top := range status.TopStreams {
		summary := s.summarizeStream(report, top.Stream)
		status.TopStreams[index].Live, status.TopStreams[index].StreamHealth = summary.Live, summary.StreamHealth
	}
	status.LiveStreamCount = len(s.options.Directory.ListLiveStreams())
	status.TroubledStreams = s.listTroubledStreams(report)
}

// listTroubledStreams ranks live streams first, because a client without a key can cause rejections under any name.
func (s *Service) listTroubledStreams(report streamReport) []api.StreamCondition {
	var live, offline []api.StreamCondition
	for stream := range report.Uploads {
		condition := s.summarizeStream(report, stream).StreamCondition
		if hasFailures := countFailures(condition) > 0; condition.Live && (hasFailures || condition.Overdue) {
			live = append(live, condition)
		} else if hasFailures {
			if condition.LastSaveAgeSeconds == nil { // No key has confirmed the name, which may be a misplaced key.
				condition.Name = redaction.RedactKeys(condition.Name)
			}
			offline = append(offline, condition)
		}
	}
	ranked := []api.StreamCondition{}
	for _, conditions := range [][]api.StreamCondition{live, offline} {
		slices.SortFunc(conditions, func(a, b api.StreamCondition) int {
			return cmp.Or(cmp.Compare(countFailures(b), countFailures(a)), cmp.Compare(a.Name, b.Name))
		})
		ranked = append(ranked, conditions[:min(len(conditions), troubledStreamLimit-len(ranked))]...)
	}
	return ranked
}

func countFailures(condition api.StreamCondition) uint64 {
	return condition.DroppedUploadCount + condition.RejectedUploadCount
}
