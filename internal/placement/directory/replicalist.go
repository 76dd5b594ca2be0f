package directory

import (
	"context"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/batching"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
	"bitlark.example/bitlark/internal/placement/directory/wire"
)

// The status of one stream needs an answer of every region, so concurrent requests share their calls.
const (
	replicaListDelay        = 50 * time.Millisecond
	maxReplicaListBatchSize = 64
	maxReplicaListCalls     = 4
	replicaListHedgeDelay   = 400 * time.Millisecond
)

type replicaListQueue = batching.Queue[string, *directorypb.ListResponse]

func (r *rpcServer) ListReplicas(ctx context.Context, request *directorypb.ListRequest) (*directorypb.ListResponse, error) {
	if err := r.checkRegionVisible(ctx); err != nil {
		return nil, err
	}
	response := r.listOwnReplicas(request.Stream)
	for _, stream := range request.Batch {
		response.Batch = append(response.Batch, r.listOwnReplicas(stream))
	}
	return response, nil
}

func (s *Service) listOwnReplicas(stream string) *directorypb.ListResponse {
	response := &directorypb.ListResponse{Replicas: make(map[string]*directorypb.ReplicaReport)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response.Plan = s.explainStream(stream)
	for server, current := range s.sessions {
		if replica, found := current.replicas[stream]; found {
			response.Replicas[string(server)] = wire.EncodeReplica(replica)
		}
	}
	return response
}

// listRegionReplicas returns nil if no directory node of region answers.
func (s *Service) listRegionReplicas(ctx context.Context, region, stream string) *directorypb.ListResponse {
	if region == s.options.Self.Region && s.checkRegionVisible(ctx) == nil {
		return s.listOwnReplicas(stream)
	}
	queue, found := s.replicaListQueues.Load(region)
	if !found {
		limits := batching.Limits{Delay: replicaListDelay, MaxBatchSize: maxReplicaListBatchSize, MaxInFlightCount: maxReplicaListCalls}
		queue, _ = s.replicaListQueues.LoadOrStore(region, batching.NewQueue(limits, func(ctx context.Context, streams []string) ([]*directorypb.ListResponse, error) {
			return s.fetchReplicaLists(ctx, region, streams)
		}))
	}
	response, err := queue.(*replicaListQueue).SubmitRequest(ctx, batching.Request[string]{Input: stream, Size: 1})
	if err != nil {
		s.options.Logger.Debug("replica list unavailable", "region", region, "error", err)
	}
	return response
}

// fetchReplicaLists returns one response for each of streams.
func (s *Service) fetchReplicaLists(ctx context.Context, region string, streams []string) (responses []*directorypb.ListResponse, err error) {
	directories := slices.DeleteFunc(cluster.RankMembers(string(s.options.Self.ID), s.options.Metadata.GetRoster().ListMembers(cluster.RoleDirectory, region)),
		func(member cluster.Member) bool { return member.ID == s.options.Self.ID })
	for len(responses) < len(streams) {
		request := &directorypb.ListRequest{Stream: streams[len(responses)], Batch: streams[len(responses)+1:]}
		response, _, err := wire.CallHedged(ctx, s.pool, directories, replicaListHedgeDelay,
			func(ctx context.Context, client directorypb.DirectoryClient) (*directorypb.ListResponse, error) {
				return client.ListReplicas(ctx, request)
			})
		if err != nil {
			return nil, err
		}
		responses = append(append(responses, response), response.Batch...)
	}
	return responses, nil
}
