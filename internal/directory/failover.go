package directory

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timing"
)

const (
	maxForwardAttempts = 3
	// attemptTimeout bounds the wait for one server's response headers.
	attemptTimeout     = 20 * time.Second
	healthPollInterval = 100 * time.Millisecond
)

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
	for _, member := range cluster.RankMembers(stream, roster.ListMembers(cluster.RoleServer, ownRegion)) {
		if len(servers) == maxForwardAttempts {
			return servers
		}
		if !member.Draining && f.isHealthy(member.ID) {
			addServer(member.ID)
		}
	}
	for _, region := range roster.ListNearestRegions(ownRegion) {
		if members := cluster.RankMembers(stream, roster.ListMembers(cluster.RoleServer, region)); len(members) > 0 && f.isHealthy(members[0].ID) {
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
