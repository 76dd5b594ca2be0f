package backbone

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	testBitrateBps = 1e6
	roundInterval  = 200 * time.Millisecond
	costShare      = 0.6
)

// newRoster has one server in each region, named after it. links are those of the directory node of "home".
func newRoster(longitudes map[string]float64, links string) *cluster.Roster {
	members := []cluster.Member{{ID: "directory", Role: cluster.RoleDirectory, Region: "home", Links: links}}
	for region, longitude := range longitudes {
		members = append(members, cluster.Member{
			ID: cluster.NodeID(region), Role: cluster.RoleServer, Region: region, Live: true, Coordinates: cluster.Coordinates{Longitude: longitude},
		})
	}
	return cluster.NewRoster(members)
}

// fixture is the region "home". Its streams are saved in "owner" and "backup", and its replicas follow each proposal.
type fixture struct {
	*Planner
	now    time.Duration
	copies []Copy
	// offers has the offered stream hashes of each region that sends summaries.
	offers    map[string][]uint64
	moveCount int
}

func newFixture(links string, copyCount int) *fixture {
	f := &fixture{Planner: NewPlanner("home", costShare), offers: map[string][]uint64{"owner": nil, "backup": nil, "midway": nil, "near": nil, "beyond": nil}}
	f.SetRoster(newRoster(map[string]float64{"backup": -5, "owner": 1, "midway": 10, "near": 60, "home": 65, "beyond": 67}, links))
	location := &cluster.StreamLocation{Owner: "owner", Backup: "backup", BitrateBps: testBitrateBps, Live: true}
	for index := range copyCount {
		f.copies = append(f.copies, Copy{StreamHash: uint64(index), Location: location, Source: "owner", Charge: new(Charge)})
	}
	return f
}

// advanceTime plans one page in each round. A link is late while it carries more than its entry of capacitiesBps.
func (f *fixture) advanceTime(duration time.Duration, capacitiesBps map[cluster.NodeID]int64) {
	for range duration / roundInterval {
		f.now += roundInterval
		pageIndex := int(f.now/roundInterval) % PageCount
		for region, streamHashes := range f.offers {
			servers := make(map[uint64]cluster.NodeID)
			for _, streamHash := range streamHashes {
				servers[streamHash] = cluster.NodeID(region)
			}
			f.ApplyOffers(region, NewOfferPage(pageIndex, servers), f.now+time.Second)
		}
		counts := f.countSources()
		for _, imported := range f.copies {
			capacityBps, isLimited := capacitiesBps[imported.Source]
			f.UpdateCharge(imported.Charge, imported.Source, testBitrateBps, isLimited && int64(counts[imported.Source])*testBitrateBps > capacityBps)
		}
		f.StartRound(f.now, 1)
		for index := pageIndex; index < len(f.copies); index += PageCount {
			if sources := f.ChooseSources(f.now, f.copies[index]); sources != nil {
				f.copies[index].Source = sources[0]
				f.moveCount++
			}
		}
	}
}

func (f *fixture) countSources() map[cluster.NodeID]int {
	counts := make(map[cluster.NodeID]int)
	for _, imported := range f.copies {
		counts[imported.Source]++
	}
	return counts
}

// checkSources lets the sources settle, and expects the counts in expected and no further move.
func (f *fixture) checkSources(t *testing.T, expected string) {
	t.Helper()
	f.advanceTime(10*time.Second, nil)
	f.moveCount = 0
	f.advanceTime(10*time.Second, nil)
	if actual := fmt.Sprint(f.countSources()); actual != expected || f.moveCount > 0 {
		t.Fatalf("sources = %s with %d further moves, expected %s and none", actual, f.moveCount, expected)
	}
}

func TestSourceFollowsTheOffersOfACheaperPrecedingRegion(t *testing.T) {
	f := newFixture("", 1)
	f.offers["midway"], f.offers["beyond"] = []uint64{0}, []uint64{0} // One saves too little, and one is farther from the origins.
	f.checkSources(t, "map[owner:1]")
	f.offers["near"] = []uint64{0}
	f.checkSources(t, "map[near:1]")
	delete(f.offers, "near") // Its directory nodes are down.
	f.checkSources(t, "map[near:1]")
	f.offers["near"] = nil
	f.checkSources(t, "map[owner:1]")
}

func TestBothOriginsFollowARelay(t *testing.T) {
	f := newFixture("", 1)
	f.advanceTime(roundInterval, nil)
	f.ApplyOffers("near", NewOfferPage(0, map[uint64]cluster.NodeID{0: "near"}), time.Hour)
	if actual, expected := f.ChooseSources(f.now, f.copies[0]), []cluster.NodeID{"near", "owner", "backup"}; !slices.Equal(actual, expected) {
		t.Errorf("sources = %v, expected %v", actual, expected)
	}
}

