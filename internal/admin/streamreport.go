package admin

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest/health"
)

// Query parameters of pathUploads and pathStreams.
const (
	queryAll      = "all"
	queryTroubled = "troubled"
	queryName     = "name"
)

// reportLifetimePerEntry gives about 3 s for one of 14 regions with 60,000 streams in all.
const reportLifetimePerEntry = 200 * time.Microsecond

// streamReport describes the selected streams in one region or in all.
type streamReport struct {
	Uploads      health.Reports `json:"uploads"`
	ViewerCounts map[string]int `json:"viewer_counts"`
	// UnreachableRegions are missing from ViewerCounts.
	UnreachableRegions []string `json:"-"`
	// IsIncomplete is true if a region or a node that may be running has not answered.
	IsIncomplete bool `json:"incomplete,omitempty"`
	// roster has the leases at the time of collectStreams.
	roster *cluster.Roster
}

func formatSelection(selection health.Selection) string {
	query := url.Values{queryName: selection.Names}
	for name, isSet := range map[string]bool{queryAll: selection.IncludesAll, queryTroubled: selection.IncludesTroubled} {
		if isSet {
			query.Set(name, "")
		}
	}
	return "?" + query.Encode()
}

func parseSelection(request *http.Request) health.Selection {
	query := request.URL.Query()
	return health.Selection{IncludesAll: query.Has(queryAll), IncludesTroubled: query.Has(queryTroubled), Names: query[queryName]}
}

// collectStreams asks one directory node of each region, which asks the nodes there. It reports unresponsiveRegions
// as unreachable without a call.
func (s *Service) collectStreams(ctx context.Context, selection health.Selection, unresponsiveRegions ...string) streamReport {
	roster := s.options.Metadata.GetRoster()
	total := streamReport{Uploads: make(health.Reports), ViewerCounts: make(map[string]int), roster: roster}
	for _, report := range mapConcurrently(roster.ListRegions(), func(region string) streamReport {
		if region == s.options.Self.Region {
			return s.collectOwnStreams(ctx, selection)
		}
		unreachable := streamReport{UnreachableRegions: []string{region}, IsIncomplete: true}
		if slices.Contains(unresponsiveRegions, region) {
			return unreachable
		}
		return readLargeReport(ctx, s, roster, region, pathStreams+formatSelection(selection), func(ctx context.Context) streamReport {
			unreachable.Uploads, _ = s.pollUploads(ctx, region, selection, regionTimeout)
			return unreachable
		})
	}) {
		total.Uploads.MergeReports(report.Uploads)
		total.IsIncomplete = total.IsIncomplete || report.IsIncomplete
		total.UnreachableRegions = append(total.UnreachableRegions, report.UnreachableRegions...)
		for stream, count := range report.ViewerCounts {
			total.ViewerCounts[stream] += count
		}
	}
	return total
}

// collectOwnStreams reuses a report on all streams for a time in proportion to its size. So the polls of a region
// do not grow with the number of directory nodes that list the streams.
func (s *Service) collectOwnStreams(ctx context.Context, selection health.Selection) streamReport {
	if !selection.IncludesAll {
		return s.pollOwnStreams(ctx, selection)
	}
	return s.ownStreams.getValue(ctx, time.Duration(s.ownEntryCount.Load())*reportLifetimePerEntry, func(ctx context.Context) streamReport {
		report := s.pollOwnStreams(ctx, selection)
		s.ownEntryCount.Store(int64(len(report.Uploads) + len(report.ViewerCounts)))
		return report
	})
}

func (s *Service) pollOwnStreams(ctx context.Context, selection health.Selection) streamReport {
	uploads, isIncomplete := s.pollUploads(ctx, s.options.Self.Region, selection, nodeTimeout)
	return streamReport{
		Uploads:      uploads,
		IsIncomplete: isIncomplete,
		ViewerCounts: s.options.Directory.CountViewers(selection.IncludesAll, selection.Names),
	}
}

// pollUploads omits what only a node that does not answer knows, and reports whether there is such a node.
// A node without a lease may run even if its connection is refused, because a firewall can refuse it.
func (s *Service) pollUploads(ctx context.Context, region string, selection health.Selection, timeout time.Duration) (health.Reports, bool) {
	var isIncomplete atomic.Bool
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	roster, path, total := s.options.Metadata.GetRoster(), pathUploads+formatSelection(selection), make(health.Reports)
	members := slices.Concat(roster.ListMembers(cluster.RoleServer, region), roster.ListMembers(cluster.RoleDirectory, region))
	for _, reports := range mapConcurrently(members, func(member cluster.Member) health.Reports {
		if member.ID == s.options.Self.ID {
			return s.options.Uploads.ListReports(selection)
		}
		reports, err := callNode[health.Reports](ctx, s.options.Transport, http.MethodGet, member.ID, path)
		if err != nil {
			isIncomplete.Store(true)
		}
		return reports
	}) {
		total.MergeReports(reports)
	}
	return total, isIncomplete.Load()
}

func newUploadsHandler(uploads *health.Tracker) http.Handler {
	return api.NewJSONHandler(func(request *http.Request) (health.Reports, error) {
		return uploads.ListReports(parseSelection(request)), nil
	})
}
