package directory

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/directory/directorypb"
	"bitlark.example/bitlark/internal/directory/wire"
)

const (
	routeRotateKey    = "POST /v1/admin/streams/{stream}/key"
	routeStreamStatus = "GET /v1/admin/streams/{stream}"

	rotateKeyTimeout    = 5 * time.Second
	listReplicasTimeout = 1500 * time.Millisecond
	listReplicasHedge   = 400 * time.Millisecond
)

// StreamStatus is the body of a response to GET /v1/admin/streams/{stream}.
type StreamStatus struct {
	Epoch  uint64         `json:"epoch"`
	Owner  cluster.NodeID `json:"owner"`
	Backup cluster.NodeID `json:"backup"`
	Live   bool           `json:"live"`
	// Replicas includes the owner and the backup only while they have viewers.
	Replicas []ReplicaStatus `json:"replicas"`
	// UnreachableRegions are missing from Replicas.
	UnreachableRegions []string `json:"unreachable_regions,omitempty"`
}

// ReplicaStatus is one stream on one server.
type ReplicaStatus struct {
	Server      cluster.NodeID `json:"server"`
	Region      string         `json:"region"`
	ViewerCount int            `json:"viewer_count"`
	Source      cluster.NodeID `json:"source,omitempty"`
	Depth       int            `json:"depth"`
	Current     bool           `json:"current"`
	Draining    bool           `json:"draining"`
}

// RequireAdmin returns a handler that calls next only for requests with the admin token.
func (s *Service) RequireAdmin(next http.Handler) http.Handler {
	expected := sha256.Sum256([]byte(s.options.AdminToken)) // Digests also hide the token's length.
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		actual := sha256.Sum256([]byte(api.GetBearerToken(request.Header)))
		if s.options.AdminToken == "" || subtle.ConstantTimeCompare(actual[:], expected[:]) != 1 {
			api.WriteError(writer, api.NewProblem(http.StatusUnauthorized, api.ProblemUnauthorized, "the admin token is missing or invalid"))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// serveStreamCall writes the result of call for the stream that request names.
func serveStreamCall[Result any](writer http.ResponseWriter, request *http.Request, call func(context.Context, string) (Result, error)) {
	stream, err := api.GetStreamName(request)
	var result Result
	if err == nil {
		result, err = call(request.Context(), stream)
	}
	if err != nil {
		api.WriteError(writer, err)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(writer).Encode(result) // A write error means that the client has left.
}

func (s *Service) handleRotateKey(writer http.ResponseWriter, request *http.Request) {
	serveStreamCall(writer, request, func(ctx context.Context, stream string) (map[string]string, error) {
		ctx, cancel := context.WithTimeout(ctx, rotateKeyTimeout)
		defer cancel()
		key, err := s.options.Metadata.RotateKey(ctx, stream)
		return map[string]string{"key": key}, err
	})
}

func (s *Service) handleStreamStatus(writer http.ResponseWriter, request *http.Request) {
	serveStreamCall(writer, request, s.GetStreamStatus)
}

// GetStreamStatus asks every region for its replicas of stream. Without etcd it uses the newest
// record that this node has seen.
func (s *Service) GetStreamStatus(ctx context.Context, stream string) (StreamStatus, error) {
	location, err := s.confirmLocation(ctx, stream)
	if location == nil {
		return StreamStatus{}, cmp.Or(err, error(api.NewOfflineProblem(stream)))
	}
	ctx, cancel := context.WithTimeout(ctx, listReplicasTimeout)
	defer cancel()
	roster := s.options.Metadata.GetRoster()
	regions := roster.ListRegions()
	responses := make([]*directorypb.ListResponse, len(regions))
	var calls sync.WaitGroup
	for index, region := range regions {
		calls.Go(func() { responses[index] = s.listRegionReplicas(ctx, roster, region, stream) })
	}
	calls.Wait()

	status := StreamStatus{Epoch: location.Epoch, Owner: location.Owner, Backup: location.Backup, Live: location.Live, Replicas: []ReplicaStatus{}}
	for index, response := range responses {
		if response == nil {
			status.UnreachableRegions = append(status.UnreachableRegions, regions[index])
		}
		for id, message := range response.GetReplicas() {
			server, replica := cluster.NodeID(id), wire.DecodeReplica(message)
			if replica.ViewerCount > 0 || server != location.Owner && server != location.Backup {
				status.Replicas = append(status.Replicas, ReplicaStatus{
					Server: server, Region: regions[index], ViewerCount: replica.ViewerCount,
					Source: replica.Source, Depth: replica.Depth, Current: replica.Current, Draining: replica.Draining,
				})
			}
		}
	}
	slices.SortFunc(status.Replicas, func(a, b ReplicaStatus) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Server, b.Server))
	})
	return status, nil
}

// listRegionReplicas returns nil if no directory node of region answers.
func (s *Service) listRegionReplicas(ctx context.Context, roster *cluster.Roster, region, stream string) *directorypb.ListResponse {
	request := &directorypb.ListRequest{Stream: stream}
	if region == s.options.Self.Region {
		if response, err := (&rpcServer{Service: s}).ListReplicas(ctx, request); err == nil {
			return response
		}
	}
	directories := slices.DeleteFunc(wire.RankMembers(string(s.options.Self.ID), roster.ListMembers(cluster.RoleDirectory, region)),
		func(member cluster.Member) bool { return member.ID == s.options.Self.ID })
	response, _, err := wire.CallHedged(ctx, s.pool, directories, listReplicasHedge,
		func(ctx context.Context, client directorypb.DirectoryClient) (*directorypb.ListResponse, error) {
			return client.ListReplicas(ctx, request)
		})
	if err != nil {
		s.options.Logger.Debug("replica list unavailable", "region", region, "error", err)
	}
	return response
}
