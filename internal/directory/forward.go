package directory

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/directory/wire"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/requestbody"
	"bitlark.example/bitlark/internal/timing"
)

// HTTPProtocol is the peer protocol on which each server serves its public routes.
const HTTPProtocol = "http"

const (
	maxForwardAttempts = 3
	// maxForwardedRequests bounds the concurrent uploads, and separately the playback requests.
	maxForwardedRequests = 4096
	// bodyTimeout bounds the transfer of a response body to the client.
	bodyTimeout = 30 * time.Second
	// attemptTimeout bounds the wait for one server's response headers.
	attemptTimeout = 20 * time.Second
	// keyCheckTimeout bounds the early check of a stream key. The server decides if it times out.
	keyCheckTimeout    = 300 * time.Millisecond
	healthPollInterval = 100 * time.Millisecond
)

// forwarder passes requests that only a server can answer to a healthy server.
type forwarder struct {
	*Service
	transport *http.Transport
	bodies    *requestbody.Reader
	// Playback needs no key, so it must not be able to take the slots of uploads.
	playbackSlots, uploadSlots *semaphore.Weighted
}

func newForwarder(service *Service) *forwarder {
	return &forwarder{
		Service:       service,
		transport:     service.options.Network.NewHTTPTransport(HTTPProtocol),
		bodies:        requestbody.NewReader(service.options.Metadata, keyCheckTimeout, service.options.MaxSegmentBytes),
		playbackSlots: semaphore.NewWeighted(maxForwardedRequests),
		uploadSlots:   semaphore.NewWeighted(maxForwardedRequests),
	}
}

// handlePlayback forwards a window fetch or a leave, which any server can answer.
func (f *forwarder) handlePlayback(writer http.ResponseWriter, request *http.Request) {
	err := useSlot(f.playbackSlots, request, func(stream string) error { return f.forwardRequest(writer, request, stream, nil) })
	if err != nil {
		api.SetPlaybackHeaders(writer.Header())
		api.WriteError(writer, err)
	}
}

// handleUpload buffers the body, so that it can try another server. It outlives its client,
// because ffmpeg closes its socket right after the body.
func (f *forwarder) handleUpload(writer http.ResponseWriter, request *http.Request) {
	// ReverseProxy would watch the client's connection if the context could not be canceled.
	ctx, cancel := context.WithCancel(context.WithoutCancel(request.Context()))
	defer cancel()
	request = request.WithContext(ctx)
	key := cmp.Or(request.PathValue("key"), api.GetBearerToken(request.Header))
	err := useSlot(f.uploadSlots, request, func(stream string) error {
		return f.bodies.UseBody(writer, request, stream, key, func(body []byte) error { return f.forwardRequest(writer, request, stream, body) })
	})
	if err != nil {
		api.WriteError(writer, err)
	}
}

// useSlot calls use with the stream of request while it holds one of slots.
func useSlot(slots *semaphore.Weighted, request *http.Request, use func(stream string) error) error {
	stream, err := api.GetStreamName(request)
	if err != nil {
		return err
	}
	if !slots.TryAcquire(1) {
		return fmt.Errorf("directory node is already forwarding %d such requests", maxForwardedRequests)
	}
	defer slots.Release(1)
	return use(stream)
}

// forwardRequest returns an error only if it has written nothing.
func (f *forwarder) forwardRequest(writer http.ResponseWriter, request *http.Request, stream string, body []byte) (err error) {
	if err := waitForClose(request.Context(), f.warm); err != nil {
		return err
	}
	proxy := httputil.ReverseProxy{
		Rewrite:   func(proxied *httputil.ProxyRequest) { proxied.Out.Header.Del("Expect") },
		Transport: &failoverTransport{f, f.listServers(stream), body},
		ModifyResponse: func(*http.Response) error {
			_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(bodyTimeout)) // It fails only on a closed connection.
			return nil
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, cause error) { err = cause },
		ErrorLog:     slog.NewLogLogger(f.options.Logger.Handler(), slog.LevelDebug),
	}
	proxy.ServeHTTP(writer, request)
	return err
}

