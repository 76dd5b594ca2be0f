package directory_test

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/placement/admissionhold"
)

// setFreeRate changes the free capacity of every server, and waits until all directory nodes know it.
func (f *fixture) setFreeRate(freeBps int64) {
	for _, server := range f.servers {
		server.updateState(func() { server.freeBps = freeBps })
	}
	time.Sleep(time.Second)
}

func (f *fixture) checkWaitingViewers(region string, expected bool) {
	f.t.Helper()
	for id, server := range f.servers {
		if actual := server.HasWaitingViewers(region); actual != expected {
			f.t.Errorf("HasWaitingViewers(%q) on %s = %v, expected %v", region, id, actual, expected)
		}
	}
}

func TestRefusalOfDisplacedViewerStopsNewViewersOfItsRegionOnEveryNode(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setFreeRate(0)
		displacedURL := chessURL + "?token=" + f.signer.SignToken(token.Claims{
			ViewerID: 1, Stream: "chess", Server: "lost-server", ExpiresAt: time.Now().Add(token.Lifetime),
		})
		for _, expected := range []time.Duration{admissionhold.PropagationTime, 0} {
			startedAt := time.Now()
			f.lookUp(displacedURL, http.StatusServiceUnavailable)
			if actual := time.Since(startedAt); actual != expected {
				t.Errorf("refusal took %v, expected %v", actual, expected)
			}
		}
		f.checkWaitingViewers("east", true)
		f.checkWaitingViewers("west", false)

		f.setFreeRate(capacityBps)
		for id := range f.directories {
			f.lookUp("http://"+string(id)+"/v1/streams/chess/live?region=east", http.StatusServiceUnavailable)
		}
		f.lookUp("http://west-directory-0/v1/streams/chess/live", http.StatusTemporaryRedirect)
		f.lookUp(displacedURL, http.StatusTemporaryRedirect)
		time.Sleep(placement.DisplacedPriorityDuration)
		f.checkWaitingViewers("east", false)
		f.lookUp(chessURL, http.StatusTemporaryRedirect)

		f.setFreeRate(0)
		f.lookUp(displacedURL+"&region=west&hops=3", http.StatusServiceUnavailable) // It is routed as a viewer of east.
		f.checkWaitingViewers("west", true)
	})
}

func TestStartingDirectoryNodeLearnsHoldsBeforeItsFirstLookup(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const restartedID = "west-directory-1"
		f.directories[restartedID].stop()
		f.setFreeRate(0)
		f.refuseAtHopLimit("west")
		for _, server := range f.servers {
			server.updateState(func() { server.freeBps = capacityBps })
		}
		member, _ := f.metadata.GetMember(restartedID)
		f.startDirectory(member, f.fabric.StartNetwork(t, restartedID))
		f.lookUp("http://"+restartedID+"/v1/streams/chess/live", http.StatusServiceUnavailable)
		time.Sleep(time.Second)
		f.lookUp("http://"+restartedID+"/v1/streams/chess/live", http.StatusServiceUnavailable)
	})
}

// refuseAtHopLimit reports that east-server-0 refuses a displaced viewer of region.
func (f *fixture) refuseAtHopLimit(region string) {
	const server cluster.NodeID = "east-server-0"
	request := placement.RouteRequest{
		Stream: "chess", Region: region, Kind: placement.ViewerDisplaced, ViewerID: 1, ExcludedServer: server, IsRefused: true,
	}
	if _, _, err := f.servers[server].RouteViewer(f.t.Context(), request); err != nil {
		f.t.Fatal(err)
	}
}

func TestRefusalAtHopLimitHoldsRegionOnlyIfMostServersAreFull(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		refusing := f.servers["east-server-0"]
		refusing.updateState(func() { refusing.freeBps = 0 })
		time.Sleep(time.Second)
		f.refuseAtHopLimit("east")
		time.Sleep(time.Second)
		f.checkWaitingViewers("east", false)

		f.setFreeRate(0)
		f.refuseAtHopLimit("no-such-region")
		f.checkWaitingViewers("east", true)
		f.checkWaitingViewers("no-such-region", false)
	})
}

func TestReturningCapacityIsNotOfferedToNewViewersOfOtherRegions(t *testing.T) {
	for _, viewerRegion := range []string{"east", "west"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.setFreeRate(0)
			returning := f.servers["east-server-0"]
			displacedURL := chessURL + "?region=" + viewerRegion + "&token=" + f.signer.SignToken(token.Claims{
				ViewerID: 1, Stream: "chess", Server: returning.id, ExpiresAt: time.Now().Add(token.Lifetime),
			})
			f.lookUp(displacedURL, http.StatusTemporaryRedirect) // To its own server, which may still have the slot.
			returning.updateState(func() { returning.freeBps = capacityBps })
			time.Sleep(time.Second)
			f.lookUp(chessURL, http.StatusServiceUnavailable)
			f.lookUp("http://west-directory-0/v1/streams/chess/live", http.StatusServiceUnavailable)
			checkMatch(t, f.lookUp(displacedURL, http.StatusTemporaryRedirect), "http://east-server-0/.*")
		})
	}
}
