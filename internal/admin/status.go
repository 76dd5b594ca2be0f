package admin

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/notify"
)

const (
	// cacheLifetime bounds the polling of the nodes, however many dashboards are open.
	cacheLifetime = 500 * time.Millisecond

	regionStreamLimit  = 100
	clusterStreamLimit = 20
)

// regionReport is what one directory node collects in its region.
type regionReport struct {
	Status     api.RegionStatus     `json:"status"`
	TopStreams []api.StreamAudience `json:"top_streams"`
}

// cachedValue computes a value again once it is too old for a caller. Concurrent callers wait for
// one computation, which has a timeout of its own.
type cachedValue[T any] struct {
	mu     sync.Mutex // Guards latest.
	latest *computation[T]
}

type computation[T any] struct {
	done       chan struct{} // Closed once the fields below are set.
	value      T
	finishedAt time.Time
}

func (c *computation[T]) isExpired(maxAge time.Duration) bool {
	return notify.IsClosed(c.done) && time.Since(c.finishedAt) > maxAge
}

func (c *cachedValue[T]) getValue(ctx context.Context, maxAge time.Duration, compute func(context.Context) T) T {
	c.mu.Lock()
	isMiss := c.latest == nil || c.latest.isExpired(maxAge)
	if isMiss {
		c.latest = &computation[T]{done: make(chan struct{})}
	}
	latest := c.latest
	c.mu.Unlock()
	if isMiss {
		latest.value = compute(context.WithoutCancel(ctx))
		latest.finishedAt = time.Now()
		close(latest.done)
	}
	<-latest.done
	return latest.value
}

// mapConcurrently returns the result of convert for each input, in the order of inputs.
func mapConcurrently[Input, Output any](inputs []Input, convert func(Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	var calls sync.WaitGroup
	for index, input := range inputs {
		calls.Go(func() { outputs[index] = convert(input) })
	}
	calls.Wait()
	return outputs
}

func (s *Service) collectCluster(ctx context.Context) api.ClusterStatus {
	roster, waitForRecords := s.options.Metadata.GetRoster(), s.startRecordWait(ctx)
	reports := mapConcurrently(roster.ListRegions(), func(region string) regionReport { return s.collectRegion(ctx, roster, region) })
	status := api.ClusterStatus{Time: time.Now()}
	audiences := make(api.AudienceTotals)
	for _, report := range reports {
		status.Regions = append(status.Regions, report.Status)
		for _, audience := range report.TopStreams {
			audiences.AddAudience(audience)
		}
	}
	assessRegionLosses(status.Regions)
	status.TopStreams = audiences.ListLargest(clusterStreamLimit)
	report := s.collectStatusStreams(ctx, status)
	status.Unconfirmed = waitForRecords() != nil
	s.addStreamHealth(report, &status)
	return status
}

// collectRegion asks a directory node of region. If none answers, it polls the members itself,
// and the report has no streams.
func (s *Service) collectRegion(ctx context.Context, roster *cluster.Roster, region string) regionReport {
	if region == s.options.Self.Region {
		return s.regionReport.getValue(ctx, cacheLifetime, s.collectOwnRegion)
	}
	return readRegion(ctx, s.options.Transport, roster, region, pathRegion, func(ctx context.Context) regionReport {
		return regionReport{Status: s.pollMembers(ctx, region, regionTimeout)}
	})
}

// listUnresponsiveRegions returns the names of the regions in which no node has answered.
func listUnresponsiveRegions(regions []api.RegionStatus) (names []string) {
	hasAnswered := func(state api.NodeState) bool { return state != api.NodeSilent && state != api.NodeDown }
	for _, region := range regions {
		if !slices.ContainsFunc(region.Servers, func(node api.ServerStatus) bool { return hasAnswered(node.State) }) &&
			!slices.ContainsFunc(region.Directories, func(node api.DirectoryStatus) bool { return hasAnswered(node.State) }) {
			names = append(names, region.Name)
		}
	}
	return names
}

func (s *Service) collectOwnRegion(ctx context.Context) regionReport {
	ingresses := make(chan []api.IngressStatus, 1)
	go func() { ingresses <- s.pollIngresses(ctx) }()
	report := regionReport{Status: s.pollMembers(ctx, s.options.Self.Region, nodeTimeout)}
	report.Status.Ingresses = <-ingresses
	report.TopStreams = s.options.Directory.ListTopStreams(regionStreamLimit)
	return report
}

func (s *Service) pollMembers(ctx context.Context, region string, timeout time.Duration) api.RegionStatus {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	roster := s.options.Metadata.GetRoster()
	status := api.RegionStatus{Name: region}
	var polls sync.WaitGroup
	polls.Go(func() {
		status.Directories = mapConcurrently(roster.ListMembers(cluster.RoleDirectory, region),
			func(member cluster.Member) api.DirectoryStatus { return s.pollDirectory(ctx, member) })
	})
	status.Servers = mapConcurrently(roster.ListMembers(cluster.RoleServer, region),
		func(member cluster.Member) api.ServerStatus { return s.pollServer(ctx, member) })
	polls.Wait()
	sumLinks(roster, &status)
	return status
}

const unconfirmedPrivacyWarning = "the current private-streams are not confirmed, and may play without a signature here; restore the link to etcd, or stop the server"

// pollServer adds what only a directory node can tell to the server's own status.
func (s *Service) pollServer(ctx context.Context, member cluster.Member) api.ServerStatus {
	status := s.requestServerStatus(ctx, member)
	if !s.options.HasConfirmedPrivacy(member) {
		status.Warnings = append(status.Warnings, unconfirmedPrivacyWarning)
	}
	return status
}

func (s *Service) requestServerStatus(ctx context.Context, member cluster.Member) api.ServerStatus {
	if member.Live {
		if status, err := callNode[api.ServerStatus](ctx, s.options.Transport, http.MethodGet, member.ID, pathNode); err == nil {
			return status
		}
	}
	return api.ServerStatus{ID: string(member.ID), State: getSilentState(member), CapacityBps: member.CapacityBps, FailureDomain: member.GetFailureDomain()}
}

func (s *Service) pollDirectory(ctx context.Context, member cluster.Member) api.DirectoryStatus {
	if member.ID == s.options.Self.ID {
		return s.describeSelf()
	}
	if member.Live {
		if status, err := callNode[api.DirectoryStatus](ctx, s.options.Transport, http.MethodGet, member.ID, pathNode); err == nil {
			return status
		}
	}
	return api.DirectoryStatus{ID: string(member.ID), State: getSilentState(member)}
}

// getSilentState returns the state of a member that does not answer.
func getSilentState(member cluster.Member) api.NodeState {
	if member.Live {
		return api.NodeSilent
	}
	return api.NodeDown
}

func (s *Service) describeSelf() api.DirectoryStatus {
	lookupCounts := s.options.Directory.GetLookupCounts()
	status := api.DirectoryStatus{
		ID: string(s.options.Self.ID), State: s.options.Node.GetState(), SentBps: s.options.Node.ListSentRates(),
		Warnings:   append(s.options.Node.ListWarnings(), s.options.Directory.ListLinkWarnings()...),
		SpillTotal: lookupCounts["spilled"], RefusalTotal: lookupCounts["refused"],
	}
	for _, count := range lookupCounts {
		status.LookupTotal += count
	}
	return status
}
