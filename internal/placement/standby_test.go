package placement

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

const standbyRegionSize = 40

// newStandbyRoster has the regions "a" to "d" in a line. Every fourth server has four times the capacity.
func newStandbyRoster() *cluster.Roster {
	var members []cluster.Member
	for position, region := range []string{"a", "b", "c", "d"} {
		for index := range standbyRegionSize {
			member := cluster.Member{
				ID: cluster.NodeID(fmt.Sprintf("%s-%02d", region, index)), Role: cluster.RoleServer, Region: region, Live: true,
				CapacityBps: testCapacityBps, Coordinates: cluster.Coordinates{Longitude: float64(1 + 10*position)},
			}
			if index%4 == 0 {
				member.CapacityBps *= 4
			}
			members = append(members, member)
		}
	}
	return cluster.NewRoster(members)
}

func selectStandbyIDs(roster *cluster.Roster, audience StandbyAudience, viewerID uint64) (ids []cluster.NodeID) {
	for _, standby := range audience.SelectStandbys(roster, "a", audience.GetGroup(viewerID), 1, FarStandbyCount) {
		ids = append(ids, standby.ID)
	}
	return ids
}

func TestStandbyCountIsProportionalToTheAudience(t *testing.T) {
	roster := newStandbyRoster()
	for viewerCount, expected := range map[int][2]int{1: {1, 1}, 60: {1, 1}, 200: {3, 4}, 900: {12, 16}} {
		audience := StandbyAudience{
			Location: cluster.StreamLocation{Stream: testStream}, Server: "a-01", GroupCount: CountStandbyGroups(viewerCount, testBitrateBps, testCapacityBps),
		}
		distinct := make(map[string]bool)
		for index := range uint64(viewerCount) {
			ids := selectStandbyIDs(roster, audience, 2*index+1)
			if len(ids) != 3 || ids[0] == audience.Server || ids[0][0] != 'a' || ids[1][0] != 'b' || ids[2][0] != 'c' {
				t.Fatalf("standbys = %v, expected another server of region a, and one each of b and c", ids)
			}
			distinct[fmt.Sprint(ids)] = true
		}
		if actual := len(distinct); actual < expected[0] || actual > expected[1] {
			t.Errorf("%d viewers have %d lists of standbys, expected %d to %d", viewerCount, actual, expected[0], expected[1])
		}
	}
}

func TestFarStandbysFollowSharesAndCapacities(t *testing.T) {
	const streamCount = 8000
	roster, shares := newStandbyRoster(), &StandbyShares{ByRegion: map[string]float64{"b": 0.2, "d": 0.8}}
	var distantCount, largeCount float64
	for index := range streamCount {
		ids := selectStandbyIDs(roster, StandbyAudience{Location: cluster.StreamLocation{Stream: fmt.Sprint(index)}, Server: "a-01", GroupCount: 1, Shares: shares}, 1)
		first, _ := roster.GetMember(ids[1])
		if first.Region == "d" {
			distantCount++
		}
		if first.CapacityBps > testCapacityBps {
			largeCount++
		}
		if ids[1][0]+ids[2][0] != 'b'+'d' {
			t.Fatalf("standbys = %v, expected one in each region with a share", ids)
		}
	}
	if math.Abs(distantCount/streamCount-0.8) > 0.03 || math.Abs(largeCount/streamCount-4.0/7) > 0.03 {
		t.Errorf("of %d first far standbys, %v are in region d and %v are large, expected 80%% and 57%%", streamCount, distantCount, largeCount)
	}
}

func TestSmallStreamResumesWhereEachRegionKeepsItsFirstReplica(t *testing.T) {
	roster := newStandbyRoster()
	audience := StandbyAudience{Location: cluster.StreamLocation{Stream: testStream, Owner: "a-01", Backup: "c-07"}, Server: "a-01", GroupCount: 1}
	expected := []cluster.NodeID{ListGateways(roster, "c-07", "a")[0], ListGateways(roster, "c-07", "b")[0], "c-07"}
	if actual := selectStandbyIDs(roster, audience, 1); !slices.Equal(actual, expected) {
		t.Errorf("standbys = %v, expected the backup's gateways and the backup: %v", actual, expected)
	}
}

