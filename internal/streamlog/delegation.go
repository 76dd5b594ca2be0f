package streamlog

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/streamlog/logpb"
)

// A server without CPU time or link capacity for a start forwards it to a delegate: a server that admits it, and becomes the owner.
// So no client or directory node has to know which servers refuse starts (journal/bug-first-files-split-between-servers.md).

const (
	// One request asks maxDelegateCount servers in turn, each for delegateTimeout.
	maxDelegateCount = 3
	delegateTimeout  = 500 * time.Millisecond
	// All requests together make at most maxDelegateCallsPerSecond of those calls, so that refusals stay cheap if all servers are full.
	maxDelegateCallsPerSecond = 50
)

// delegationMode says which starts a server may delegate.
type delegationMode uint8

const (
	delegateNever delegationMode = iota
	// delegateWithinLink is for a publisher that may stay at this server, whose link must then carry the forwarded uploads.
	delegateWithinLink
	delegateAlways
)

func selectDelegationMode(upload ingest.Upload) delegationMode {
	switch {
	case !upload.FollowsOwner:
		return delegateWithinLink
	case upload.RequiresLocalStart:
		return delegateNever
	}
	return delegateAlways
}

// AdmitStart applies the limits of this server to a start that another server would forward.
func (h localHolder) AdmitStart(ctx context.Context, request *logpb.StartRequest, _ ...grpc.CallOption) (*logpb.StartResponse, error) {
	refusal := h.service.overload.checkStart(request.Stream)
	if refusal == nil {
		var endStart func()
		endStart, refusal = h.service.checkLink(ctx, request.Stream, request.BitrateBps)
		time.AfterFunc(delegateTimeout, endStart) // The start counts while its request is on the way.
	}
	return &logpb.StartResponse{IsAdmitted: refusal == nil}, nil
}

func (h holderServer) AdmitStart(ctx context.Context, request *logpb.StartRequest) (*logpb.StartResponse, error) {
	return localHolder{h.service}.AdmitStart(ctx, request)
}

// findDelegate returns another server that admits the start of stream, or "".
func (s *Service) findDelegate(ctx context.Context, stream string, bitrateBps int64) string {
	for _, candidate := range s.listDelegateCandidates() {
		if !s.delegateCalls.Allow() {
			break
		}
		callContext, cancel := context.WithTimeout(ctx, delegateTimeout)
		response, _ := callHolder(callContext, s.holders, string(candidate.ID), holder.AdmitStart,
			&logpb.StartRequest{Stream: stream, BitrateBps: bitrateBps})
		if cancel(); response.GetIsAdmitted() {
			return string(candidate.ID)
		}
	}
	return ""
}

// listDelegateCandidates returns random servers of the nearest regions, so that the retries of a start reach all of them.
func (s *Service) listDelegateCandidates() (candidates []cluster.Member) {
	roster, self := s.options.Metadata.GetRoster(), s.options.Self
	for _, region := range append([]string{self.Region}, roster.ListNearestRegions(self.Region)...) {
		members := slices.DeleteFunc(slices.Clone(roster.ListMembers(cluster.RoleServer, region)), func(member cluster.Member) bool {
			return member.ID == self.ID || !member.Live || member.Draining
		})
		rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		if candidates = append(candidates, members...); len(candidates) >= maxDelegateCount {
			return candidates[:maxDelegateCount]
		}
	}
	return candidates
}
