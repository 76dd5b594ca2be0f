package streamlog

import (
	"context"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

const (
	// routesPerGeneration is half of the limit of the route cache.
	routesPerGeneration = 4096
	locateTimeout       = 700 * time.Millisecond
)

// routeCache remembers the holders of recently used streams. A route is only a hint: a server that
// is no longer a holder answers with a newer one.
type routeCache struct {
	mu                sync.Mutex // Guards the fields below.
	current, previous map[string]*logpb.Route
}

func newRouteCache() *routeCache {
	return &routeCache{current: make(map[string]*logpb.Route)}
}

// mergeRoute returns the newer of route, which may be nil, and the cached route of stream.
func (c *routeCache) mergeRoute(stream string, route *logpb.Route) *logpb.Route {
	c.mu.Lock()
	defer c.mu.Unlock()
	cached := c.current[stream]
	if cached == nil {
		cached = c.previous[stream]
	}
	if route.GetEpoch() == 0 || route.Epoch < cached.GetEpoch() ||
		(route.Epoch == cached.GetEpoch() && len(route.FormerHolders) < len(cached.FormerHolders)) {
		route = cached
	}
	if route == nil {
		return nil
	}
	if len(c.current) >= routesPerGeneration {
		c.previous, c.current = c.current, make(map[string]*logpb.Route)
	}
	c.current[stream] = route
	return route
}

// removeRoute forgets the route of stream unless it is later than epoch.
func (c *routeCache) removeRoute(stream string, epoch uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, generation := range []map[string]*logpb.Route{c.current, c.previous} {
		if generation[stream].GetEpoch() <= epoch {
			delete(generation, stream)
		}
	}
}

// readRecord returns the current record of stream. A route that is newer, and was known before the read, is from a history
// that a rollback of the metadata store has lost. No later route might replace it, so readRecord forgets it.
func (s *Service) readRecord(ctx context.Context, stream string) (metadata.StreamRecord, error) {
	knownEpoch := s.routes.mergeRoute(stream, nil).GetEpoch()
	record, err := s.options.Metadata.GetStream(ctx, stream)
	if err == nil && record.Epoch < knownEpoch {
		s.routes.removeRoute(stream, knownEpoch)
	}
	return record, err
}

// getKnownRoute returns the newest route that this server knows without I/O, or nil.
func (s *Service) getKnownRoute(stream string) *logpb.Route {
	return s.routes.mergeRoute(stream, logpb.EncodeRoute(s.getKnownRecord(stream)))
}

func (s *Service) getKnownRecord(stream string) (record metadata.StreamRecord) {
	s.runWithNodeLock(func(node *ownership.Node, _ time.Time) { record = node.GetRecord(stream) })
	return record
}

// locateRoute asks a directory node, and returns the newest known route or nil.
func (s *Service) locateRoute(ctx context.Context, stream string) *logpb.Route {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	location := s.options.Locator.GetLocationHint(ctx, stream)
	s.routes.mergeRoute(stream, &logpb.Route{Epoch: location.Epoch, Owner: string(location.Owner), Backup: string(location.Backup)})
	return s.getKnownRoute(stream)
}

// findRoute returns the known route of stream if it has holders, and otherwise asks a directory node.
func (s *Service) findRoute(ctx context.Context, stream string) *logpb.Route {
	if route := s.getKnownRoute(stream); route.GetOwner() != "" {
		return route
	}
	return s.locateRoute(ctx, stream)
}

// inspectStream makes this server read the record, and recover the stream if no holder runs.
func (s *Service) inspectStream(stream string) {
	s.runWithNodeLock(func(node *ownership.Node, now time.Time) { node.InspectStream(now, stream) })
}

// describeStream asks server id about a stream. It returns nil if the server does not answer.
func (s *Service) describeStream(ctx context.Context, id string, request *logpb.DescribeRequest) *logpb.DescribeResponse {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	response, err := callHolder(ctx, s.holders, id, holder.DescribeStream, request)
	if err != nil {
		return nil
	}
	expandRenditions(response.Segments)
	s.routes.mergeRoute(request.Stream, response.Route)
	for id, fault := range response.DiskFaults {
		s.runWithNodeLock(func(node *ownership.Node, _ time.Time) { node.HandleDiskReport(cluster.NodeID(id), fault) })
	}
	return response
}