func TestStreamOnEveryServerDoesNotResumeAtOneGateway(t *testing.T) {
	roster, counts := newStandbyRoster(), make(map[cluster.NodeID]int)
	for _, server := range roster.ListMembers(cluster.RoleServer, "a") {
		audience := StandbyAudience{Location: cluster.StreamLocation{Stream: testStream, Owner: "c-01", Backup: "d-01"}, Server: server.ID, GroupCount: 1}
		counts[selectStandbyIDs(roster, audience, 1)[1]]++
	}
	if len(counts) < standbyRegionSize/3 {
		t.Errorf("replicas by far standby = %v, expected at least %d standbys", counts, standbyRegionSize/3)
	}
}

func TestStandbySharesReachAsFarAsTheViewersNeed(t *testing.T) {
	for _, testCase := range []struct {
		nearSlotCount, farSlotCount int64
		expectedNearShare           float64
	}{{3000, 3000, 1}, {200, 3000, 0.25}, {0, 3000, 0}, {100, 100, 0.5}} {
		f := newFixture(t, 2, DefaultSettings())
		f.addSummary("near", testCase.nearSlotCount)
		f.addSummary("far", testCase.farSlotCount)
		f.joinViewers(4, 100)
		f.summaries = nil
		f.advanceTime(2 * SummaryTimeout) // A region that is cut off keeps its last shares.
		shares := f.policies[0].GetStandbyShares().ByRegion
		if math.Abs(shares["near"]-testCase.expectedNearShare) > 0.001 || math.Abs(shares["near"]+shares["far"]-1) > 0.001 {
			t.Errorf("shares of 400 viewers for %+v = %v", testCase, shares)
		}
	}
}

// newSharesFixture has 400 viewers, of which the regions "near" and "far" each take half.
func newSharesFixture(t *testing.T) *fixture {
	f := newFixture(t, 2, DefaultSettings())
	f.addSummary("near", 100)
	f.addSummary("far", 100)
	f.joinViewers(4, 100)
	return f
}

// checkNearShare checks the share of the region "near" after each plan interval of duration.
func (f *fixture) checkNearShare(duration time.Duration, expected float64) {
	f.t.Helper()
	for range duration / PlanInterval {
		f.advanceTime(PlanInterval)
		if shares := f.policies[0].GetStandbyShares().ByRegion; math.Abs(shares["near"]-expected) > 0.001 {
			f.t.Fatalf("shares = %v, expected %v for region near", shares, expected)
		}
	}
}

func TestStandbySharesStayWhileSummariesStopAndResumeAtDifferentTimes(t *testing.T) {
	f := newSharesFixture(t)
	all := f.summaries
	for _, phase := range []struct {
		summaries []RegionSummary
		duration  time.Duration
	}{{all[1:], SummaryInterval}, {nil, 2 * SummaryTimeout}, {all[:1], 2 * SummaryInterval}, {all, 2 * SummaryTimeout}} {
		f.summaries = phase.summaries
		f.checkNearShare(phase.duration, 0.5)
	}
}

func TestSilentRegionLosesItsStandbyShareWhileAnotherSendsSummaries(t *testing.T) {
	for _, partitionDuration := range []time.Duration{0, 2 * SummaryTimeout} {
		f := newSharesFixture(t)
		farSummaries := f.summaries[1:]
		f.summaries = nil
		f.advanceTime(partitionDuration)
		f.summaries = farSummaries
		f.advanceTime(SummaryTimeout + PlanInterval)
		f.checkNearShare(SummaryTimeout, 0)
	}
}

func TestOnlyALargeChangeReplacesStandbyShares(t *testing.T) {
	newShares := func(nearShare float64) *StandbyShares {
		return &StandbyShares{ByRegion: map[string]float64{"near": nearShare, "far": 1 - nearShare}}
	}
	current, distant := (*StandbyShares)(nil).SelectNewer(newShares(0.5)), newShares(0.6)
	if current == nil || current.SelectNewer(nil) != current || current.SelectNewer(newShares(0.52)) != current || current.SelectNewer(distant) != distant {
		t.Error("expected the first shares to stay until a change of 0.1, and not to be replaced by nil or by a change of 0.02")
	}
}
