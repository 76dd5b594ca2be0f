package privacy

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access/signature"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/credentials"
)

// checkJoin replaces the roster with members, and checks the status of a join of paid-1 with query.
func (n *testNode) checkJoin(t *testing.T, query string, expected int, members ...cluster.Member) {
	t.Helper()
	n.Roster = cluster.NewRoster(members)
	recorder := httptest.NewRecorder()
	n.guard.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/v1/streams/paid-1/live?"+query, nil))
	if recorder.Code != expected {
		t.Errorf("join with the query %q = %d, expected %d", query, recorder.Code, expected)
	}
}

// getMember returns the node's current member record, under id.
func (n *testNode) getMember(id cluster.NodeID) cluster.Member {
	member := declareMember(id, 1)
	if len(n.summaryHistory) > 0 {
		member.PrivacySummary = n.summaryHistory[len(n.summaryHistory)-1]
	}
	return member
}

func (n *testNode) storeDeclarations(t *testing.T) {
	stopped, cancel := context.WithCancel(t.Context())
	cancel()
	if err := n.policy.Run(stopped); err != nil {
		t.Fatal(err)
	}
}

func signJoin(secret string) string {
	return "signature=" + signature.CreateSignature([]byte(secret), "paid-1", time.Now().Add(time.Hour))
}

func TestNewNodeLearnsALostDeclarationFromTheFirstRegistrationOfAServer(t *testing.T) {
	dataDirectory := t.TempDir()
	server := newTestNode(t, dataDirectory, declareMember("a", 2, "paid-*"))
	server.storeDeclarations(t)
	restarted := newTestNode(t, dataDirectory).getMember("restarted")

	added := newTestNode(t, "")
	added.checkJoin(t, "", http.StatusForbidden, restarted)
	added.checkJoin(t, signJoin(testSecret), http.StatusOK, restarted)
	added.checkJoin(t, "", http.StatusOK, restarted, declareMember("a", 3))
	added.checkJoin(t, "", http.StatusOK, restarted)
	// The record of restarted stays outdated, as that of a stopped server does.
	newTestNode(t, "").checkJoin(t, "", http.StatusOK, restarted, added.getMember("added"))
	newTestNode(t, "").checkJoin(t, "", http.StatusOK, restarted, added.getMember("with-a-later-id"))
}

func TestOutdatedRecordDoesNotReplaceTheDeclarationOfALostMember(t *testing.T) {
	for name, fenceID := range map[string]string{"before the fence": "", "fenced": "fence"} {
		t.Run(name, func(t *testing.T) {
			dataDirectory := t.TempDir()
			node := newTestNode(t, dataDirectory, declareMember("a", 1, "paid-*"))
			if fenceID == "" {
				node.checkJoin(t, "", http.StatusForbidden, declareMember("a", 3), declareMember("b", 2, "paid-*"))
			} else {
				node.checkJoin(t, "", http.StatusForbidden, declareMember("a", 1, "paid-*"), declareMember("b", 2, "paid-*"))
			}
			node.storeDeclarations(t)
			node = newTestNode(t, dataDirectory)
			node.fenceID = fenceID
			node.checkJoin(t, "", http.StatusForbidden, declareMember("a", 1, "paid-*"))
			node.checkJoin(t, "", http.StatusForbidden, declareMember("a", 4))
		})
	}
}

func TestStoppedServerDoesNotReviveTheDeclarationOfARemovedNode(t *testing.T) {
	stopped := newTestNode(t, "", declareMember("removed", 2, "paid-*")).getMember("stopped")
	running := newTestNode(t, "", stopped, declareMember("a", 1, "paid-*"))
	running.checkJoin(t, "", http.StatusOK, stopped, declareMember("a", 3))
	newTestNode(t, "").checkJoin(t, "", http.StatusOK, stopped, declareMember("a", 3), running.getMember("running"))
}

