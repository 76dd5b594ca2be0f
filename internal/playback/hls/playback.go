package hls

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/delivery/raid"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

// Most stock players exit at their first 503, so a refused request is retried on the server
// until its hold time ends.
const (
	entryHoldTime = 8 * time.Second
	// startHoldTime replaces it while a broadcast has no whole segment. It covers the longest usual keyframe interval,
	// and is below the 20 s after which hls.js gives up a request.
	startHoldTime = 15 * time.Second
	// playlistHoldTime fits between the expiry of a freshness proof and the 6 s promise.
	playlistHoldTime = 1200 * time.Millisecond
	segmentHoldTime  = 3 * time.Second
	// listingHoldTime is the wait for what a playlist needs to continue the previous one.
	// With one more listing and playlistHoldTime, it is below the 6 s promise.
	listingHoldTime   = 3500 * time.Millisecond
	retryInterval     = 400 * time.Millisecond
	proofPollInterval = 100 * time.Millisecond
)

// Session is the part of *delivery.Session that playback uses.
type Session interface {
	CommitSlot()
	GetReplicaKey() cluster.ReplicaKey
	SignToken() string
	GetRaidNotice() raid.Notice
	WaitUntilCurrent(ctx context.Context) (*replica.Snapshot, error)
	GetProofTime() time.Time
	GetAdmissionTime() time.Time
	PrefetchPredecessors()
	FetchSegment(ctx context.Context, number uint64) (*segment.Segment, error)
	WriteSegment(ctx context.Context, writer http.ResponseWriter, requested *segment.Segment) error
	FetchPart(ctx context.Context, number uint64, index int) (*segment.Part, error)
	WritePart(ctx context.Context, writer http.ResponseWriter, requested *segment.Part) error
	CloseWithError(err error)
}

// Window reads what the holders of a stream have saved, by replica key.
type Window interface {
	// ListWindow returns cluster.ErrStreamUnknown if there is no segment.
	ListWindow(ctx context.Context, key cluster.ReplicaKey) (segment.Listing, error)
	// ReadPart has its own timeout. It returns segment.ErrNotSaved or segment.ErrExpired only if that is certain.
	ReadPart(ctx context.Context, key cluster.ReplicaKey, number uint64, index int) (*segment.Part, error)
}

// Options configures a Service.
type Options struct {
	// ReportFetch, unless nil, gets the result of each request for a segment. It must not block.
	ReportFetch func(stream string, number uint64, result error)
	// CheckHeldRequest, unless nil, is access.Guard.CheckHeldRequest.
	CheckHeldRequest func(request *http.Request, stream string, receivedAt time.Time) error

	Self     cluster.Member
	Delivery *delivery.Service
	Window   Window
	Roster   cluster.RosterSource
	Signer   *token.Signer
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
}

// Service serves HLS on one server.
type Service struct {
	options          Options
	openSession      func(*http.Request, delivery.SessionRequest) (Session, error)
	blockReload      func(context.Context, http.ResponseWriter, token.Claims, delivery.PlaylistPosition, time.Time, delivery.ReloadHandler)
	extendSlot       func(token.Claims, time.Duration)
	describeAudience AudienceFunc
	catalog          *catalog
	requests         *prometheus.CounterVec
	redirects        redirectLog
	partReads        singleflight.Group
}

// New returns a Service. It frees the state of unwatched streams while Run is active.
func New(options Options) *Service {
	return &Service{
		options: options,
		openSession: func(request *http.Request, viewer delivery.SessionRequest) (Session, error) {
			return options.Delivery.OpenSession(request, viewer)
		},
		blockReload:      options.Delivery.BlockReload,
		extendSlot:       options.Delivery.ExtendSlot,
		describeAudience: options.Delivery.DescribeAudience,
		catalog:          newCatalog(options.Window, options.Logger),
		redirects:        redirectLog{streams: make(map[string]redirectRecord)},
		requests: promauto.With(options.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "bitlark_hls_requests_total", Help: "HLS playback requests, by resource and outcome: served, redirected, refused or rejected.",
		}, []string{"resource", "outcome"}),
	}
}

