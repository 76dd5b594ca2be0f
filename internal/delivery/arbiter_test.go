package delivery

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/deliverypb"
)

// formatResumeURL returns a resume at server with a valid token of viewerID that names issuer.
func (f *fixture) formatResumeURL(server string, viewerID uint64, issuer cluster.NodeID) string {
	claims := token.Claims{ViewerID: viewerID, Stream: testStream, Server: issuer, ExpiresAt: time.Now().Add(token.Lifetime)}
	return formatJoinURL(server) + "?after=1&token=" + f.servers["a"].options.Signer.SignToken(claims)
}

// pollForDuration follows the Link of each 204, and returns the last one.
func (f *fixture) pollForDuration(link string, duration time.Duration) string {
	f.t.Helper()
	for startedAt := time.Now(); time.Since(startedAt) < duration; {
		link = f.expectStatus(link, http.StatusNoContent).next
	}
	return link
}

func TestTokenThatRefusalsKeepValidIsOneSlot(t *testing.T) {
	for viewerID := uint64(1); viewerID < 6; viewerID += 2 { // Each pair of servers is the arbiters once.
		runScenario(t, func(t *testing.T, f *fixture) {
			copied := f.formatResumeURL("a", viewerID, "a")
			link := f.expectStatus(replaceServer(copied, "b"), http.StatusNoContent).next
			f.servers["c"].copyBps.Store(testCapacityBps)
			f.servers["c"].GetLoad()
			for startedAt := time.Now(); time.Since(startedAt) < 3*token.Lifetime; {
				link = f.expectStatus(link, http.StatusNoContent).next
				renewed, err := url.Parse(f.expectStatus(replaceServer(copied, "c"), http.StatusServiceUnavailable).next)
				if err != nil || !renewed.Query().Has(api.QueryToken) {
					t.Fatalf("the refusal's Link is %v, %v, expected a renewed token", renewed, err)
				}
				copied = "http://a" + renewed.RequestURI()
			}
			f.expectStatus(copied, http.StatusNoContent)
			time.Sleep(time.Millisecond)
			f.expectViewerCounts(1, 0, 0)
		})
	}
}

// Content steering gives a player a token for each of its backup servers. A client can also collect them over time.
func TestTokensThatNameDifferentServersAreOneSlot(t *testing.T) {
	for viewerID := uint64(1); viewerID < 6; viewerID += 2 {
		runScenario(t, func(t *testing.T, f *fixture) {
			for index, server := range []string{"a", "b", "c"} {
				f.pollForDuration(f.formatResumeURL(server, viewerID, cluster.NodeID(server)), 2*token.Lifetime)
				expected := make([]int, 3)
				expected[index] = 1
				f.expectViewerCounts(expected...)
			}
			f.expectStatus(f.formatResumeURL("a", viewerID, "a"), http.StatusNoContent)
			time.Sleep(time.Millisecond)
			f.expectViewerCounts(1, 0, 0)
		})
	}
}

func TestOlderSlotEndsAfterArbitersHaveLostTheirRecords(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		older := f.pollForDuration(f.formatResumeURL("a", 1, "a"), time.Second)
		for _, server := range f.servers {
			server.arbiter.expireRecords(time.Now().Add(time.Hour))
		}
		newer := f.expectStatus(f.formatResumeURL("b", 1, "b"), http.StatusNoContent).next
		time.Sleep(time.Millisecond)
		f.expectViewerCounts(1, 1, 0)
		f.expectStatus(older, http.StatusNoContent)
		f.pollForDuration(newer, registrationInterval-3*time.Second)
		f.expectViewerCounts(0, 1, 0)
	})
}

// A paused arbiter reads an old registration late, and a server with a wrong clock ranks its slot too high.
func TestRegistrationOfAnEndedSlotDoesNotEndTheViewersOnlyOne(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.expectStatus(f.formatResumeURL("b", 1, "a"), http.StatusNoContent).next
		time.Sleep(time.Millisecond)
		for _, server := range f.servers {
			server.recordRegistrations("a", []*deliverypb.Registration{{ViewerId: 1, Rank: newRank() + uint64(time.Hour)}})
			server.handleRelocated(1, "c", "a")
		}
		f.pollForDuration(link, 3*registrationInterval)
		f.expectViewerCounts(0, 1, 0)
	})
}

func TestConcurrentResumesLeaveOneSlot(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		const viewerCount = 60
		var resumes sync.WaitGroup
		for viewerID := uint64(1); viewerID < 2*viewerCount; viewerID += 2 {
			for _, server := range []string{"b", "c"} {
				resumes.Go(func() { f.sendRequest(http.MethodGet, f.formatResumeURL(server, viewerID, "a")) })
			}
			resumes.Wait()
			time.Sleep(time.Millisecond)
			if actual, expected := f.servers["b"].GetLoad().ViewerCount+f.servers["c"].GetLoad().ViewerCount, int(viewerID+1)/2; actual != expected {
				t.Fatalf("%d viewers have %d slots, expected one each", expected, actual)
			}
		}
	})
}