func TestMemberThatTheRosterLackedKeepsItsDeclaration(t *testing.T) {
	first, second := declareMember("a", 2, "paid-*"), declareMember("b", 2, "paid-*")
	node := newTestNode(t, "", first, second)
	node.checkJoin(t, "", http.StatusForbidden, first)
	node.checkJoin(t, "", http.StatusForbidden, declareMember("a", 3), second)
	node.checkJoin(t, "", http.StatusForbidden, declareMember("a", 3))
}

func TestReplacedPlaybackSecretStaysInvalid(t *testing.T) {
	failed, rotated := declareMember("a", 2, "paid-*"), declareMember("b", 3)
	rotated.Privacy = DeclareSettings(time.Unix(3, 0), []string{"paid-*"}, credentials.Secrets{[]byte("new-secret")}, credentials.Secrets{[]byte(testClusterSecret)})
	for _, members := range [][]cluster.Member{{failed}, {failed, declareMember("b", 4)}} {
		node := newTestNode(t, "", failed)
		node.checkJoin(t, signJoin("new-secret"), http.StatusOK, failed, rotated)
		node.checkJoin(t, signJoin(testSecret), http.StatusForbidden, members...)
		node.checkJoin(t, signJoin("new-secret"), http.StatusOK, members...)
		newTestNode(t, "").checkJoin(t, signJoin(testSecret), http.StatusForbidden, append(members, node.getMember("server"))...)
	}
}

func TestNodeThatStartsLaterReplacesADeclarationFromAClockThatWasAhead(t *testing.T) {
	now := time.Now()
	for _, id := range []cluster.NodeID{"a", "successor"} {
		server := newTestNode(t, "", declareMember("a", now.Unix()-60, "paid-*"))
		server.checkJoin(t, signJoin(testSecret), http.StatusOK, declareMember("a", now.Unix()+7200, "paid-*"))

		rotated := declareMember(id, now.Unix())
		rotated.Privacy = DeclareSettings(now, []string{"paid-*"}, credentials.Secrets{[]byte("new-secret")}, credentials.Secrets{[]byte(testClusterSecret)})
		rotated.Privacy = newTestNodeAs(t, rotated, "", rotated, server.getMember("server")).declared
		server.checkJoin(t, signJoin(testSecret), http.StatusForbidden, rotated)
		server.checkJoin(t, signJoin("new-secret"), http.StatusOK, rotated)
	}
}

func TestRestartWithUnchangedSettingsCausesNoRegistration(t *testing.T) {
	node := newTestNode(t, "", declareMember("a", 2, "paid-*"))
	node.checkJoin(t, "", http.StatusForbidden, declareMember("a", 3, "paid-*"), declareMember("b", 4, "paid-*"))
	if len(node.summaryHistory) != 1 {
		t.Errorf("published summaries = %q, expected one", node.summaryHistory)
	}
}

func TestDamagedFileCountsAsALostDisk(t *testing.T) {
	for _, content := range []string{"null", `{"a": {"declared_at`} {
		dataDirectory := t.TempDir()
		if err := os.WriteFile(filepath.Join(dataDirectory, fileName), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		newTestNode(t, dataDirectory).checkJoin(t, "", http.StatusForbidden, declareMember("a", 2, "paid-*"))
	}
}

func TestServerThatMissedARotationLearnsItWithoutAPattern(t *testing.T) {
	rotated, clusterSecrets := declareMember("a", 3), credentials.Secrets{[]byte(testClusterSecret)}
	original := rotated
	original.Privacy = DeclareSettings(time.Unix(2, 0), nil, credentials.Secrets{[]byte(testSecret)}, clusterSecrets)
	rotated.Privacy = DeclareSettings(time.Unix(3, 0), nil, credentials.Secrets{[]byte("new-secret")}, clusterSecrets)
	dataDirectory := t.TempDir()
	newTestNode(t, dataDirectory, original).storeDeclarations(t)
	restarted := newTestNode(t, dataDirectory, newTestNode(t, "", rotated).getMember("informed"))
	if actual := restarted.policy.GetSecrets(); len(actual) != 1 || string(actual[0]) != "new-secret" {
		t.Errorf("playback secrets = %q, expected only new-secret", actual)
	}
}
