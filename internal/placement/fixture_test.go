package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	testStream     = "chess"
	testBitrateBps = 6e6
	// testCapacityBps admits 4,000 viewers.
	testCapacityBps = 4000 * testBitrateBps
	// displacedSlotCount is each server's reserve for displaced viewers.
	displacedSlotCount = 100
)

// fakeServer admits viewers and executes commands without delay.
type fakeServer struct {
	id               cluster.NodeID
	slotCount        int // The slots that other streams leave to testStream.
	otherViewerCount int // The viewers of other streams.
	silent, stale    bool
	slowness         cluster.Slowness
	refusedCount     uint64
	replica          *ReplicaReport
	heldUntil        time.Time
}

// fixture is the region "home" with three directory nodes, between the regions "near" and "far".
// testStream is saved in "far" and "near".
type fixture struct {
	t        testing.TB
	now      time.Time
	random   *rand.Rand
	policies []Policy
	servers  []*fakeServer
	// summaries are applied on each tick.
	summaries []RegionSummary
	commands  []Command
}

func newFixture(t testing.TB, serverCount int, settings Settings) *fixture {
	return newFixtureWithCapacity(t, serverCount, testCapacityBps, settings)
}

func newFixtureWithCapacity(t testing.TB, serverCount int, capacityBps int64, settings Settings) *fixture {
	f := &fixture{t: t, now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(1, 2))}
	var members []cluster.Member
	addMember := func(role cluster.Role, region string, longitude float64, id string) cluster.Member {
		members = append(members, cluster.Member{
			ID: cluster.NodeID(id), Role: role, Region: region, Live: true, CapacityBps: capacityBps,
			Coordinates: cluster.Coordinates{Longitude: longitude},
		})
		return members[len(members)-1]
	}
	for region, longitude := range map[string]float64{"near": 10, "far": 90} {
		addMember(cluster.RoleServer, region, longitude, region+"-server")
		addMember(cluster.RoleDirectory, region, longitude, region+"-directory")
	}
	for index := range serverCount {
		member := addMember(cluster.RoleServer, "home", 1, fmt.Sprintf("server-%03d", index))
		f.servers = append(f.servers, &fakeServer{id: member.ID, slotCount: int(capacityBps / testBitrateBps * 3 / 8)})
	}
	for index := range 3 {
		f.policies = append(f.policies, NewPolicy(addMember(cluster.RoleDirectory, "home", 1, fmt.Sprint("directory-", index)), settings))
	}
	for _, policy := range f.policies {
		policy.SetRoster(f.now, cluster.NewRoster(members))
		policy.SetStream(f.now, cluster.StreamLocation{
			Stream: testStream, Owner: "far-server", Backup: "near-server", BitrateBps: testBitrateBps, Live: true,
		})
	}
	f.advanceTime(PlanInterval)
	return f
}

func (f *fixture) addSummary(region string, slotCount int64) {
	freeBps := slotCount * testBitrateBps
	f.summaries = append(f.summaries, RegionSummary{
		Region: region, Directory: cluster.NodeID(region + "-directory"), NewViewerFreeBps: freeBps, DisplacedFreeBps: freeBps,
		Servers: []cluster.NodeID{cluster.NodeID(region + "-server")}, ServerBudgets: []ServerBudget{{NewViewerFreeBps: freeBps, DisplacedFreeBps: freeBps}},
	})
}

// findServer returns nil for a node of another region.
func (f *fixture) findServer(id cluster.NodeID) *fakeServer {
	if index := slices.IndexFunc(f.servers, func(server *fakeServer) bool { return server.id == id }); index >= 0 {
		return f.servers[index]
	}
	return nil
}

func (f *fixture) listReplicas() map[cluster.NodeID]*ReplicaReport {
	replicas := make(map[cluster.NodeID]*ReplicaReport)
	for _, server := range f.servers {
		if server.replica != nil {
			replicas[server.id] = server.replica
		}
	}
	return replicas
}

func (f *fixture) executeCommands(commands []Command) {
	f.commands = append(f.commands, commands...)
	for _, command := range commands {
		server := f.findServer(command.Server)
		switch {
		case command.Kind == CommandHold:
			if server.replica == nil {
				server.replica = &ReplicaReport{Stream: testStream, Source: command.Sources[0]}
			}
			server.replica.Draining, server.heldUntil = false, f.now.Add(command.HoldDuration)
		case server.replica == nil:
		case command.Kind == CommandDrain:
			server.replica.Draining = true
		default:
			server.replica.Source = command.Sources[0]
		}
	}
}

