// Package hlsupload accepts the output of ffmpeg's `-f hls -method PUT` and turns it into a broadcast.
//
// ffmpeg ignores responses, so no decision can be left to the client. The number in a file name is
// the upload index, and a file needs no playlist. The window and a record in etcd describe each run
// of the encoder, so any server can continue a broadcast. See decision for the rule.
package hlsupload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"path"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/httpserver"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/ingest/health"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/requestbody"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

const (
	keyCheckTimeout = 5 * time.Second
	// Anyone can send a key that needs etcd, so the repeated checks stay far below the limit of such reads.
	maxKeyWaiterCount = 256
	keyRetryDelay     = time.Second
	// saveTimeout bounds the reordering and the retries of one file. It is below the time for which
	// a directory node waits for a server.
	saveTimeout = 15 * time.Second
	// encoderIdleTimeout exceeds the duration of every request.
	encoderIdleTimeout = 5 * time.Minute
	maxPlaylistBytes   = 4 << 20
)

// Ingest saves segments and reads the window. *ingest.Service implements it.
type Ingest interface {
	UploadSegment(ctx context.Context, upload ingest.Upload) (ingest.Result, error)
	EndBroadcast(ctx context.Context, stream, key, broadcastID string) error
	ListUploads(ctx context.Context, stream string) ([]metadata.SegmentRecord, error)
	ReadSegment(ctx context.Context, stream string, number uint64) (*segment.Segment, error)
}

// Metadata is the part of *metadata.Client that the Service uses.
type Metadata interface {
	VerifyKey(ctx context.Context, stream, key string) error
	GetStreamAndEncoder(ctx context.Context, stream string) (metadata.StreamRecord, metadata.EncoderRecord, error)
	GetEncoder(ctx context.Context, stream string) (metadata.EncoderRecord, error)
	SwapEncoder(ctx context.Context, stream string, record metadata.EncoderRecord) (metadata.StreamRecord, metadata.EncoderRecord, error)
}

// Options configures a Service.
type Options struct {
	Ingest          Ingest
	Metadata        Metadata
	MaxSegmentBytes int
	UploadBudget    *requestbody.Budget
	Uploads         *health.Tracker
	Logger          *slog.Logger
	Metrics         prometheus.Registerer
	// Latest, unless nil, is shared by the Services of one process. Run sets it, and sections that wait at an earlier Service move there.
	Latest *atomic.Pointer[Service]
}

// Service serves api.RouteHLSIngest on one server.
type Service struct {
	options      Options
	rejections   *prometheus.CounterVec
	restartCount prometheus.Counter
	lostCount    prometheus.Counter
	keyWaiters   *semaphore.Weighted

	mu       sync.Mutex // Guards encoders, and the usedAt of each.
	encoders map[encoderKey]*encoder
}

// encoderKey keeps the requests with a revoked key apart from those of its successor.
type encoderKey struct{ stream, key string }

// New returns a Service. It frees the state of silent streams while Run is active.
func New(options Options) *Service {
	factory := promauto.With(options.Metrics)
	return &Service{
		options:    options,
		keyWaiters: semaphore.NewWeighted(maxKeyWaiterCount),
		encoders:   make(map[encoderKey]*encoder),
		rejections: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "bitlark_hls_ingest_rejections_total", Help: "Files of HLS ingest that were not accepted, by status.",
		}, []string{"status"}),
		restartCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "bitlark_hls_ingest_restarts_total", Help: "Encoder restarts that HLS ingest has detected.",
		}),
		lostCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "bitlark_hls_ingest_lost_files_total", Help: "Segment files that an encoder has numbered and that no server has saved.",
		}),
	}
}

// RegisterRoutes adds api.RouteHLSIngest, api.RouteHLSRunIngest and api.RouteHLSAnnouncement to mux.
func (s *Service) RegisterRoutes(mux *http.ServeMux) {
	mux.HandleFunc(api.RouteHLSIngest, s.handleFile)
	mux.HandleFunc(api.RouteHLSRunIngest, s.handleFile)
	mux.HandleFunc(api.RouteHLSAnnouncement, s.handleAnnouncement)
}

// Run returns after ctx ends.
func (s *Service) Run(ctx context.Context) error {
	if s.options.Latest != nil {
		s.options.Latest.Store(s)
	}
	for timing.SleepFor(ctx, encoderIdleTimeout/2) {
		s.mu.Lock()
		maps.DeleteFunc(s.encoders, func(_ encoderKey, e *encoder) bool { return time.Since(e.usedAt) > encoderIdleTimeout })
		s.mu.Unlock()
	}
	return nil
}

func (s *Service) useEncoder(stream, key string) *encoder {
	s.mu.Lock()
	defer s.mu.Unlock()
	name := encoderKey{stream, key}
	if s.encoders[name] == nil {
		s.encoders[name] = newEncoder(s, stream, name.key)
	}
	s.encoders[name].usedAt = time.Now()
	return s.encoders[name]
}

