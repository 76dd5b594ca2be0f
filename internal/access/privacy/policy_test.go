package privacy

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/signature"
	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/credentials"
)

const testSecret, testClusterSecret = "0123456789abcdef", "cluster secret"

func declareMember(id cluster.NodeID, startedAt int64, patterns ...string) cluster.Member {
	var secrets credentials.Secrets
	if len(patterns) > 0 {
		secrets = credentials.Secrets{[]byte("newer-secret"), []byte(testSecret)}
	}
	return cluster.Member{ID: id, Role: cluster.RoleServer, Privacy: DeclareSettings(time.Unix(startedAt, 0), patterns, secrets, credentials.Secrets{[]byte(testClusterSecret)})}
}

// testNode has no private-streams setting.
type testNode struct {
	*cluster.Roster
	policy *Policy
	guard  http.Handler

	fenceID        string
	summaryHistory []string
	declared       cluster.PrivacySettings
}

func (n *testNode) GetFenceID() string { return n.fenceID }

func (n *testNode) SetPrivacy(declared cluster.PrivacySettings, summary string) {
	n.declared = declared
	n.summaryHistory = append(n.summaryHistory, summary)
}

func newTestNode(t *testing.T, dataDirectory string, members ...cluster.Member) *testNode {
	node := newTestNodeAs(t, declareMember("self", time.Now().Unix()), dataDirectory, members...)
	node.policy.isRegistered = true
	return node
}

func newTestNodeAs(t *testing.T, self cluster.Member, dataDirectory string, members ...cluster.Member) *testNode {
	node := &testNode{Roster: cluster.NewRoster(members)}
	signer, err := token.NewSigner([][]byte{[]byte(testClusterSecret)})
	if err != nil {
		t.Fatal(err)
	}
	node.policy, err = NewPolicy(Options{
		Self: self, Metadata: node, DataDirectory: dataDirectory, Logger: slog.New(slog.DiscardHandler),
		ClusterSecrets: credentials.Secrets{[]byte("next cluster secret"), []byte(testClusterSecret)},
	})
	if err != nil {
		t.Fatal(err)
	}
	mux, serveNothing := access.NewMux(access.Options{Viewers: &access.Guard{Policies: node.policy, Signer: signer}}), func(http.ResponseWriter, *http.Request) {}
	for _, route := range []string{api.RouteLive, api.RouteSegment, api.RouteHLSEntry, api.RouteHLSRewind, api.RouteHLSSession} {
		mux.HandleFunc(route, access.ClassViewer, serveNothing)
	}
	mux.HandleFunc("/ingest/", access.ClassPublisher, serveNothing)
	node.guard = mux
	return node
}

func TestGuard(t *testing.T) {
	guard := newTestNode(t, "", declareMember("a", 1, "paid-*")).guard
	later := time.Now().Add(time.Hour)
	signatures := strings.NewReplacer(
		"VALID", signature.CreateSignature([]byte(testSecret), "paid-1", later),
		"EXPIRED", signature.CreateSignature([]byte(testSecret), "paid-1", time.Now()),
		"FOREIGN", signature.CreateSignature([]byte("unknown secret"), "paid-1", later))
	for route, expected := range map[string]int{
		"GET /v1/streams/free/live":                         http.StatusOK,
		"PUT /ingest/paid-1/key/index0.ts":                  http.StatusOK,
		"GET /v1/streams/PAID-1/live?signature=VALID":       http.StatusOK,
		"GET /hls/paid-1/s/token~VALID/1/east/7.ts":         http.StatusOK,
		"GET /v1/streams/paid-1/live":                       http.StatusForbidden,
		"GET /v1/streams/%50aid-1/live":                     http.StatusForbidden,
		"HEAD /v1/streams/paid-1/segments/7":                http.StatusForbidden,
		"GET /v1/streams/paid-2/live?signature=VALID":       http.StatusForbidden,
		"GET /hls/paid-1/index.m3u8?signature=EXPIRED":      http.StatusForbidden,
		"GET /hls/paid-1/rewind.m3u8?signature=FOREIGN":     http.StatusForbidden,
		"GET /hls/paid-1/s/token/1/east/steering.json":      http.StatusForbidden,
		"GET /hls/paid-1/s/token~EXPIRED/1/east/media.m3u8": http.StatusForbidden,
	} {
		method, target, _ := strings.Cut(route, " ")
		recorder := httptest.NewRecorder()
		guard.ServeHTTP(recorder, httptest.NewRequest(method, signatures.Replace(target), nil))
		if recorder.Code != expected || (expected != http.StatusOK && recorder.Header().Get("Access-Control-Allow-Origin") != "*") {
			t.Errorf("%s = %d %v, expected %d with CORS headers", route, recorder.Code, recorder.Header(), expected)
		}
	}
}

func TestOnlyTheDeclaringNodesEndPrivacy(t *testing.T) {
	stopped, cancel := context.WithCancel(t.Context())
	cancel()
	for _, restartsEachStep := range []bool{false, true} {
		dataDirectory := t.TempDir()
		node := newTestNode(t, dataDirectory)
		for _, step := range []struct {
			name     string
			members  []cluster.Member
			expected int
		}{
			{"no declaration", []cluster.Member{declareMember("a", 1)}, http.StatusOK},
			{"two declarations", []cluster.Member{declareMember("a", 2, "paid-*"), declareMember("b", 2, "paid-*")}, http.StatusForbidden},
			{"old etcd", []cluster.Member{declareMember("a", 1)}, http.StatusForbidden},
			{"empty etcd", nil, http.StatusForbidden},
			{"one node is removed", []cluster.Member{declareMember("a", 2, "paid-*")}, http.StatusForbidden},
			{"the other drops the setting", []cluster.Member{declareMember("a", 3)}, http.StatusOK},
		} {
			if restartsEachStep {
				node = newTestNode(t, dataDirectory)
			}
			node.Roster = cluster.NewRoster(step.members)
			recorder := httptest.NewRecorder()
			node.guard.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/v1/streams/paid-1/live", nil))
			if err := node.policy.Run(stopped); err != nil || recorder.Code != step.expected {
				t.Errorf("%s (restarts: %t): unsigned join = %d %v, expected %d", step.name, restartsEachStep, recorder.Code, err, step.expected)
			}
		}
	}
}
