package streamlog

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
)

// ffmpeg cannot react to a refusal, so a server without CPU time forwards the start of a run to a delegate: a server that admits it,
// and becomes the owner. Later files may take the same path, so both links need room (journal/bug-first-files-split-between-servers.md).

const (
	// One request asks maxDelegateCount servers in turn, each for delegateTimeout.
	maxDelegateCount = 3
	delegateTimeout  = 500 * time.Millisecond
	// All requests together make at most maxDelegateCallsPerSecond of those calls, so that refusals stay cheap if all servers are full.
	maxDelegateCallsPerSecond = 50
)

// mayDelegateStart is true only for files of ffmpeg. Other publishers retry elsewhere, and an opening reserves no link at its forwarder.
func mayDelegateStart(upload ingest.Upload) bool {
	return upload.Run.RunID != metadata.RunID{} && (!upload.FollowsOwner || !upload.RequiresLocalStart)
}

// AdmitStart applies the limits of this server to a start that another server would forward.
func (h localHolder) AdmitStart(ctx context.Context, request *logpb.StartRequest, _ ...grpc.CallOption) (*logpb.StartResponse, error) {
	refusal := h.service.overload.checkStart(request.Stream)
	if refusal == nil {
		var endStart func()
		endStart, refusal = h.service.checkLink(ctx, request.Stream, request.BitrateBps, request.BitrateBps)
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
