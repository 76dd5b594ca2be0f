package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/ingest/health"
	"bitlark.example/bitlark/internal/timeouts"
)

const (
	// listingLifetime is how long the later pages of a list use the counts that were collected for a first page.
	listingLifetime     = 10 * time.Second
	troubledStreamLimit = 100
	// recordWaitTimeout covers a read through a distant follower, and the watch's progress report.
	recordWaitTimeout = 4 * timeouts.PathAllowance
)

// waitForRecords lets this node's watch of the records catch up. After a partition it resumes later than other requests.
func (s *Service) waitForRecords(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recordWaitTimeout)
	defer cancel()
	return s.options.Metadata.WaitForStreamWatch(ctx)
}

// listStreams takes the names from this node's watch of the records, so it lists the streams of an
// unreachable region too.
func (s *Service) listStreams(request *http.Request) (api.StreamPage, error) {
	query := request.URL.Query()
	limit, err := strconv.Atoi(cmp.Or(query.Get(api.QueryLimit), strconv.Itoa(api.MaxPageSize)))
	if err != nil || limit < 1 || limit > api.MaxPageSize {
		return api.StreamPage{}, api.NewInvalidRequest("%s is %.32q, expected 1 to %d", api.QueryLimit, query.Get(api.QueryLimit), api.MaxPageSize)
	}
	after, maxAge := query.Get(api.QueryAfter), cacheLifetime
	if after != "" {
		if after, err = api.ParseStreamName(after); err != nil {
			return api.StreamPage{}, api.NewInvalidRequest("%s is not the value of next: %v", api.QueryAfter, err)
		}
		maxAge = listingLifetime
	}
	_ = s.waitForRecords(request.Context()) // Without etcd, the page has the last known streams.
	if err := s.options.Metadata.CheckStreamsComplete(); err != nil {
		return api.StreamPage{}, fmt.Errorf("the list of live streams may be incomplete: %w", err)
	}
	report := s.allStreams.getValue(request.Context(), maxAge, func(ctx context.Context) streamReport {
		return s.collectStreams(ctx, health.Selection{IncludesAll: true})
	})
	names := slices.DeleteFunc(s.options.Directory.ListLiveStreams(), func(name string) bool { return name <= after })
	slices.Sort(names)
	page := api.StreamPage{Streams: []api.StreamSummary{}, UnreachableRegions: report.UnreachableRegions}
	if len(names) > limit {
		names, page.Next = names[:limit], names[limit-1]
	}
	for _, name := range names {
		page.Streams = append(page.Streams, s.summarizeStream(report, name))
	}
	return page, nil
}

func (s *Service) getStreamHealth(request *http.Request) (api.StreamSummary, error) {
	stream, err := api.GetStreamName(request)
	if err != nil {
		return api.StreamSummary{}, err
	}
	watchErr := s.waitForRecords(request.Context())
	if err := cmp.Or(s.options.Metadata.CheckStreamsComplete(), watchErr); err != nil && !s.options.Directory.GetLocation(stream).Live {
		return api.StreamSummary{}, fmt.Errorf("cannot tell whether stream %q is live: %w", stream, err)
	}
	return s.summarizeStream(s.collectStreams(request.Context(), health.Selection{Names: []string{stream}}), stream), nil
}

func (s *Service) summarizeStream(report streamReport, stream string) api.StreamSummary {
	location := s.options.Directory.GetLocation(stream)
	condition := api.StreamCondition{Name: stream, Live: location.Live, StreamHealth: report.Uploads[stream].StreamHealth}
	owner, _ := report.roster.GetMember(location.Owner) // An owner without a lease can save.
	condition.DeclaredBitrateBps, condition.Incomplete = location.BitrateBps, report.IsIncomplete || location.Live && !owner.Live
	return api.StreamSummary{StreamCondition: condition, ViewerCount: report.ViewerCounts[stream]}
}

// addStreamHealth completes status, which has its top streams. A silent region delays it by regionTimeout at most.
func (s *Service) addStreamHealth(ctx context.Context, status *api.ClusterStatus) {
	ctx, cancel := context.WithTimeout(ctx, regionTimeout)
	defer cancel()
	selection := health.Selection{IncludesTroubled: true}
	for _, top := range status.TopStreams {
		selection.Names = append(selection.Names, top.Stream)
	}
	report := s.collectStreams(ctx, selection)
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
	for stream, uploads := range report.Uploads {
		condition := s.summarizeStream(report, stream).StreamCondition
		if hasFailures := countFailures(condition) > 0; condition.Live && (hasFailures || uploads.IsOverdue()) {
			live = append(live, condition)
		} else if hasFailures {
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
