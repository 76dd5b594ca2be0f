package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/usage"
)

const (
	// pathUsage takes api.QueryMinute. A directory node answers for its region.
	pathUsage = "/usage"
	// cachedMinuteCount lets a few clients page through different minutes without a poll for each page.
	cachedMinuteCount = 4
)

// usageReport is one minute of one region or of all.
type usageReport struct {
	usage.Report
	MissingServers []string `json:"missing_servers,omitempty"`
	LostServers    []string `json:"lost_servers,omitempty"`
}

func mergeUsageReports(reports []usageReport) usageReport {
	total := usageReport{Report: usage.Report{Totals: make(usage.Totals)}}
	for _, report := range reports {
		total.Totals.AddTotals(report.Totals)
		total.IsOpen, total.MissingServers = total.IsOpen || report.IsOpen, append(total.MissingServers, report.MissingServers...)
		total.LostServers = append(total.LostServers, report.LostServers...)
	}
	return total
}

// usageCache has the minutes that were last collected, each as one page with all streams.
type usageCache struct {
	// collecting allows one collection at a time, which bounds the CPU time that requests take from lookups.
	collecting sync.Mutex

	mu      sync.Mutex // Guards minutes.
	minutes []*cachedMinute
}

type cachedMinute struct {
	minute time.Time
	cachedValue[api.UsagePage]
}

func (c *usageCache) openMinute(minute time.Time) *cachedMinute {
	c.mu.Lock()
	defer c.mu.Unlock()
	if index := slices.IndexFunc(c.minutes, func(cached *cachedMinute) bool { return cached.minute.Equal(minute) }); index >= 0 {
		return c.minutes[index]
	}
	c.minutes = slices.Insert(c.minutes[:min(len(c.minutes), cachedMinuteCount-1)], 0, &cachedMinute{minute: minute})
	return c.minutes[0]
}

// AddUsageRoute returns the internal routes of a server: those of next, and the usage of meter.
func AddUsageRoute(next http.Handler, meter *usage.Meter) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.Handle("GET "+pathUsage, newMinuteHandler(func(_ context.Context, minute time.Time) (usage.Report, error) { return meter.ReadMinute(minute) }))
	return mux
}

func newMinuteHandler[Result any](readMinute func(context.Context, time.Time) (Result, error)) http.Handler {
	return api.NewJSONHandler(func(request *http.Request) (result Result, err error) {
		minute, err := parseMinute(request)
		if err != nil {
			return result, err
		}
		return readMinute(request.Context(), minute)
	})
}

func parseMinute(request *http.Request) (time.Time, error) {
	instant, err := api.ParseQueryTime(request.URL.Query(), api.QueryMinute)
	return instant.Truncate(time.Minute).UTC(), err
}

func (s *Service) listUsage(request *http.Request) (api.UsagePage, error) {
	limit, limitErr := api.GetPageLimit(request)
	after, maxAge, afterErr := parseNameCursor(request)
	minute, err := parseMinute(request)
	if err := cmp.Or(limitErr, afterErr, err); err != nil {
		return api.UsagePage{}, err
	}
	if time.Since(minute) > api.UsageRetention+time.Minute {
		return api.UsagePage{}, api.NewProblem(http.StatusGone, api.ProblemInvalidRequest,
			"%s is %s, but servers keep usage for %v", api.QueryMinute, minute.Format(time.RFC3339), api.UsageRetention)
	}
	if err := s.options.Metadata.CheckHistoryIntact(); err != nil {
		return api.UsagePage{}, fmt.Errorf("the list of servers may be incomplete: %w", err)
	}
	page := s.usage.openMinute(minute).getValue(request.Context(), maxAge, func(ctx context.Context) api.UsagePage { return s.collectUsage(ctx, minute) })
	start, isFound := slices.BinarySearchFunc(page.Streams, after, func(row api.StreamUsage, name string) int { return cmp.Compare(row.Stream, name) })
	if isFound {
		start++
	}
	if page.Streams = page.Streams[start:]; len(page.Streams) > limit {
		page.Streams, page.Next = page.Streams[:limit], page.Streams[limit-1].Stream
	}
	return page, nil
}

// collectUsage asks one directory node of each region, which asks the servers there.
func (s *Service) collectUsage(ctx context.Context, minute time.Time) api.UsagePage {
	s.usage.collecting.Lock()
	defer s.usage.collecting.Unlock()
	waitForRecords, roster := s.startRecordWait(ctx), s.options.Metadata.GetRoster()
	total := mergeUsageReports(mapConcurrently(roster.ListRegions(), func(region string) usageReport {
		if region == s.options.Self.Region {
			return s.pollUsage(ctx, region, minute, regionTimeout)
		}
		return readLargeReport(ctx, s, roster, region, formatUsagePath(minute), func(ctx context.Context) usageReport {
			return s.pollUsage(ctx, region, minute, regionTimeout)
		})
	}))
	slices.Sort(total.MissingServers)
	lostServers, lossErr := s.listLostDisks(ctx, minute)
	// Without etcd, the roster may lack a server.
	page := api.UsagePage{Minute: minute, Streams: make([]api.StreamUsage, 0, len(total.Totals)), MissingServers: total.MissingServers}
	page.LostServers = slices.Compact(slices.Sorted(slices.Values(append(lostServers, total.LostServers...))))
	page.Incomplete = cmp.Or(waitForRecords(), lossErr) != nil || total.IsOpen || len(page.MissingServers)+len(page.LostServers) > 0
	for _, stream := range slices.Sorted(maps.Keys(total.Totals)) {
		row := api.StreamUsage{Stream: stream, Usage: total.Totals[stream]}
		row.ViewerSeconds = math.Round(row.ViewerSeconds*1000) / 1000
		page.Streams = append(page.Streams, row)
	}
	return page
}

// listLostDisks returns the servers whose disk has left the cluster since the start of minute. It must follow the poll, which the
// successor of such a disk answers only after its registration.
func (s *Service) listLostDisks(ctx context.Context, minute time.Time) (ids []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, recordWaitTimeout)
	defer cancel()
	losses, err := s.options.Metadata.ListDiskLosses(ctx)
	for id, lostAt := range losses {
		if lostAt.After(minute) {
			ids = append(ids, string(id))
		}
	}
	return ids, err
}

func formatUsagePath(minute time.Time) string {
	return pathUsage + "?" + url.Values{api.QueryMinute: {minute.Format(time.RFC3339)}}.Encode()
}

func (s *Service) pollUsage(ctx context.Context, region string, minute time.Time, timeout time.Duration) usageReport {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return mergeUsageReports(mapConcurrently(s.options.Metadata.GetRoster().ListMembers(cluster.RoleServer, region), func(server cluster.Member) usageReport {
		report, err := callNode[usage.Report](ctx, s.options.Transport, http.MethodGet, server.ID, formatUsagePath(minute))
		if err != nil {
			return usageReport{MissingServers: []string{string(server.ID)}}
		} else if report.IsLossy {
			return usageReport{Report: report, LostServers: []string{string(server.ID)}}
		}
		return usageReport{Report: report}
	}))
}