// handleAnnouncement makes later files wait, for as long as the empty body is open, for a file that
// a directory node is still receiving.
func (s *Service) handleAnnouncement(writer http.ResponseWriter, request *http.Request) {
	stream, err := api.GetStreamName(request)
	if err == nil {
		err = s.verifyKey(request.Context(), stream, request.PathValue("key"))
	}
	if err == nil {
		source, announced := s.useEncoder(stream, request.PathValue("key")), newTicket(request, readEntryTime(request, api.HeaderRequestStart, 0, time.Now()))
		source.queue.addTicket(announced)
		defer source.queue.removeTicket(announced)
		buffered := s.options.UploadBudget.BeginUpload(stream, source.key)
		defer buffered.Close()
		_, err = buffered.ReadBody(writer, request, 0)
	}
	if err != nil {
		writer.Header().Set("Connection", "close") // net/http would otherwise wait for the end of the body.
		api.WriteError(writer, err)
		return
	}
	writer.WriteHeader(http.StatusNoContent)
}

// entry is the arrival of a request at its first node.
type entry struct {
	metadata.EncoderRequest
	// clockOffset is how far the clock of that node is behind.
	clockOffset time.Duration
}

// describeEntry returns the facts about request that are the same in each attempt of a directory node.
// It has started at this server at startedAt, and its handler at receivedAt.
func (e *encoder) describeEntry(request *http.Request, startedAt, receivedAt time.Time) (described entry, err error) {
	if name := request.PathValue("run"); name != "" {
		if described.RunName, err = strconv.ParseUint(name, 10, 64); err != nil || described.RunName == 0 {
			return described, api.NewInvalidRequest("run is %.80q, expected a positive 64-bit integer, such as the start time of the encoder", name)
		}
	}
	described.clockOffset = e.clocks.measureOffset(request, receivedAt)
	described.StartedAt = readEntryTime(request, api.HeaderRequestStart, described.clockOffset, startedAt)
	nonce, _ := strconv.ParseUint(request.Header.Get(api.HeaderRequestID), 10, 64) // Absent in a client's request.
	described.RequestID = encodeRequestID(described.StartedAt, cmp.Or(nonce, rand.Uint64()))
	return described, nil
}

func newTicket(request *http.Request, startedAt time.Time) *ticket {
	index, hasIndex := parseFileIndex(request.PathValue("file"))
	return &ticket{index: index, hasIndex: hasIndex, mayBeSection: api.MayBeInitializationSection(request), startedAt: startedAt}
}

func (s *Service) handleFile(writer http.ResponseWriter, request *http.Request) {
	// ffmpeg closes its socket right after the body, which cancels the request's context.
	request = request.WithContext(context.WithoutCancel(request.Context()))
	err := s.serveFile(writer, request)
	if err == nil {
		return
	}
	status := http.StatusServiceUnavailable
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
		status = problem.Status
	}
	s.rejections.WithLabelValues(strconv.Itoa(status)).Inc()
	s.options.Uploads.RecordRejection(request, err)
	api.WriteError(writer, err)
}

func (s *Service) serveFile(writer http.ResponseWriter, request *http.Request) error {
	startedAt, receivedAt := httpserver.GetRequestStart(request), time.Now()
	stream, err := s.authorizeRequest(writer, request, api.MayBeInitializationSection(request))
	if err != nil {
		return err
	}
	switch request.Method {
	case http.MethodDelete: // The window expires by itself.
		writer.WriteHeader(http.StatusNoContent)
		return nil
	case http.MethodPut, http.MethodPost:
	default:
		writer.Header().Set("Allow", "PUT, POST, DELETE")
		return api.NewProblem(http.StatusMethodNotAllowed, api.ProblemInvalidRequest, "method is %s, expected PUT, POST or DELETE", request.Method)
	}
	name, source := request.PathValue("file"), s.useEncoder(stream, request.PathValue("key"))
	described, err := source.describeEntry(request, startedAt, receivedAt)
	switch extension := path.Ext(name); {
	case err != nil:
	case extension == ".m3u8":
		err = s.servePlaylist(writer, request, source, described)
	case extension == ".ts", extension == ".m4s", extension == ".mp4":
		err = s.serveMedia(writer, request, source, described)
	default:
		err = api.NewInvalidRequest("file name is %.80q, expected the extension .m3u8, .ts, .m4s or .mp4", name)
	}
	if err != nil {
		// The encoder does not read the response, so only the operator can see the cause.
		s.options.Logger.Warn("HLS ingest rejected a file", "stream", stream, "error", err)
	}
	return err
}

// getHoldTimeout returns how long request may wait for the cluster. ffmpeg sends its section only once.
func getHoldTimeout(request *http.Request) time.Duration {
	if api.MayBeInitializationSection(request) {
		return api.InitializationSectionTimeout
	}
	return saveTimeout
}