func TestForwardsFormNoLastingCycle(t *testing.T) {
	for _, cycle := range [][]cluster.NodeID{{"a", "b"}, {"a", "b", "c"}} {
		runScenario(t, func(t *testing.T, f *fixture) {
			for index, server := range cycle {
				f.servers[server].relocateViewer(1, cycle[(index+1)%len(cycle)])
			}
			url := f.formatResumeURL("a", 1, "a")
			for range 2 * len(cycle) {
				response := f.sendRequest(http.MethodGet, url)
				if response.Code == http.StatusNoContent {
					return
				}
				url, _, _ = strings.Cut(response.next, "&hops=") // An HLS player's forwards count no hops.
				time.Sleep(time.Millisecond)
			}
			t.Errorf("the cycle %v has forwarded %d requests, expected a 204", cycle, 2*len(cycle))
		})
	}
}

func TestArbitersAreInTheRegionOfTheJoin(t *testing.T) {
	var members []cluster.Member
	regions := []string{"east", "west", "north"}
	for _, region := range regions {
		for _, suffix := range []string{"-1", "-2", "-3"} {
			members = append(members, cluster.Member{ID: cluster.NodeID(region + suffix), Role: cluster.RoleServer, Region: region, Live: true})
		}
	}
	roster := cluster.NewRoster(members)
	for _, region := range regions {
		arbiters := selectArbiters(roster, new(arbiter).newViewerID(roster, &cluster.Member{ID: cluster.NodeID(region + "-3"), Region: region}))
		if len(arbiters) != arbiterCount || arbiters[0].Region != region || arbiters[1].Region != region {
			t.Errorf("a viewer of region %s has the arbiters %v, expected %d of that region", region, arbiters, arbiterCount)
		}
	}
}

func listRegionServers(serverCount int) []cluster.Member {
	members := make([]cluster.Member, serverCount)
	for index := range members {
		members[index] = cluster.Member{ID: cluster.NodeID(fmt.Sprintf("server-%03d", index)), Role: cluster.RoleServer, Region: "east", Live: true}
	}
	return members
}

func TestViewersOfALargeRegionHaveFewArbiters(t *testing.T) {
	const serverCount, viewerCount = 780, 200
	members := listRegionServers(serverCount)
	roster, viewerIDs, recordCounts := cluster.NewRoster(members), make(map[uint64]bool), make(map[cluster.NodeID]int)
	for _, self := range members {
		var issuer arbiter
		peers := make(map[cluster.NodeID]bool)
		for range viewerCount {
			viewerID := issuer.newViewerID(roster, &self)
			viewerIDs[viewerID|1] = true
			for _, member := range selectArbiters(roster, viewerID) {
				peers[member.ID] = true
				recordCounts[member.ID]++
			}
		}
		if len(peers) != arbiterCount {
			t.Fatalf("the viewers of %s have %d arbiters, expected %d", self.ID, len(peers), arbiterCount)
		}
	}
	if actual, expected := len(recordCounts), serverCount/arbiterGroupSize+1; actual != expected {
		t.Errorf("a server with viewers from all others has %d arbiters, expected %d", actual, expected)
	}
	busiestCount, expectedCount := slices.Max(slices.Collect(maps.Values(recordCounts))), arbiterCount*arbiterGroupSize*viewerCount
	if len(viewerIDs) != serverCount*viewerCount || busiestCount != expectedCount {
		t.Errorf("%d distinct IDs and at most %d records on a server, expected %d and %d", len(viewerIDs), busiestCount, serverCount*viewerCount, expectedCount)
	}
}

func TestViewerHasTwoLiveArbitersWhileTwoServersRun(t *testing.T) {
	for _, serverCount := range []int{2, 3, arbiterGroupSize, arbiterGroupSize + 1, 2*arbiterGroupSize + 1} {
		members := listRegionServers(serverCount)
		viewerID := new(arbiter).newViewerID(cluster.NewRoster(members), &members[serverCount-1])
		for liveCount := serverCount; liveCount >= arbiterCount; liveCount-- {
			arbiters := selectArbiters(cluster.NewRoster(members), viewerID)
			if len(arbiters) != arbiterCount || arbiters[0].ID == arbiters[1].ID || !arbiters[0].Live || !arbiters[1].Live {
				t.Fatalf("arbiters among %d of %d servers = %v, expected two live ones", liveCount, serverCount, arbiters)
			}
			members[slices.IndexFunc(members, func(member cluster.Member) bool { return member.ID == arbiters[liveCount%2].ID })].Live = false
		}
	}
}
