package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest/health"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/recovery"
)

const (
	commandTimeout = 5 * time.Second
	// holderCount is the number of servers that save each segment.
	holderCount = 2
)

// Metadata is the part of metadata.Client that a Service uses.
type Metadata interface {
	cluster.RosterSource
	RemoveMember(ctx context.Context, id cluster.NodeID) error
	RemoveFormerServers(ctx context.Context, ids ...cluster.NodeID) error
	StoreRaid(ctx context.Context, stream string, raid api.Raid, lifetime time.Duration) error
	TakeDownStream(ctx context.Context, stream string, retireRecord func(metadata.StreamRecord) metadata.StreamRecord) error
	SetStreamAccess(ctx context.Context, stream string, isPrivate bool) error
	DeleteRaid(ctx context.Context, stream string) error
	WaitForStreamWatch(ctx context.Context) error
	CheckHistoryIntact() error
	ListDiskLosses(ctx context.Context) (map[cluster.NodeID]time.Time, error)
}

// Directory is the part of directory.Service that a Service uses.
type Directory interface {
	CheckLive(ctx context.Context, stream string) error
	CountViewers(includesAll bool, names []string) map[string]int
	GetLocation(stream string) cluster.StreamLocation
	ListLiveStreams() []string
	ListLinkWarnings() []string
	GetLookupCounts() map[string]uint64
	ListTopStreams(limit int) []api.StreamAudience
}

// Options configures a Service.
type Options struct {
	Self cluster.Member
	// Transport reaches the listener of Protocol on other nodes.
	Transport http.RoundTripper
	Metadata  Metadata
	Directory Directory
	Node      Node
	Policies  access.PolicySource
	// HasConfirmedPrivacy reports whether the registration of a server has every private stream.
	HasConfirmedPrivacy func(cluster.Member) bool
	Uploads             *health.Tracker
	Logger              *slog.Logger
	// IngressURLs are the base URLs of the ingresses in the region of Self.
	IngressURLs []string
}

// Service serves the cluster routes of the admin API on a directory node.
type Service struct {
	options       Options
	regionReport  cachedValue[regionReport]
	clusterStatus cachedValue[api.ClusterStatus]
	allStreams    cachedValue[streamReport]
	// ownStreams has all streams of this region, in ownEntryCount map entries.
	ownStreams    cachedValue[streamReport]
	ownEntryCount atomic.Int64
	decoders      chan struct{}
	ranker        *ranker
	usage         usageCache
}

// New returns a Service. The caller must call RunRanking.
func New(options Options) *Service {
	return &Service{options: options, ranker: newRanker(), decoders: newDecoderSemaphore()}
}

// RegisterRoutes adds the public routes, which need the admin token, to mux.
func (s *Service) RegisterRoutes(mux *access.Mux) {
	for pattern, handler := range map[string]http.Handler{
		api.RouteClusterStatus: api.NewJSONHandler(func(request *http.Request) (api.ClusterStatus, error) {
			return s.clusterStatus.getValue(request.Context(), cacheLifetime, s.collectCluster), nil
		}),
		api.RouteServerStatus: api.NewJSONHandler(s.getServerStatus),
		api.RouteDrainServer:  api.NewJSONHandler(s.drainServer),
		api.RouteRemoveNode:   api.NewJSONHandler(s.removeNode),
		api.RouteListStreams:  api.NewJSONHandler(s.listStreams),
		api.RouteListUsage:    api.NewJSONHandler(s.listUsage),
		api.RouteStreamHealth: api.NewJSONHandler(s.getStreamHealth),
		api.RouteAnnounceRaid: newStreamHandler(commandTimeout, s.announceRaid),
		api.RouteCancelRaid:   newStreamHandler(commandTimeout, s.cancelRaid),
		api.RouteSetAccess:    newStreamHandler(revocationTimeout, s.setStreamAccess),
		api.RouteTakeDown:     newStreamHandler(revocationTimeout, s.takeDownStream),
	} {
		mux.Handle(pattern, access.ClassAdmin, handler)
	}
}

// newStreamHandler returns a handler that calls serve with the request's stream, for at most
// timeout. serve returns an error only if it has written nothing.
func newStreamHandler(timeout time.Duration, serve func(ctx context.Context, writer http.ResponseWriter, request *http.Request, stream string) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), timeout)
		defer cancel()
		stream, err := api.GetStreamName(request)
		if err == nil {
			err = serve(ctx, writer, request, stream)
		}
		if err != nil {
			api.WriteError(writer, err)
		}
	}
}