// authorizeRequest waits for etcd if this server does not know the key. If buffersBody, it reads a body that can be a section before that wait.
func (s *Service) authorizeRequest(writer http.ResponseWriter, request *http.Request, buffersBody bool) (string, error) {
	stream, err := api.GetStreamName(request)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(request.Context(), getHoldTimeout(request))
	defer cancel()
	err = s.verifyKey(ctx, stream, request.PathValue("key"))
	if _, isTransient := getRetryDelay(err); !isTransient || !s.keyWaiters.TryAcquire(1) {
		return stream, err
	}
	defer s.keyWaiters.Release(1)
	if buffersBody {
		if err := bufferSectionBody(writer, request); err != nil {
			return stream, err
		}
	}
	for isTransient := true; isTransient && timing.SleepFor(ctx, keyRetryDelay); _, isTransient = getRetryDelay(err) {
		err = s.verifyKey(ctx, stream, request.PathValue("key"))
	}
	return stream, err
}

func (s *Service) verifyKey(ctx context.Context, stream, key string) error {
	ctx, cancel := context.WithTimeout(ctx, keyCheckTimeout)
	defer cancel()
	err := s.getLatestService().options.Metadata.VerifyKey(ctx, stream, key)
	if errors.Is(err, metadata.ErrInvalidKey) {
		return api.NewInvalidKeyProblem(stream)
	}
	return err
}

// readBody checks the key again after the body, because it may have been replaced meanwhile.
func (s *Service) readBody(writer http.ResponseWriter, request *http.Request, buffered *requestbody.Upload, maxBytes int) ([]byte, error) {
	body, err := buffered.ReadBody(writer, request, maxBytes)
	if err == nil {
		_, err = s.authorizeRequest(writer, request, false)
	}
	return body, err
}

func (s *Service) servePlaylist(writer http.ResponseWriter, request *http.Request, source *encoder, described entry) error {
	buffered := s.options.UploadBudget.BeginUpload(source.stream, source.key)
	defer buffered.Close()
	body, err := s.readBody(writer, request, buffered, maxPlaylistBytes)
	if err != nil {
		return err
	}
	receivedAt := time.Now()
	files, hasEnded, err := parsePlaylist(string(body))
	if err != nil {
		return err
	}
	if len(files) > 0 {
		source.listings.addPlaylist(files, hasEnded, described.StartedAt)
		ctx, cancel := context.WithTimeout(request.Context(), saveTimeout)
		defer cancel()
		lastIndex, _ := parseFileIndex(files[len(files)-1].uri)
		source.losses.recordPlaylist(ctx, lastIndex)
		if hasEnded {
			if err := source.endRun(ctx, playlistEnd{described.EncoderRequest, lastIndex, receivedAt}); err != nil {
				return err
			}
		}
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *Service) serveMedia(writer http.ResponseWriter, request *http.Request, source *encoder, described entry) error {
	name, queued := request.PathValue("file"), newTicket(request, described.StartedAt)
	bitrateBps, err := ingest.ParseBitrate(request.Header)
	if err != nil {
		return err
	}
	source.losses.recordFileRequest()
	// The ticket makes later files wait while this body arrives.
	source.queue.addTicket(queued)
	defer source.queue.removeTicket(queued)
	buffered := s.options.UploadBudget.BeginUpload(source.stream, source.key)
	defer buffered.Close()
	body, err := s.readBody(writer, request, buffered, s.options.MaxSegmentBytes)
	if err != nil {
		return err
	}

	initialization, fragments, isMP4 := media.SplitMP4(body)
	switch {
	case len(initialization) > media.MaxInitializationBytes:
		return api.NewInvalidRequest("the initialization section has %d bytes, expected at most %d", len(initialization), media.MaxInitializationBytes)
	case isMP4 && len(fragments) == 0:
		section := metadata.InitializationSection{
			EncoderRequest: described.EncoderRequest, KeyDigest: source.keyDigest, Body: bytes.Clone(initialization),
			CompletedAt: readEntryTime(request, api.HeaderRequestEnd, described.clockOffset, getBodyEnd(request)),
		}
		source.queue.addSection(section)
		ctx, cancel := context.WithTimeout(request.Context(), api.InitializationSectionTimeout)
		defer cancel()
		source.queue.removeTicket(queued)
		if err := source.storeSection(ctx, section); err != nil {
			return err
		}
		writer.WriteHeader(http.StatusNoContent)
		return nil
	case len(body) == 0:
		return api.NewInvalidRequest("file %.80q is empty", name)
	case !isMP4 && path.Ext(name) != ".ts":
		return api.NewInvalidRequest("file %.80q is not fragmented MP4", name)
	case !queued.hasIndex:
		return api.NewInvalidRequest("file name is %.80q, expected one that ends in a sequence number, such as index7.ts", name)
	}

	complete := newFile(described.EncoderRequest, queued.index, body)
	complete.bitrateBps = bitrateBps
	if err := source.queue.attachFile(queued, complete); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), saveTimeout)
	defer cancel()
	result, err := source.saveFile(ctx, complete)
	if err != nil {
		return err
	}
	result.WriteAcknowledgement(writer)
	return nil
}
