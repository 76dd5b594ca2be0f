package node

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/transport/credentials"
)

// statusLog records interim responses too.
type statusLog struct {
	*httptest.ResponseRecorder
	statuses []int
}

func (l *statusLog) WriteHeader(status int) { l.statuses = append(l.statuses, status) }

func TestStartingNodeHoldsOnlyResumesThatAcceptAnInterimResponse(t *testing.T) {
	for name, test := range map[string]struct {
		hasToken, acceptsProcessing bool
		startTime, expectedTime     time.Duration
		expectedStatuses            []int
	}{
		"join":         {false, true, time.Second, 0, []int{503}},
		"stock resume": {true, false, time.Second, 0, []int{503}},
		"short start":  {true, true, time.Second, time.Second, []int{102, 204}},
		"long start":   {true, true, time.Minute, timeouts.HoldTime, []int{503}},
	} {
		synctest.Test(t, func(t *testing.T) {
			signer, err := token.NewClusterSigner(credentials.Secrets{[]byte("a secret of sufficient length for the test")})
			if err != nil {
				t.Fatal(err)
			}
			gate := &startGate{signer: signer, cpuQueue: cpu.NewQueue(), ready: make(chan struct{})}
			gate.next = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusNoContent) })
			defer time.AfterFunc(test.startTime, func() { close(gate.ready) }).Stop()
			request, startedAt := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/streams/chess/live", nil), time.Now()
			if test.hasToken {
				request.URL.RawQuery = api.QueryToken + "=" + signer.SignToken(token.Claims{ViewerID: 1, Stream: "chess", Server: "a", ExpiresAt: startedAt.Add(token.Lifetime)})
			}
			if request.TLS = new(tls.ConnectionState); test.acceptsProcessing {
				request.Header.Set("Prefer", api.AcceptProcessing)
			}
			actual := &statusLog{ResponseRecorder: httptest.NewRecorder()}
			if gate.ServeHTTP(actual, request); !slices.Equal(actual.statuses, test.expectedStatuses) || time.Since(startedAt) != test.expectedTime {
				t.Errorf("%s: statuses = %v after %v, expected %v after %v", name, actual.statuses, time.Since(startedAt), test.expectedStatuses, test.expectedTime)
			}
			if isRenewed := actual.Header().Get("Link") != ""; isRenewed != (test.hasToken && len(actual.statuses) == 1) {
				t.Errorf("%s: headers = %v, expected a renewed token exactly in the refusal of a resume", name, actual.Header())
			}
		})
	}
}

func TestStartingNodeConfirmsEveryLeave(t *testing.T) {
	for name, test := range map[string]struct {
		path                    string
		slotServer              cluster.NodeID
		startTime, expectedTime time.Duration
		isForwarded             bool
	}{
		"its former viewer":       {"/v1/streams/chess/live", "a", time.Minute, 0, false},
		"another, in long start":  {"/v1/streams/chess/live", "b", time.Minute, timeouts.HoldTime, false},
		"another, in short start": {"/v1/streams/chess/live", "b", time.Second, time.Second, true},
		"an HLS player":           {"/hls/chess/s/token/1/east/live.m3u8", "b", time.Minute, timeouts.HoldTime, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			signer, err := token.NewClusterSigner(credentials.Secrets{[]byte("a secret of sufficient length for the test")})
			if err != nil {
				t.Fatal(err)
			}
			gate, isForwarded := &startGate{selfID: "a", signer: signer, cpuQueue: cpu.NewQueue(), ready: make(chan struct{})}, false
			gate.next = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				isForwarded = true
				writer.WriteHeader(http.StatusNoContent)
			})
			defer time.AfterFunc(test.startTime, func() { close(gate.ready) }).Stop()
			startedAt, actual := time.Now(), httptest.NewRecorder()
			signed := signer.SignToken(token.Claims{ViewerID: 1, Stream: "chess", Server: test.slotServer, ExpiresAt: startedAt.Add(token.Lifetime)})
			gate.ServeHTTP(actual, httptest.NewRequestWithContext(t.Context(), http.MethodDelete, test.path+"?"+api.QueryToken+"="+signed, nil))
			if actual.Code != http.StatusNoContent || time.Since(startedAt) != test.expectedTime || isForwarded != test.isForwarded {
				t.Errorf("%s: status = %d after %v, isForwarded = %v; expected 204 after %v, and %v",
					name, actual.Code, time.Since(startedAt), isForwarded, test.expectedTime, test.isForwarded)
			}
		})
	}
}

func TestStartingNodeHoldsAFileOfFFmpeg(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := &startGate{ready: make(chan struct{})}
		gate.next = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusCreated) })
		time.AfterFunc(10*time.Second, func() { close(gate.ready) })
		actual := httptest.NewRecorder()
		if gate.ServeHTTP(actual, httptest.NewRequest(http.MethodPut, "/ingest/chess/key/1/index0.ts", nil)); actual.Code != http.StatusCreated {
			t.Errorf("status = %d, expected 201 once the node is ready", actual.Code)
		}
	})
}