func TestFlagsAndSilenceKeepACopyFromARelay(t *testing.T) {
	f := newFixture("", 3)
	f.offers["near"] = []uint64{0, 1, 2}
	f.copies[0].AvoidsRelays, f.copies[1].KeepsSource = true, true
	f.checkSources(t, "map[near:1 owner:2]")
	delete(f.offers, "near")
	f.advanceTime(2*time.Second, nil)
	f.copies[1].KeepsSource = false
	f.checkSources(t, "map[near:1 owner:2]")
}

func TestDeclaredCostChoosesTheOriginAndTheRelay(t *testing.T) {
	f := newFixture("owner=0:500 near=0:400", 2)
	f.offers["near"] = []uint64{0}
	f.checkSources(t, "map[backup:2]")
}

func TestCopiesLeaveRoomForSaves(t *testing.T) {
	f := newFixture("*=100", 100)
	f.checkSources(t, "map[backup:10 owner:90]")
	saved := &cluster.StreamLocation{Owner: "owner", Backup: "home", BitrateBps: 40 * testBitrateBps, Live: true}
	f.ReplaceSaves(nil, saved)
	f.checkSources(t, "map[backup:50 owner:50]")
	f.ReplaceSaves(saved, nil)
	f.checkSources(t, "map[backup:20 owner:80]")
}

func TestCopiesShareLinksWithoutRoomEvenly(t *testing.T) {
	f := newFixture("*=100", 300)
	for streamHash := range uint64(300) {
		f.offers["midway"] = append(f.offers["midway"], streamHash)
	}
	f.advanceTime(20*time.Second, nil)
	for source, count := range f.countSources() {
		if count < 95 || count > 105 {
			t.Errorf("%s has %d copies, expected a third of 300", source, count)
		}
	}
}

func TestUndeclaredCongestionIsAvoidedAndForgotten(t *testing.T) {
	f, capacitiesBps := newFixture("", 100), map[cluster.NodeID]int64{"owner": 60 * testBitrateBps}
	f.advanceTime(10*time.Second, capacitiesBps)
	const sampleCount = 600
	congestedCount := 0
	for range sampleCount {
		f.advanceTime(time.Second, capacitiesBps)
		if count := f.countSources()["owner"]; count > 60 {
			congestedCount++
		} else if count < 20 {
			t.Fatalf("the link carries %d copies, expected at least a third of its capacity of 60", count)
		}
	}
	if congestedCount > sampleCount/50 {
		t.Errorf("the link was congested in %d of %d seconds, expected at most 2%%", congestedCount, sampleCount)
	}
	f.advanceTime(2*recoveryDuration, nil)
	f.checkSources(t, "map[owner:100]")
}

// Each region believes that all others offer the stream, and has costs and loads of its own.
func TestOutdatedOffersFormNoCycle(t *testing.T) {
	random, relayCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 300 {
		longitudes, links := make(map[string]float64), ""
		for _, region := range []string{"owner", "backup", "home", "a", "b", "c", "d"} {
			longitudes[region] = float64(10 * (1 + random.IntN(8))) // Distances are often equal.
			links += fmt.Sprintf(" %s=%d:%d", region, random.IntN(3), 1+random.IntN(100))
		}
		roster, sources := newRoster(longitudes, links), make(map[cluster.NodeID]cluster.NodeID)
		for _, region := range []string{"home", "a", "b", "c", "d"} {
			planner := NewPlanner(region, 1)
			planner.SetRoster(roster)
			for other := range longitudes {
				planner.ApplyOffers(other, NewOfferPage(0, map[uint64]cluster.NodeID{0: cluster.NodeID(other)}), time.Hour)
			}
			imported := Copy{Location: &cluster.StreamLocation{Owner: "owner", Backup: "backup", BitrateBps: testBitrateBps}, Source: "owner", Charge: new(Charge)}
			planner.UpdateCharge(imported.Charge, "owner", testBitrateBps, false)
			if chosen := planner.ChooseSources(0, imported); chosen != nil && chosen[0] != "backup" {
				sources[cluster.NodeID(region)] = chosen[0]
				relayCount++
			}
		}
		for server := range sources {
			for hopCount := 0; server != ""; hopCount, server = hopCount+1, sources[server] {
				if hopCount > len(sources) {
					t.Fatalf("the sources %v of the regions at %v form a cycle", sources, longitudes)
				}
			}
		}
	}
	if relayCount < 100 {
		t.Errorf("%d regions chose a relay, expected at least 100", relayCount)
	}
}

func TestMalformedOfferPageIsIgnored(t *testing.T) {
	f := newFixture("", 1)
	for _, page := range []*OfferPage{nil, {Index: PageCount}, {StreamHashes: []uint64{0}}, {StreamHashes: []uint64{0}, ServerIndexes: []uint32{0}}} {
		f.ApplyOffers("near", page, time.Hour)
		if sources := f.ChooseSources(0, f.copies[0]); sources != nil {
			t.Errorf("sources after the page %+v = %v, expected no change", page, sources)
		}
	}
}
