package directory

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
	"bitlark.example/bitlark/internal/placement/directory/wire"
)

const listReplicasTimeout = 1500 * time.Millisecond

func (s *Service) rotateKey(request *http.Request) (api.KeyResult, error) {
	stream, err := api.GetStreamName(request)
	if err != nil {
		return api.KeyResult{}, err
	}
	key, err := s.options.Metadata.RotateKey(request.Context(), stream) // admin.Revoker sets the timeouts.
	return api.KeyResult{Key: key}, err
}

// getStreamStatus asks every region for its replicas of stream. Without etcd it uses the newest
// record that this node has seen.
func (s *Service) getStreamStatus(request *http.Request) (api.StreamStatus, error) {
	stream, err := api.GetStreamName(request)
	if err != nil {
		return api.StreamStatus{}, err
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(request.Context(), listReplicasTimeout)
	defer cancel()
	roster, known := s.options.Metadata.GetRoster(), s.GetLocation(stream)
	known.Stream = stream
	regions, keys := roster.ListRegions(), listReplicaKeys(known)
	responses := make([]*directorypb.ListResponse, len(regions)*len(keys))
	for index := range responses {
		calls.Go(func() { responses[index] = s.listRegionReplicas(ctx, regions[index/len(keys)], keys[index%len(keys)]) })
	}
	location, err := s.confirmLocation(request.Context(), stream)
	if location == nil || err != nil && !location.Live {
		return api.StreamStatus{}, cmp.Or(err, error(api.NewOfflineProblem(stream)))
	}
	calls.Wait()

	status := api.StreamStatus{Epoch: location.Epoch, Owner: string(location.Owner), Backup: string(location.Backup), Live: location.Live, Replicas: []api.ReplicaStatus{}}
	status.Unconfirmed = err != nil
	for index, response := range responses {
		region, rendition := regions[index/len(keys)], known.Renditions.GetRendition(index%len(keys)).Name
		if response == nil && !slices.Contains(status.UnreachableRegions, region) {
			status.UnreachableRegions = append(status.UnreachableRegions, region)
		} else if response.GetPlan() != nil {
			status.Regions = append(status.Regions, describePlan(roster, region, rendition, response))
		}
		for id, message := range response.GetReplicas() {
			server, replica := cluster.NodeID(id), wire.DecodeReplica(message)
			if replica.ViewerCount > 0 || server != location.Owner && server != location.Backup {
				status.Replicas = append(status.Replicas, api.ReplicaStatus{
					Rendition: rendition, Server: id, Region: region, ViewerCount: replica.ViewerCount,
					Source: string(replica.Source), Depth: replica.Depth, Current: replica.Current, Draining: replica.Draining,
					SourceRegion: roster.GetRegion(replica.Source), Late: replica.IsLate,
					Reason: string(replica.Reason), StartedAt: time.UnixMilli(replica.StartedAtMillis).UTC(),
				})
			}
		}
	}
	slices.SortStableFunc(status.Replicas, func(a, b api.ReplicaStatus) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Server, b.Server))
	})
	return status, nil
}