// NewInternalHandler returns the routes that other directory nodes call over Protocol.
func (s *Service) NewInternalHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+pathNode, api.NewJSONHandler(func(*http.Request) (api.DirectoryStatus, error) {
		return s.describeSelf(), nil
	}))
	mux.Handle("GET "+pathRegion, api.NewJSONHandler(func(request *http.Request) (regionReport, error) {
		return s.regionReport.getValue(request.Context(), cacheLifetime, s.collectOwnRegion), nil
	}))
	mux.Handle("GET "+pathUploads, newUploadsHandler(s.options.Uploads))
	mux.Handle("GET "+pathUsage, newMinuteHandler(func(ctx context.Context, minute time.Time) (usageReport, error) {
		return s.pollUsage(ctx, s.options.Self.Region, minute, nodeTimeout), nil
	}))
	mux.Handle("GET "+pathStreams, api.NewJSONHandler(func(request *http.Request) (streamReport, error) {
		return s.collectOwnStreams(request.Context(), parseSelection(request)), nil
	}))
	return mux
}

// findMember returns the member that the {id} of request names.
func (s *Service) findMember(request *http.Request) (cluster.Member, error) {
	member, found := s.options.Metadata.GetRoster().GetMember(cluster.NodeID(request.PathValue("id")))
	if !found {
		return member, api.NewProblem(http.StatusNotFound, api.ProblemNotFound, "the cluster has no node %.80q", request.PathValue("id"))
	}
	return member, nil
}

func (s *Service) findServer(request *http.Request) (cluster.Member, error) {
	member, err := s.findMember(request)
	if err != nil { // A node that is partitioned from etcd does not know the servers that have registered since.
		if watchErr := s.startRecordWait(request.Context())(); watchErr != nil {
			return member, fmt.Errorf("cannot tell whether the cluster has a node %.80q: %w", request.PathValue("id"), watchErr)
		}
		member, err = s.findMember(request)
	}
	if err == nil && member.Role != cluster.RoleServer {
		err = api.NewInvalidRequest("node %q is a directory node, which has nothing to hand over; stop it with SIGTERM", member.ID)
	}
	return member, err
}

func (s *Service) getServerStatus(request *http.Request) (api.ServerStatus, error) {
	server, err := s.findServer(request)
	if err != nil {
		return api.ServerStatus{}, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), commandTimeout)
	defer cancel()
	return s.pollServer(ctx, server), nil
}

// drainServer refuses a drain that could not finish, because only a restart undoes a drain. The roster may be
// outdated, so the server checks that again in etcd.
func (s *Service) drainServer(request *http.Request) (api.ServerStatus, error) {
	server, err := s.findServer(request)
	if err != nil {
		return api.ServerStatus{}, err
	}
	version := metadata.FormatMemberVersion(server)
	if err := api.GetCommand(request.Context()).CheckVersion(version); err != nil {
		return api.ServerStatus{}, err
	}
	otherCount := 0
	for _, other := range s.options.Metadata.GetRoster().ListMembers(cluster.RoleServer, cluster.AllRegions) {
		if other.Live && other.CanHoldStreams() && other.ID != server.ID {
			otherCount++
		}
	}
	if otherCount < holderCount && !server.Draining {
		return api.ServerStatus{}, newDrainRefusal(server.ID)
	}
	ctx, cancel := context.WithTimeout(request.Context(), commandTimeout)
	defer cancel()
	return callNode[api.ServerStatus](ctx, s.options.Transport, http.MethodPost, server.ID, pathDrain+"?"+queryVersion+"="+version)
}

func newDrainRefusal(id cluster.NodeID) error {
	return api.NewProblem(http.StatusConflict, api.ProblemNodeInUse,
		"draining server %q would leave too few in service: each segment is saved on %d, "+
			"and in different failure domains while the remaining servers have several; repair or remove those that are not serving", id, holderCount)
}

func (s *Service) removeNode(request *http.Request) (struct{}, error) {
	ctx, cancel := context.WithTimeout(request.Context(), commandTimeout)
	defer cancel()
	id := cluster.NodeID(request.PathValue("id"))
	_, err := s.findMember(request)
	if err == nil {
		err = s.options.Metadata.RemoveMember(ctx, id)
	} else if removalErr := s.options.Metadata.RemoveFormerServers(ctx, id); !errors.Is(removalErr, recovery.ErrNotFormerServer) {
		err = removalErr // A fence also waits for servers that the roster lacks.
	}
	if errors.Is(err, metadata.ErrMemberLive) {
		err = api.NewProblem(http.StatusConflict, api.ProblemNodeInUse, "node %q is running, or has crashed within the last 10 s; stop it first", id)
	}
	return struct{}{}, err
}
