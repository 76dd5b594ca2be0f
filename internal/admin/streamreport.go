package admin

import (
	"context"
	"net/http"
	"net/url"
	"slices"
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

// streamReport describes the selected streams in one region or in all.
type streamReport struct {
	Uploads      health.Reports `json:"uploads"`
	ViewerCounts map[string]int `json:"viewer_counts"`
	// UnreachableRegions are missing from ViewerCounts.
	UnreachableRegions []string `json:"-"`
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

// collectStreams asks one directory node of each region, which asks the nodes there.
func (s *Service) collectStreams(ctx context.Context, selection health.Selection) streamReport {
	roster := s.options.Metadata.GetRoster()
	total := streamReport{Uploads: make(health.Reports), ViewerCounts: make(map[string]int)}
	for _, report := range mapConcurrently(roster.ListRegions(), func(region string) streamReport {
		if region == s.options.Self.Region {
			return s.collectOwnStreams(ctx, selection)
		}
		if report, isAnswered := callRegion[streamReport](ctx, s.options.Transport, roster, region, pathStreams+formatSelection(selection)); isAnswered {
			return report
		}
		return streamReport{Uploads: s.pollUploads(ctx, region, selection, regionTimeout), UnreachableRegions: []string{region}}
	}) {
		total.Uploads.MergeReports(report.Uploads)
		total.UnreachableRegions = append(total.UnreachableRegions, report.UnreachableRegions...)
		for stream, count := range report.ViewerCounts {
			total.ViewerCounts[stream] += count
		}
	}
	return total
}

func (s *Service) collectOwnStreams(ctx context.Context, selection health.Selection) streamReport {
	return streamReport{
		Uploads:      s.pollUploads(ctx, s.options.Self.Region, selection, nodeTimeout),
		ViewerCounts: s.options.Directory.CountViewers(selection.IncludesAll, selection.Names),
	}
}

// pollUploads omits what only a node that does not answer knows.
func (s *Service) pollUploads(ctx context.Context, region string, selection health.Selection, timeout time.Duration) health.Reports {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	roster, path, total := s.options.Metadata.GetRoster(), pathUploads+formatSelection(selection), make(health.Reports)
	members := slices.Concat(roster.ListMembers(cluster.RoleServer, region), roster.ListMembers(cluster.RoleDirectory, region))
	for _, reports := range mapConcurrently(members, func(member cluster.Member) (reports health.Reports) {
		if member.ID == s.options.Self.ID {
			return s.options.Uploads.ListReports(selection)
		} else if member.Live {
			reports, _ = callNode[health.Reports](ctx, s.options.Transport, http.MethodGet, member.ID, path)
		}
		return reports
	}) {
		total.MergeReports(reports)
	}
	return total
}

func newUploadsHandler(uploads *health.Tracker) http.Handler {
	return api.NewJSONHandler(func(request *http.Request) (health.Reports, error) {
		return uploads.ListReports(parseSelection(request)), nil
	})
}
