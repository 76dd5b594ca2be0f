package node

import (
	"context"
	"net/http"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/recovery"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

const (
	hlsIngestPrefix = "/ingest/"
	// fileHoldTime is below the usual timeout of a proxy.
	fileHoldTime = 45 * time.Second
)

// startGate answers the requests that reach a node before its services are ready.
type startGate struct {
	next     http.Handler
	selfID   cluster.NodeID
	signer   *token.Signer
	cpuQueue *cpu.Queue
	// ready is closed once next can answer. etcd is empty from the closing of uninitialized to that of joined.
	ready                 chan struct{}
	uninitialized, joined <-chan struct{}
}

func (m *member) newStartGate(next http.Handler) *startGate {
	gate := &startGate{next: next, selfID: m.self.ID, signer: m.signer, cpuQueue: m.cpuQueue, ready: make(chan struct{})}
	gate.uninitialized, gate.joined = m.metadata.GetInitializationChannels()
	return gate
}

// waitForAnswer returns false if ctx ends before the node is ready, or can name the command that an empty etcd lacks.
func (g *startGate) waitForAnswer(ctx context.Context) bool {
	select {
	case <-g.ready:
	case <-g.uninitialized:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (g *startGate) isEtcdEmpty() bool {
	return notify.IsClosed(g.uninitialized) && !notify.IsClosed(g.joined)
}

// ServeHTTP holds a resume, whose viewer would otherwise ask every second, and a file of ffmpeg, which nobody repeats.
// Any other request but a leave gets 503 at once.
func (g *startGate) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !notify.IsClosed(g.ready) && strings.HasPrefix(request.URL.Path, hlsIngestPrefix) && !g.isEtcdEmpty() {
		// ffmpeg closes its socket right after the body, which can cancel the request's context.
		_ = timing.WaitForChange(context.Background(), g.ready, fileHoldTime)
	}
	if notify.IsClosed(g.ready) {
		g.next.ServeHTTP(writer, request)
		return
	}
	claims, tokenErr := g.signer.VerifyToken(request.URL.Query().Get(api.QueryToken), time.Now())
	if isLeave(request) {
		g.serveLeave(writer, request, claims.Server)
		return
	}
	refusal := recovery.ErrUninitialized
	if !g.isEtcdEmpty() {
		refusal = api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable, "the node is starting").WithRetryAfter(timeouts.ResumeAllowance)
	}
	if tokenErr == nil {
		if g.cpuQueue.RecordResume(); api.AcceptsProcessing(request) {
			_ = timing.WaitForChange(request.Context(), g.ready, timeouts.HoldTime) // After a disconnect, the refusal is discarded.
			if notify.IsClosed(g.ready) {
				writer.WriteHeader(http.StatusProcessing) // The hold of next starts again.
				g.next.ServeHTTP(writer, request)
				return
			}
		}
	}
	api.SetPlaybackHeaders(writer.Header())
	g.signer.RenewOnRefusal(writer.Header(), request.URL, refusal)
	api.WriteError(writer, refusal)
}

// isLeave reports whether request is for api.RouteLeave or api.RouteHLSLeave, the only deletions below the prefixes of playback.
func isLeave(request *http.Request) bool {
	return request.Method == http.MethodDelete && access.IsPlaybackRoute(request.URL.Path)
}

// serveLeave always confirms the leave. A slot on this server has ended with the former process. One on slotServer expires
// unless the node becomes ready in time to notify that server, as after the loss of that message.
func (g *startGate) serveLeave(writer http.ResponseWriter, request *http.Request, slotServer cluster.NodeID) {
	if slotServer != g.selfID {
		_ = timing.WaitForChange(request.Context(), g.ready, timeouts.HoldTime) // After a disconnect, the response is discarded.
	}
	if notify.IsClosed(g.ready) {
		g.next.ServeHTTP(writer, request)
		return
	}
	api.SetPlaybackHeaders(writer.Header())
	writer.WriteHeader(http.StatusNoContent)
}