// RegisterRoutes adds the entry, session, leave and steering routes to mux.
func (s *Service) RegisterRoutes(mux *access.Mux) {
	mux.HandleFunc(api.RouteHLSEntry, access.ClassViewer, s.handleEntry)
	mux.HandleFunc(api.RouteHLSLowLatency, access.ClassViewer, s.handleEntry)
	mux.HandleFunc(api.RouteHLSRewind, access.ClassViewer, s.handleEntry)
	mux.HandleFunc(api.RouteHLSSession, access.ClassViewer, s.handleSessionFile)
	mux.HandleFunc(api.RouteHLSLeave, access.ClassSlotOwner, s.handleLeave)
	RegisterSteering(mux, s.options.Roster, s.options.Signer, s.describeAudience)
}

// Run returns after ctx ends.
func (s *Service) Run(ctx context.Context) error {
	for timing.SleepFor(ctx, indexIdleTimeout/2) {
		s.catalog.removeIdleState(time.Now())
		s.redirects.removeExpiredRecords(time.Now())
	}
	return nil
}

// runSession calls respond with an admitted session. It repeats both steps after a 503 for up to
// holdTime. respond returns an error only if it has written nothing.
func (s *Service) runSession(request *http.Request, viewer delivery.SessionRequest, holdTime time.Duration, respond func(Session) error) error {
	lastAttemptAt := time.Now().Add(holdTime - retryInterval)
	for {
		session, err := s.openSession(request, viewer)
		if err == nil {
			err = respond(session)
			session.CloseWithError(err)
		}
		if classifyOutcome(err) != outcomeRefused || isIncomplete(err) || errors.Is(err, errSegmentAwaited) || errors.Is(err, errReloadTimeout) ||
			time.Now().After(lastAttemptAt) || !timing.SleepFor(request.Context(), retryInterval) {
			return err
		}
	}
}

// Values of the outcome label.
const (
	outcomeServed     = "served"
	outcomeRedirected = "redirected"
	outcomeRefused    = "refused"
	outcomeRejected   = "rejected"
)

func classifyOutcome(err error) string {
	if err == nil {
		return outcomeServed
	}
	if _, isRedirect := errors.AsType[*delivery.Redirect](err); isRedirect {
		return outcomeRedirected
	}
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem && problem.Status != http.StatusServiceUnavailable {
		return outcomeRejected
	}
	return outcomeRefused
}

// finishRequest sends err, if any, as a redirect or a problem. buildPath returns the path of the
// same resource for the token of a redirect, and is called only for one.
func (s *Service) finishRequest(writer http.ResponseWriter, request *http.Request, resource string, err error, buildPath func(token string) string) {
	s.requests.WithLabelValues(resource, classifyOutcome(err)).Inc()
	redirect, isRedirect := errors.AsType[*delivery.Redirect](err)
	if !isRedirect {
		if err != nil {
			api.WriteError(writer, err)
		}
		return
	}
	writer.Header().Set("Location", buildRedirectURL(redirect, resource, buildPath(redirect.Token), request.URL.Query()))
	writer.Header().Set(api.HeaderRedirectReason, redirect.Reason)
	if redirect.Moved && resource == resourcePlaylist && parsePartTarget(request.URL.Query()) == 0 { // Each reload of parts has another URL.
		// Only a cacheable 301 makes hls.js, Chromium and GStreamer stay at the target. Each
		// target URL has a new token, so cached redirects cannot form a loop.
		writer.Header().Set("Cache-Control", "private, max-age=86400")
		writer.WriteHeader(http.StatusMovedPermanently)
		return
	}
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(http.StatusTemporaryRedirect)
}

func writeDocument(writer http.ResponseWriter, contentType string, document []byte) {
	header := writer.Header()
	header.Set("Content-Type", contentType)
	header.Set("Content-Length", strconv.Itoa(len(document)))
	header.Set("Cache-Control", "no-store")
	_, _ = writer.Write(document) // An error means that the player has left.
}
