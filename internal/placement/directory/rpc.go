package directory

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
	"bitlark.example/bitlark/internal/placement/directory/wire"
)

var errWatchUnconfirmed = errors.New("the watch of the stream records may be outdated")

const (
	// locateBarrierTimeout lets LocateStream answer for an ended stream, without etcd, before its
	// caller gives up.
	locateBarrierTimeout = 800 * time.Millisecond
	// routeBarrierTimeout is how long one stream that the watch lacks may delay a batch of routes.
	routeBarrierTimeout = 150 * time.Millisecond
)

// rpcServer answers servers and other directory nodes.
type rpcServer struct {
	directorypb.UnimplementedDirectoryServer
	*Service
}

func (r *rpcServer) LocateStream(ctx context.Context, request *directorypb.LocateRequest) (*directorypb.LocateResponse, error) {
	if err := waitForClose(ctx, r.reported); err != nil {
		return nil, err
	}
	location := r.findLocation(request.Stream)
	var err error
	if !request.SkipConfirmation && (location == nil || !location.Live) { // The watch may have missed a new broadcast.
		timeout := barrierTimeout // An unknown stream has no answer without etcd.
		if location != nil {
			timeout = locateBarrierTimeout
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		location, err = r.confirmLocation(ctx, request.Stream)
	}
	if location == nil {
		return &directorypb.LocateResponse{}, err
	}
	sources := r.options.Policy.ChooseSources(time.Now(), r.random, location.Stream, cluster.NodeID(request.Server))
	return &directorypb.LocateResponse{
		Location: wire.EncodeLocation(*location), Sources: wire.ConvertIDs[string](sources), EndConfirmed: !request.SkipConfirmation && err == nil && location.IsOffline(),
	}, nil
}

func (r *rpcServer) RouteViewer(ctx context.Context, request *directorypb.RouteRequest) (*directorypb.RouteResponse, error) {
	if err := waitForClose(ctx, r.reported); err != nil {
		return nil, err
	}
	mayBeOffline := func(request *directorypb.RouteRequest) bool {
		location := r.findLocation(request.Stream)
		return request.EntryServer == "" && (location == nil || !location.Live && placement.ViewerKind(request.Kind) == placement.ViewerNew)
	}
	barrierErr := errWatchUnconfirmed
	if mayBeOffline(request) || slices.ContainsFunc(request.Batch, mayBeOffline) {
		ctx, cancel := context.WithTimeout(ctx, routeBarrierTimeout)
		defer cancel()
		barrierErr = r.options.Metadata.WaitForStreamWatch(ctx) // After an error, the server confirms each such stream by LocateStream.
	}
	now := time.Now()
	response := r.answerRouteRequest(now, request, barrierErr == nil)
	response.Batch = make([]*directorypb.RouteResponse, len(request.Batch))
	for index, batched := range request.Batch {
		response.Batch[index] = r.answerRouteRequest(now, batched, barrierErr == nil)
	}
	return response, nil
}

// answerRouteRequest states that a stream is offline only if isConfirmed is true.
func (r *rpcServer) answerRouteRequest(now time.Time, request *directorypb.RouteRequest, isConfirmed bool) *directorypb.RouteResponse {
	location := r.findLocation(request.Stream)
	if request.EntryServer != "" && (location == nil || !location.Live) {
		// The server finds out by LocateStream whether the stream is offline, which delays no other viewer of the batch.
		return &directorypb.RouteResponse{Target: request.EntryServer}
	}
	route := placement.RouteRequest{
		Stream:         request.Stream,
		Region:         r.normalizeRegion(request.Region),
		Kind:           placement.ViewerKind(request.Kind),
		ViewerID:       request.ViewerId,
		EntryServer:    cluster.NodeID(request.EntryServer),
		ExcludedServer: cluster.NodeID(request.ExcludedServer),
		CanMove:        request.CanMove,
		IsPlayer:       request.Player,
		IsRefused:      request.Refused,
		IsReturning:    request.Returning,
		QueriedBps:     request.QueriedBps,
	}
	if location != nil {
		route.Stream = location.Stream
	}
	decision, refusalDelay := r.routeViewer(now, route)
	if route.EntryServer != "" {
		target, _ := r.options.Metadata.GetRoster().GetMember(decision.Target)
		r.metrics.recordLookup(route, target)
	}
	response := &directorypb.RouteResponse{
		Target: string(decision.Target), RetryNanoseconds: int64(decision.RetryAfter), RefusalDelayNanoseconds: int64(refusalDelay),
	}
	if decision.Target == "" && (location == nil || location.IsOffline()) {
		response.StreamUnknown, response.StreamEnded, response.StreamUnconfirmed = isConfirmed && location == nil, isConfirmed && location != nil, !isConfirmed
	}
	for _, command := range decision.Commands {
		r.metrics.commandCounts[command.Kind].Inc()
		response.Commands = append(response.Commands, wire.EncodeCommand(command, *location))
	}
	return response
}

// checkRegionVisible fails on a node that hears no server, so that it never describes its region
// as empty while another node knows better.
func (s *Service) checkRegionVisible(ctx context.Context) error {
	if err := waitForClose(ctx, s.reported); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.countReportingServers(time.Now()) == 0 {
		return status.Errorf(codes.Unavailable, "directory node %q has no report of a server", s.options.Self.ID)
	}
	return nil
}