// lookUp asks the entry server's directory node or a random one, and does not follow its redirect.
func (f *fixture) lookUp(request RouteRequest) Decision {
	request.Stream = testStream
	index := slices.Index(f.servers, f.findServer(request.EntryServer))
	if index < 0 {
		index = f.random.IntN(len(f.policies))
	}
	decision := f.policies[index%len(f.policies)].RouteViewer(f.now, f.random, request)
	f.executeCommands(decision.Commands)
	return decision
}

// joinViewer follows one redirect, and reports whether a server of the region admitted the viewer.
func (f *fixture) joinViewer(request RouteRequest) bool {
	server := f.findServer(f.lookUp(request).Target)
	if server == nil {
		return false
	}
	if server.replica == nil {
		sources := f.policies[0].ChooseSources(f.now, f.random, testStream, server.id)
		server.replica = &ReplicaReport{Stream: testStream, Source: sources[0]}
	}
	if server.replica.ViewerCount >= server.slotCount {
		server.refusedCount++
		return false
	}
	server.replica.ViewerCount++
	server.replica.AdmittedCount++
	return true
}

// joinViewers adds countPerTick viewers in each of tickCount plan intervals.
func (f *fixture) joinViewers(tickCount, countPerTick int) (failedCount int) {
	for range tickCount {
		for range countPerTick {
			if !f.joinViewer(RouteRequest{}) {
				failedCount++
			}
		}
		f.advanceTime(PlanInterval)
	}
	return failedCount
}

// updateTree sets depths and subscriber counts, and fails the test on a cycle.
func (f *fixture) updateTree() {
	replicas := f.listReplicas()
	for _, replica := range replicas {
		replica.SubscriberCount = 0
	}
	for id, replica := range replicas {
		replica.Depth = 0
		for ancestor := replica; ancestor != nil; ancestor = replicas[ancestor.Source] {
			if replica.Depth++; replica.Depth > len(replicas) {
				f.t.Fatalf("the sources of %s form a cycle", id)
			}
		}
		if source := replicas[replica.Source]; source != nil {
			source.SubscriberCount++
		}
	}
}

func (f *fixture) advanceTime(duration time.Duration) {
	for range duration / PlanInterval {
		f.now = f.now.Add(PlanInterval)
		f.updateTree()
		for _, server := range f.servers {
			if !server.silent {
				report := f.buildReport(server)
				for _, policy := range f.policies {
					policy.ApplyReport(f.now, report)
				}
			}
		}
		for _, policy := range f.policies {
			for _, summary := range f.summaries {
				policy.ApplySummary(f.now, summary)
			}
			f.executeCommands(policy.PlanReplicas(f.now, f.random))
		}
		replicas := f.listReplicas()
		for _, id := range slices.Sorted(maps.Keys(replicas)) {
			for replica := replicas[id]; replica.Draining && replica.ViewerCount > 0; replica.ViewerCount-- {
				if !f.joinViewer(RouteRequest{Kind: ViewerMoving, ExcludedServer: id}) {
					break
				}
			}
		}
	}
}

func (f *fixture) buildReport(server *fakeServer) *ServerReport {
	report := &ServerReport{Server: server.id, Load: ServerLoad{RefusedCount: server.refusedCount, Slowness: server.slowness}}
	if replica := server.replica; replica != nil {
		if replica.ViewerCount == 0 && replica.SubscriberCount == 0 && f.now.After(server.heldUntil) {
			server.replica, report.RemovedStreams = nil, []string{testStream}
		} else {
			replica.Current = !server.stale
			report.Replicas, report.Load.ViewerCount = []ReplicaReport{*replica}, replica.ViewerCount
		}
	}
	report.Load.ViewerBps = int64(report.Load.ViewerCount) * testBitrateBps
	report.Load.NewViewerFreeBps = int64(server.slotCount-report.Load.ViewerCount) * testBitrateBps
	report.Load.DisplacedFreeBps = report.Load.NewViewerFreeBps + displacedSlotCount*testBitrateBps
	report.Load.ViewerCount += server.otherViewerCount
	return report
}

func (f *fixture) checkReplicaCount(minimum, maximum int) {
	f.t.Helper()
	if actual := len(f.listReplicas()); actual < minimum || actual > maximum {
		f.t.Fatalf("replica count = %d, expected %d to %d", actual, minimum, maximum)
	}
}

func (f *fixture) checkTarget(request RouteRequest, expected ...cluster.NodeID) {
	f.t.Helper()
	if actual := f.lookUp(request).Target; !slices.Contains(expected, actual) {
		f.t.Fatalf("target of %+v = %q, expected one of %q", request, actual, expected)
	}
}

// closeSilentSessions does what a directory node does after its session timeout.
func (f *fixture) closeSilentSessions() {
	for _, server := range f.servers {
		for _, policy := range f.policies {
			if server.silent {
				policy.RemoveServer(f.now, server.id)
			}
		}
	}
}
