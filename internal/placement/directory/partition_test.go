package directory_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// refuseDisplacedViewer makes east-directory-0 hold the region east while isCut applies.
func (f *fixture) refuseDisplacedViewer(isCut func(from, to cluster.NodeID) bool) {
	f.setFreeRate(0)
	f.isCut.Store(&isCut)
	f.lookUp(chessURL+"?token="+f.signer.SignToken(token.Claims{
		ViewerID: 1, Stream: "chess", Server: "lost-server", ExpiresAt: time.Now().Add(token.Lifetime),
	}), http.StatusServiceUnavailable)
	f.setFreeRate(capacityBps)
	f.lookUp(chessURL, http.StatusServiceUnavailable)
}

func TestAdmissionHoldPassesACutBetweenTwoNodes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.refuseDisplacedViewer(func(from, to cluster.NodeID) bool {
			return strings.HasPrefix(string(from), "west") && to == "east-directory-0"
		})
		f.lookUp("http://west-directory-0/v1/streams/chess/live?region=east", http.StatusServiceUnavailable)
		f.checkWaitingViewers("east", true)
		time.Sleep(placement.DisplacedPriorityDuration)
		f.checkWaitingViewers("east", false)
	})
}

// That node still redirects a join, but no server admits it.
func TestServersHaveTheHoldThatOneOfTheirDirectoryNodesLacks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.refuseDisplacedViewer(func(from, _ cluster.NodeID) bool { return from == "east-directory-1" })
		f.checkWaitingViewers("east", true)
	})
}

func TestAdmissionHoldReachesADirectoryNodeAcrossAPartition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.refuseDisplacedViewer(func(from, to cluster.NodeID) bool { return from[0] != to[0] })
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if !f.servers["west-server-0"].HasWaitingViewers("east") {
				t.Error("a server of west admits new viewers of east during its hold")
			}
		})
	})
}
