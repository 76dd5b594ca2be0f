package directory

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

const (
	maxForwardAttempts = 3
	// attemptTimeout bounds the wait for one server's response headers.
	attemptTimeout     = 20 * time.Second
	healthPollInterval = 100 * time.Millisecond
	// reportGrace is how long a server whose reports are overdue may still answer a request. Load
	// on the server, the link or this node delays reports too.
	reportGrace = 1500 * time.Millisecond
)

// listServers returns the servers to try, in an order that is stable for one stream: the owner if
// it is in this region, the region's other servers with the slow ones last, and those of other regions. Servers with
// overdue reports come last. The owner of another region is left to a server, which can take over
// if the owner has failed. If needsEtcd, the servers that hold their leases come first.
func (f *forwarder) listServers(stream string, needsEtcd bool) []cluster.NodeID {
	var servers []cluster.NodeID
	rankServers := f.rankServers
	if needsEtcd {
		rankServers = f.rankFileServers
	}
	for pass, grace := range []time.Duration{0, 0, reportGrace} {
		for server := range rankServers(stream) {
			if !slices.Contains(servers, server) && f.isHealthy(server, grace) && (pass > 0 || !needsEtcd || f.holdsLease(server)) {
				if servers = append(servers, server); len(servers) == maxForwardAttempts {
					return servers
				}
			}
		}
	}
	return servers
}

func (f *forwarder) rankServers(stream string) iter.Seq[cluster.NodeID] {
	roster, ownRegion := f.options.Metadata.GetRoster(), f.options.Self.Region
	return func(yield func(cluster.NodeID) bool) {
		if location := f.findLocation(stream); location != nil {
			if owner, _ := roster.GetMember(location.Owner); owner.Region == ownRegion && !yield(owner.ID) {
				return
			}
		}
		members, slowServers := cluster.RankMembers(stream, roster.ListMembers(cluster.RoleServer, ownRegion)), f.options.Policy.GetSlowServers()
		for _, isSlow := range []bool{false, true} {
			for _, member := range members {
				if !member.Draining && slowServers.ContainsServer(member.ID) == isSlow && !yield(member.ID) {
					return
				}
			}
		}
		for _, region := range roster.ListNearestRegions(ownRegion) {
			if members := cluster.RankMembers(stream, roster.ListMembers(cluster.RoleServer, region)); len(members) > 0 && !yield(members[0].ID) {
				return
			}
		}
	}
}

func (f *forwarder) holdsLease(server cluster.NodeID) bool {
	member, _ := f.options.Metadata.GetRoster().GetMember(server)
	return member.Live
}

// isHealthy reports whether the report of server is overdue by less than grace. For a server of
// another region it requires a lease and a recent summary of that region instead.
func (s *Service) isHealthy(server cluster.NodeID, grace time.Duration) bool {
	member, _ := s.options.Metadata.GetRoster().GetMember(server)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if member.Region != s.options.Self.Region {
		return member.Live && time.Since(s.summaryTimes[member.Region]) < placement.SummaryTimeout
	}
	current := s.sessions[server]
	return current != nil && current.isReporting(time.Now().Add(-grace))
}

// failoverTransport sends one request to servers in order until one responds. Every forwarded
// request is idempotent, so an attempt with an unknown outcome can be repeated.
type failoverTransport struct {
	*forwarder
	servers []cluster.NodeID
	body    []byte
	// needsEtcd is true for a request of HLS ingest, with which a server itself starts or ends a run.
	needsEtcd bool
	// isStart is true for a publisher's request for a stream without known holders.
	isStart bool
}

// forwardAttempt is the request to one server.
type forwardAttempt struct {
	server   cluster.NodeID
	deadline time.Time
	abort    context.CancelCauseFunc
	// Valid once the attempt is finished.
	response *http.Response
	err      error
	// refusal is nil unless response refuses a start.
	refusal *api.Problem
}

// RoundTrip adds the next server whenever no running attempt has a healthy one.
func (t *failoverTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	var running []*forwardAttempt
	finished := make(chan *forwardAttempt)
	defer func() {
		for _, attempt := range running {
			attempt.abort(context.Canceled)
		}
		for range running {
			if attempt := <-finished; attempt.err == nil {
				attempt.response.Body.Close()
			}
		}
	}()
	ticker := time.NewTicker(healthPollInterval)
	defer ticker.Stop()
	err, remaining := errors.New("no server is reachable"), t.servers
	isHealthy := func(attempt *forwardAttempt) bool {
		return t.isHealthy(attempt.server, 0) && (!t.needsEtcd || t.holdsLease(attempt.server) || !slices.ContainsFunc(remaining, t.holdsLease))
	}
	for {
		for ; len(remaining) > 0 && !slices.ContainsFunc(running, isHealthy); remaining = remaining[1:] {
			if t.isHealthy(remaining[0], reportGrace) {
				running = append(running, t.startAttempt(request, remaining[0], finished))
			}
		}
		if len(running) == 0 {
			return nil, err
		}
		select {
		case attempt := <-finished:
			running = slices.DeleteFunc(running, func(other *forwardAttempt) bool { return other == attempt })
			if attempt.refusal != nil && len(remaining) > 0 { // Another server may have CPU time for the start.
				attempt.response.Body.Close()
				err = attempt.refusal
				continue
			}
			if attempt.err == nil || request.Context().Err() != nil {
				return attempt.response, attempt.err
			}
			t.metrics.failedForwardCount.Inc()
			err = fmt.Errorf("forward to server %q: %w", attempt.server, attempt.err)
		case now := <-ticker.C:
			for _, attempt := range running {
				if !t.isHealthy(attempt.server, reportGrace) || now.After(attempt.deadline) {
					attempt.abort(errors.New("server does not respond"))
				}
			}
		}
	}
}

// startAttempt sends the attempt to finished once it has response headers or an error.
func (t *failoverTransport) startAttempt(request *http.Request, server cluster.NodeID, finished chan<- *forwardAttempt) *forwardAttempt {
	ctx, abort := context.WithCancelCause(request.Context()) // It ends with the request's context.
	attempt := &forwardAttempt{server: server, deadline: time.Now().Add(attemptTimeout), abort: abort}
	forwarded := request.Clone(ctx)
	forwarded.URL.Scheme, forwarded.URL.Host = "http", string(server)
	forwarded.ContentLength, forwarded.TransferEncoding, forwarded.Body = int64(len(t.body)), nil, nil
	if len(t.body) > 0 {
		forwarded.Body = io.NopCloser(bytes.NewReader(t.body))
	}
	go func() {
		attempt.response, attempt.err = t.transport.RoundTrip(forwarded)
		if attempt.err == nil && t.isStart {
			attempt.refusal = t.startRefusals.observeResponse(server, attempt.response)
		}
		finished <- attempt
	}()
	return attempt
}
