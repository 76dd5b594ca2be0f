package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// largestRegion is one directory node of the largest region at full scale, and its servers.
type largestRegion struct {
	policy     Policy
	now        time.Time
	random     *rand.Rand
	summaries  []RegionSummary
	replicas   map[cluster.NodeID]map[string]*ReplicaReport
	unreported map[cluster.NodeID]map[string]*ReplicaReport
	viewers    []RouteRequest

	lookupCount                             int
	lookupTime, reportTime, longestPlanTime time.Duration
}

func newLargestRegion(serverCount, streamCount int) *largestRegion {
	r := &largestRegion{
		now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(1, 2)),
		replicas: make(map[cluster.NodeID]map[string]*ReplicaReport), unreported: make(map[cluster.NodeID]map[string]*ReplicaReport),
	}
	var servers, directories []cluster.Member
	for regionIndex, weight := range []int{13, 8, 9, 6, 8, 12, 7, 4, 9, 7, 6, 5, 3, 3} {
		newMember := func(role cluster.Role, index int) cluster.Member {
			return cluster.Member{
				ID: cluster.NodeID(fmt.Sprint(role, "-", regionIndex, "-", index)), Role: role, Region: fmt.Sprint(regionIndex),
				Coordinates: cluster.Coordinates{Longitude: float64(1 + 10*regionIndex)}, CapacityBps: testCapacityBps, Live: true,
			}
		}
		for index := range 3 {
			directories = append(directories, newMember(cluster.RoleDirectory, index))
		}
		summary := RegionSummary{Region: fmt.Sprint(regionIndex), NewViewerFreeBps: testCapacityBps}
		for index := range serverCount * weight / 100 {
			server := newMember(cluster.RoleServer, index)
			servers, summary.Servers = append(servers, server), append(summary.Servers, server.ID)
			summary.ServerBudgets = append(summary.ServerBudgets, ServerBudget{NewViewerFreeBps: testCapacityBps / 2, DisplacedFreeBps: testCapacityBps / 2})
			if regionIndex == 0 {
				r.replicas[server.ID], r.unreported[server.ID] = make(map[string]*ReplicaReport), make(map[string]*ReplicaReport)
			}
		}
		if regionIndex > 0 {
			r.summaries = append(r.summaries, summary)
		}
	}
	r.policy = NewPolicy(directories[0], DefaultSettings())
	r.policy.SetRoster(r.now, cluster.NewRoster(append(servers, directories...)))
	for index := range streamCount {
		r.policy.SetStream(r.now, cluster.StreamLocation{
			Stream: fmt.Sprint(index), Owner: servers[r.random.IntN(len(servers))].ID, Backup: servers[r.random.IntN(len(servers))].ID, BitrateBps: testBitrateBps, Live: true,
		})
	}
	r.runRound(true)
	return r
}

// runRound routes requests within one PlanInterval.
func (r *largestRegion) runRound(isConnected bool, requests ...RouteRequest) {
	r.now = r.now.Add(PlanInterval)
	decisions, startedAt := make([]Decision, len(requests)), time.Now()
	for index, request := range requests {
		decisions[index] = r.policy.RouteViewer(r.now, r.random, request)
	}
	r.lookupTime, r.lookupCount = r.lookupTime+time.Since(startedAt), r.lookupCount+len(requests)
	for index, decision := range decisions {
		if stream, replicas := requests[index].Stream, r.replicas[decision.Target]; replicas != nil {
			if replicas[stream] == nil {
				replicas[stream] = &ReplicaReport{Stream: stream}
				if len(decision.Commands) > 0 && len(decision.Commands[0].Sources) > 0 {
					replicas[stream].Source = decision.Commands[0].Sources[0]
				}
			}
			replicas[stream].ViewerCount++
			replicas[stream].AdmittedCount++
			r.unreported[decision.Target][stream] = replicas[stream]
			r.viewers = append(r.viewers, RouteRequest{Stream: stream, Kind: ViewerDisplaced, ViewerID: r.random.Uint64(), ExcludedServer: decision.Target})
		}
	}
	for server, replicas := range r.replicas {
		report := &ServerReport{Server: server, Load: ServerLoad{NewViewerFreeBps: testCapacityBps}}
		for stream, replica := range replicas {
			report.Load.ViewerCount += replica.ViewerCount
			if r.unreported[server][stream] != nil || replica.Current != isConnected {
				replica.Current = isConnected
				report.Replicas = append(report.Replicas, *replica)
			}
		}
		clear(r.unreported[server])
		report.Load.NewViewerFreeBps -= int64(report.Load.ViewerCount) * testBitrateBps
		report.Load.DisplacedFreeBps, startedAt = report.Load.NewViewerFreeBps, time.Now()
		r.policy.ApplyReport(r.now, report)
		r.reportTime += time.Since(startedAt)
	}
	for _, summary := range r.summaries {
		if isConnected {
			r.policy.ApplySummary(r.now, summary)
		}
	}
	startedAt = time.Now()
	r.policy.PlanReplicas(r.now, r.random)
	r.longestPlanTime = max(r.longestPlanTime, time.Since(startedAt))
}

// measurePhase spreads requestCount requests over duration.
func (r *largestRegion) measurePhase(b *testing.B, name string, duration time.Duration, isConnected bool, requestCount int, buildRequest func() RouteRequest) {
	r.lookupCount, r.lookupTime, r.reportTime, r.longestPlanTime = 0, 0, 0, 0
	roundCount := int(duration / PlanInterval)
	for range roundCount {
		requests := make([]RouteRequest, requestCount/roundCount)
		for index := range requests {
			requests[index] = buildRequest()
		}
		r.runRound(isConnected, requests...)
	}
	b.ReportMetric(float64(r.lookupTime)/float64(r.lookupCount), name+"-ns/lookup")
	b.ReportMetric(1e3*r.reportTime.Seconds()/duration.Seconds(), name+"-report-ms/s")
	b.ReportMetric(1e3*r.longestPlanTime.Seconds(), name+"-longest-plan-ms")
}

// BenchmarkLargestRegion sends all lookups of a region with 13% of the fleet to one of its directory nodes.
func BenchmarkLargestRegion(b *testing.B) {
	for _, fleet := range []struct{ serverCount, streamCount, regionViewerCount int }{{1200, 60_000, 338_000}, {6000, 150_000, 650_000}} {
		b.Run(fmt.Sprint("servers=", fleet.serverCount), func(b *testing.B) {
			for b.Loop() {
				r, viewerCount := newLargestRegion(fleet.serverCount, fleet.streamCount), fleet.regionViewerCount
				popularity := rand.NewZipf(r.random, 1.1, 3, uint64(fleet.streamCount-1))
				r.measurePhase(b, "ramp", 40*time.Second, true, viewerCount, func() RouteRequest { return RouteRequest{Stream: fmt.Sprint(popularity.Uint64())} })
				r.measurePhase(b, "raid", 5*time.Second, true, 398_000, func() RouteRequest { return RouteRequest{Stream: "200"} })
				for range SummaryTimeout/PlanInterval + 1 {
					r.runRound(false)
				}
				r.measurePhase(b, "evacuation", time.Second, false, viewerCount, func() RouteRequest { return r.viewers[r.random.IntN(viewerCount)] })
			}
		})
	}
}
