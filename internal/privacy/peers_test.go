package privacy

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/peer/peertest"
)

// startNodeWithoutEtcd returns a node whose roster has the live member "peer" with peerSummary, and an unreachable one.
func startNodeWithoutEtcd(t *testing.T, peerSummary string) (*testNode, *peertest.Fabric) {
	members := []cluster.Member{declareMember("self", 1), declareMember("peer", 1), declareMember("unreachable", 1)}
	for index, summary := range []string{"{}", peerSummary, "{}"} {
		members[index].Live, members[index].PrivacySummary = true, summary
	}
	fabric := peertest.NewFabric(members...)
	node, network := newTestNode(t, "", members...), fabric.StartNetwork(t, "self")
	node.isEtcdSilent = true
	node.policy.options.Transport = network.NewHTTPTransport(Protocol)
	node.policy.options.ListConnectedPeers = func() []cluster.NodeID { return []cluster.NodeID{"peer"} }
	return node, fabric
}

func (n *testNode) getJoinStatus() int {
	recorder := httptest.NewRecorder()
	n.guard.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/v1/streams/paid-1/live", nil))
	return recorder.Code
}

func TestPeerThatDoesNotAnswerConfirmsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, fabric := startNodeWithoutEtcd(t, "{}")
		fabric.StartNetwork(t, "peer")
		peertest.StartService(t, node.policy.FollowPeers)
		if status := node.getJoinStatus(); status != http.StatusServiceUnavailable {
			t.Fatalf("join = %d, expected 503", status)
		}
	})
}

// The member "unreachable" has restarted beside etcd, and lists paid-1. Neither of the others can learn that.
func TestNodesThatAreCutOffTogetherServeNoStreamThatHasBecomePrivate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, fabric := startNodeWithoutEtcd(t, "{}")
		server := &http.Server{Handler: http.HandlerFunc(newTestNode(t, "").policy.ServeSummary), ReadHeaderTimeout: time.Second}
		listener := fabric.StartNetwork(t, "peer").Listen(Protocol)
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		peertest.StartService(t, node.policy.FollowPeers)
		if status := newTestNode(t, "", declareMember("unreachable", 2, "paid-*")).getJoinStatus(); status != http.StatusForbidden {
			t.Fatalf("join beside etcd = %d, expected 403", status)
		}
		time.Sleep(time.Minute)
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if node.getJoinStatus() == http.StatusOK {
				t.Error("join at the cut-off node = 200, expected 403 or 503")
			}
		})
	})
}
