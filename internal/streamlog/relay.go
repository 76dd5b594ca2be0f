package streamlog

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/streamlog/logpb"
)

// A server that is partitioned from both holders of a stream sends its uploads through a third server. A late upload
// proves no partition: a second copy would only overload a full link. So the evidence is that a small call through the
// relay returns, while those to both holders do not.

const (
	// relayLifetime is the time after which the direct path is tried again.
	relayLifetime = time.Minute
	// maxRelayCandidates limits the regions in each of which one server is probed.
	maxRelayCandidates = 4
)

// relayTable has the relay of each owner that this server cannot reach. It is safe for concurrent use.
type relayTable struct {
	mu      sync.Mutex // Guards byOwner.
	byOwner map[string]relay
}

type relay struct {
	id        string
	expiresAt time.Time
}

// getRelay returns "" if owner has none.
func (t *relayTable) getRelay(owner string) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.byOwner, func(_ string, known relay) bool { return time.Now().After(known.expiresAt) })
	return t.byOwner[owner].id
}

// setRelay removes the relay of owner if id is "".
func (t *relayTable) setRelay(owner, id string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byOwner == nil {
		t.byOwner = make(map[string]relay)
	}
	t.byOwner[owner] = relay{id, time.Now().Add(relayLifetime)}
}

// findRelay reports whether it has stored a new relay for the owner of route, whose backup has just left a call unanswered.
func (s *Service) findRelay(ctx context.Context, stream string, route *logpb.Route) bool {
	roster := s.options.Metadata.GetRoster()
	regions := append([]string{s.options.Self.Region}, roster.ListNearestRegions(s.options.Self.Region)...)
	relays := make([]string, min(len(regions), maxRelayCandidates))
	var probes sync.WaitGroup
	for index := range relays {
		candidate := selectServer(roster.ListMembers(cluster.RoleServer, regions[index]), stream,
			s.options.Self.ID, cluster.NodeID(route.Owner), cluster.NodeID(route.Backup))
		probes.Go(func() {
			if candidate.ID != "" && s.describeStream(ctx, string(candidate.ID),
				&logpb.DescribeRequest{Stream: stream, RelayTarget: route.Owner}) != nil {
				relays[index] = string(candidate.ID)
			}
		})
	}
	var isHolderReachable atomic.Bool
	for _, id := range []string{route.Owner, route.Backup} {
		probes.Go(func() {
			if s.describeStream(ctx, id, &logpb.DescribeRequest{Stream: stream}) != nil {
				isHolderReachable.Store(true)
			}
		})
	}
	probes.Wait()
	index := slices.IndexFunc(relays, func(id string) bool { return id != "" })
	if isHolderReachable.Load() || index < 0 || ctx.Err() != nil || relays[index] == s.relays.getRelay(route.Owner) {
		return false
	}
	s.relays.setRelay(route.Owner, relays[index])
	return true
}

// callOwner sends request to owner, by way of its relay if it has one. A failed call removes that relay.
func (s *Service) callOwner(ctx context.Context, owner string, request *logpb.SubmitRequest) (*logpb.SubmitResponse, error) {
	relayID := s.relays.getRelay(owner)
	if relayID == "" {
		return callHolder(ctx, s.holders, owner, holder.SubmitUpload, request)
	}
	relayed := proto.CloneOf(request)
	relayed.RelayTarget = owner
	response, err := callHolder(ctx, s.holders, relayID, holder.SubmitUpload, relayed)
	if err != nil && s.relays.getRelay(owner) == relayID {
		s.relays.setRelay(owner, "")
	}
	return response, err
}