// listServers returns the servers to try, in an order that is stable for one stream:
// the owner if it is in this region, the region's other healthy servers, and those of other regions.
// The owner of another region is left to a server, which can take over if the owner has failed.
func (f *forwarder) listServers(stream string) []cluster.NodeID {
	var servers []cluster.NodeID
	addServer := func(server cluster.NodeID) {
		if len(servers) < maxForwardAttempts && !slices.Contains(servers, server) {
			servers = append(servers, server)
		}
	}
	roster, ownRegion := f.options.Metadata.GetRoster(), f.options.Self.Region
	if location := f.findLocation(stream); location != nil {
		if owner, _ := roster.GetMember(location.Owner); owner.Region == ownRegion && f.isHealthy(owner.ID) {
			addServer(owner.ID)
		}
	}
	for _, member := range wire.RankMembers(stream, roster.ListMembers(cluster.RoleServer, ownRegion)) {
		if len(servers) == maxForwardAttempts {
			return servers
		}
		if !member.Draining && f.isHealthy(member.ID) {
			addServer(member.ID)
		}
	}
	for _, region := range roster.ListNearestRegions(ownRegion) {
		if members := wire.RankMembers(stream, roster.ListMembers(cluster.RoleServer, region)); len(members) > 0 && f.isHealthy(members[0].ID) {
			addServer(members[0].ID)
		}
	}
	return servers
}

// isHealthy reports whether server has reported recently. For a server of another region it
// requires a lease and a recent summary of that region instead.
func (s *Service) isHealthy(server cluster.NodeID) bool {
	member, _ := s.options.Metadata.GetRoster().GetMember(server)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if member.Region != s.options.Self.Region {
		return member.Live && time.Since(s.summaryTimes[member.Region]) < placement.SummaryTimeout
	}
	current := s.sessions[server]
	return current != nil && current.isReporting(time.Now())
}

// failoverTransport sends one request to servers in order until one responds. Every forwarded
// request is idempotent, so an attempt with an unknown outcome can be repeated.
type failoverTransport struct {
	*forwarder
	servers []cluster.NodeID
	body    []byte
}

func (t *failoverTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	err := errors.New("no server is reachable")
	for _, server := range t.servers {
		if !t.isHealthy(server) {
			continue
		}
		var response *http.Response
		if response, err = t.sendAttempt(request, server); err == nil || request.Context().Err() != nil {
			return response, err
		}
		t.metrics.failedForwardCount.Inc()
		err = fmt.Errorf("forward to server %q: %w", server, err)
	}
	return nil, err
}

// sendAttempt gives up as soon as server is no longer healthy.
func (t *failoverTransport) sendAttempt(request *http.Request, server cluster.NodeID) (*http.Response, error) {
	ctx, abort := context.WithCancelCause(request.Context()) // It ends with the request's context.
	var monitor sync.WaitGroup
	defer monitor.Wait()
	monitorContext, stopMonitor := context.WithCancel(ctx)
	defer stopMonitor()
	deadline := time.Now().Add(attemptTimeout)
	monitor.Go(func() {
		for timing.SleepFor(monitorContext, healthPollInterval) {
			if !t.isHealthy(server) || time.Now().After(deadline) {
				abort(errors.New("server does not respond"))
			}
		}
	})
	attempt := request.Clone(ctx)
	attempt.URL.Scheme, attempt.URL.Host = "http", string(server)
	attempt.ContentLength, attempt.TransferEncoding, attempt.Body = int64(len(t.body)), nil, nil
	if len(t.body) > 0 {
		attempt.Body = io.NopCloser(bytes.NewReader(t.body))
	}
	return t.transport.RoundTrip(attempt)
}
