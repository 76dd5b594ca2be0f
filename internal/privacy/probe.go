package privacy

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/singleflight"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timeouts"
)

const (
	// probeTimeout covers a connection, its TLS handshake and a request.
	probeTimeout        = 3 * timeouts.PathAllowance
	probedNodeCount     = 3
	maxProbeConnections = 16
	maxCachedStreams    = 200_000
)

// releasedNodeProbe serves a rolling upgrade in which no upgraded node has private-streams. The
// nodes of the first release reveal that setting only by their answer to an unsigned request.
type releasedNodeProbe struct {
	transport *http.Transport
	calls     singleflight.Group

	mu      sync.RWMutex // Guards answers.
	answers map[string]bool
}

func newReleasedNodeProbe() *releasedNodeProbe {
	return &releasedNodeProbe{answers: make(map[string]bool), transport: &http.Transport{
		MaxConnsPerHost: maxProbeConnections, MaxIdleConnsPerHost: maxProbeConnections,
		// A node does not know the authority of public certificates, and a probe has no credential.
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
	}}
}

// isPrivate reports whether one of the nearest members refuses stream. It fails if none answers.
func (p *releasedNodeProbe) isPrivate(stream, region string, members []cluster.Member) (bool, error) {
	p.mu.RLock()
	isPrivate, found := p.answers[stream]
	p.mu.RUnlock()
	if found {
		return isPrivate, nil
	}
	answer, err, _ := p.calls.Do(stream, func() (any, error) {
		nearby := slices.DeleteFunc(slices.Clone(members), func(member cluster.Member) bool { return member.Region != region })
		distant := slices.DeleteFunc(slices.Clone(members), func(member cluster.Member) bool { return member.Region == region })
		return p.askMembers(stream, slices.Concat(nearby, distant)[:min(len(members), probedNodeCount)])
	})
	return answer.(bool), err
}

func (p *releasedNodeProbe) askMembers(stream string, members []cluster.Member) (bool, error) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	refusals, failures := make([]bool, len(members)), make([]error, len(members))
	var requests sync.WaitGroup
	for index, member := range members {
		requests.Go(func() { refusals[index], failures[index] = p.isRefused(ctx, member.PublicURL, stream) })
	}
	requests.Wait()
	if !slices.Contains(failures, nil) {
		return false, fmt.Errorf("no node of the previous release tells whether stream %s is private: %w", stream, errors.Join(failures...))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.answers) == maxCachedStreams {
		clear(p.answers)
	}
	p.answers[stream] = slices.Contains(refusals, true)
	return p.answers[stream], nil
}

// isRefused sends a malformed join, which for a public stream gets 400 and causes no lookup.
func (p *releasedNodeProbe) isRefused(ctx context.Context, baseURL, stream string) (bool, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+"/v1/streams/"+stream+"/live?after=none", nil)
	if err != nil {
		return false, err
	}
	response, err := p.transport.RoundTrip(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	var problem api.Problem
	if response.StatusCode != http.StatusTemporaryRedirect && json.NewDecoder(response.Body).Decode(&problem) != nil {
		return false, fmt.Errorf("%s answers %s without a problem document", baseURL, response.Status) // A proxy's own error.
	}
	return response.StatusCode == http.StatusForbidden, nil
}
