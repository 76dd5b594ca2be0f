package hlsupload

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/ingest/health"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/requestbody"
)

const (
	// saveTimeout bounds the time until a file's response, and its reordering and retries unless deadline.go extends them. It is
	// below the time after which a directory node also sends the file to another server.
	saveTimeout = 15 * time.Second
	// encoderIdleTimeout exceeds the duration of every request.
	encoderIdleTimeout = 5 * time.Minute
	maxPlaylistBytes   = 4 << 20
	maxFileNameBytes   = 255
)

// Ingest saves segments and reads the window. *streamlog.Service implements it.
type Ingest interface {
	UploadSegment(ctx context.Context, upload ingest.Upload) (ingest.Result, error)
	ConfirmKey(ctx context.Context, stream, key string) bool
	EndRun(ctx context.Context, stream, key string, run ownership.RunFile, lastIndex uint64) error
	ListRenditionUploads(ctx context.Context, stream, selector string) ([]metadata.EntryHeader, error)
	ReadRenditionSegment(ctx context.Context, stream, selector string, number uint64) (*segment.Segment, error)
}

// Metadata is the part of *metadata.Client that the Service uses.
type Metadata interface {
	VerifyKey(ctx context.Context, stream, key string) error
	GetEncoder(ctx context.Context, stream string) (metadata.EncoderRecord, error)
	SwapEncoder(ctx context.Context, stream string, record metadata.EncoderRecord) (metadata.EncoderRecord, error)
}

// Options configures a Service.
type Options struct {
	Ingest          Ingest
	Metadata        Metadata
	MaxSegmentBytes int
	// MaxBitrateBps limits the measured bitrate of a rendition.
	MaxBitrateBps int64
	UploadBudget  *requestbody.Budget
	Uploads       *health.Tracker
	Logger        *slog.Logger
	Metrics       prometheus.Registerer
	// Latest, unless nil, is shared by the Services of one process. Run sets it, and the requests of an earlier Service continue with it.
	Latest *atomic.Pointer[Service]
}

// Service serves api.RouteHLSIngest on one server.
type Service struct {
	options    Options
	rejections *prometheus.CounterVec
	lostCount  prometheus.Counter
	*processState
}

// encoderKey keeps the requests with a revoked key apart from those of its successor.
type encoderKey struct{ stream, key string }

// New returns a Service. It frees the state of silent streams while Run is active.
func New(options Options) *Service {
	factory := promauto.With(options.Metrics)
	return &Service{
		options:      options,
		processState: inheritProcessState(options.Latest),
		rejections: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "bitlark_hls_ingest_rejections_total", Help: "Files of HLS ingest that were not accepted, by status.",
		}, []string{"status"}),
		lostCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "bitlark_hls_ingest_lost_files_total", Help: "Segment files that an encoder has numbered and that no server has saved.",
		}),
	}
}

// RegisterRoutes adds api.RouteHLSIngest, api.RouteHLSUnnamedIngest and api.RouteHLSAnnouncement to mux.
func (s *Service) RegisterRoutes(mux *access.Mux) {
	mux.HandleFunc(api.RouteHLSIngest, access.ClassPublisher, s.handleFile)
	mux.HandleFunc(api.RouteHLSUnnamedIngest, access.ClassPublisher, s.handleFile)
	mux.HandleFunc(api.RouteHLSAnnouncement, access.ClassPublisher, s.handleAnnouncement)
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
	if err := s.serveAnnouncement(writer, request); err != nil {
		writer.Header().Set("Connection", "close") // net/http would otherwise wait for the end of the body.
		api.WriteError(writer, err)
		return
	}
	writer.WriteHeader(http.StatusNoContent)
}

func (s *Service) serveAnnouncement(writer http.ResponseWriter, request *http.Request) error {
	stream, err := api.GetStreamName(request)
	if err == nil {
		err = s.verifyKey(request.Context(), stream, request.PathValue("key"))
	}
	if err != nil {
		return err
	}
	source, err := s.openRun(stream, request)
	if err != nil {
		return err
	}
	response := &detachableResponse{ResponseWriter: writer}
	defer response.releaseBody()
	return s.useMediaBody(response, request, source, 0, func([]byte, *ticket) error { return nil })
}

// openRun returns the run in the URL of request, whose key is valid.
func (s *Service) openRun(stream string, request *http.Request) (*run, error) {
	name, err := strconv.ParseUint(request.PathValue("run"), 10, 64)
	if err != nil || name == 0 {
		return nil, api.NewInvalidRequest("the URL has no run name, a positive integer that rises with each start of ffmpeg; use /ingest/%s/KEY/$(date +%%s%%N)/index.m3u8", stream)
	}
	return s.useEncoder(stream, request.PathValue("key")).openRun(name), nil
}

func (s *Service) handleFile(writer http.ResponseWriter, request *http.Request) {
	// A pattern cannot match the announcement of a file in a directory.
	if name, isAnnouncement := strings.CutSuffix(request.PathValue("file"), "/arriving"); isAnnouncement && request.Method == http.MethodPost {
		request.SetPathValue("file", name)
		s.handleAnnouncement(writer, request)
		return
	}
	// ffmpeg closes its socket right after the body, which cancels the request's context.
	request = request.Clone(context.WithoutCancel(request.Context()))
	s.serveDetachably(writer, request, func(response *detachableResponse) {
		if err := s.serveFile(response, request); err != nil {
			s.getLatestService().recordRejection(request, err)
			api.WriteError(response, err)
		}
	})
}

func (s *Service) recordRejection(request *http.Request, err error) {
	status := http.StatusServiceUnavailable
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
		status = problem.Status
	}
	s.rejections.WithLabelValues(strconv.Itoa(status)).Inc()
	s.options.Uploads.RecordRejection(request, err)
}

func (s *Service) serveFile(writer *detachableResponse, request *http.Request) error {
	check := newKeyCheck(request)
	defer s.keyWaiters.dequeueCheck(check)
	defer writer.releaseBody()
	stream, err := s.authorizeFile(writer, request, check)
	if err != nil && !errors.Is(err, errEarlierRequestsQueued) { // A verified file that cannot wait any longer continues.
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
	name := request.PathValue("file")
	source, err := s.openRun(stream, request)
	if err == nil && check.isQueued {
		source.recordRecovery()
	}
	switch extension := path.Ext(name); {
	case err != nil:
	case len(name) > maxFileNameBytes:
		err = api.NewInvalidRequest("file name is %.60q, expected at most %d bytes", name, maxFileNameBytes)
	case extension == ".m3u8":
		err = s.servePlaylist(writer, request, source)
	case extension == ".ts", extension == ".m4s", extension == ".mp4":
		source.losses.recordFileRequest()
		err = s.useMediaBody(writer, request, source, s.options.MaxSegmentBytes, func(body []byte, own *ticket) error {
			return source.serveMedia(writer, request, body, own)
		})
	case extension == ".vtt":
		err = api.NewInvalidRequest("file %.60q: %s", name, subtitleCause)
	case extension == ".key":
		err = api.NewInvalidRequest("file %.60q: %s", name, encryptionCause)
	default:
		err = api.NewInvalidRequest("file name is %.60q, expected the extension .m3u8, .ts, .m4s or .mp4", name)
	}
	if err != nil {
		// The encoder does not read the response, so only the operator can see the cause.
		s.options.Logger.Warn("HLS ingest rejected a file", "stream", stream, "error", err)
	}
	return err
}

// readBody checks the key again after the body, because it may have been replaced meanwhile.
func (s *Service) readBody(writer *detachableResponse, request *http.Request, source *run, maxBytes int) (body []byte, err error) {
	if body = writer.body; writer.upload == nil {
		writer.upload = s.options.UploadBudget.BeginUpload(source.stream, source.key)
		body, err = writer.upload.ReadBody(writer, request, maxBytes)
	} else if len(body) > maxBytes {
		err = api.NewTooLargeProblem(maxBytes)
	}
	if err == nil {
		check := newKeyCheck(request)
		check.runName = 0 // The request has passed the queue.
		err = s.waitForKey(writer, request, check, false)
	}
	return body, err
}

func (s *Service) servePlaylist(writer *detachableResponse, request *http.Request, source *run) error {
	body, err := s.readBody(writer, request, source, maxPlaylistBytes)
	if err != nil {
		return err
	}
	parsed, err := parsePlaylist(decodeFileName(request.PathValue("file")), string(body))
	if err != nil {
		return err
	}
	if err = source.applyPlaylist(request.Context(), parsed, writer); err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

// useMediaBody holds a ticket while the body of request arrives, and while it calls use.
func (s *Service) useMediaBody(writer *detachableResponse, request *http.Request, source *run, maxBytes int, use func([]byte, *ticket) error) error {
	own := &ticket{runName: source.name, isArriving: true, response: writer}
	name := parseFileName(decodeFileName(request.PathValue("file")))
	if name.pattern != "" {
		own.rank = name.index + 1
	}
	source.readState(func() {
		if rendition, index, found := source.matchFileName(name.name); found {
			own.rendition, own.rank = rendition.Name, index+1
		}
	})
	if err := source.addTicket(own); err != nil {
		return err
	}
	defer source.removeTicket(own)
	body, err := s.readBody(writer, request, source, maxBytes)
	if err != nil {
		return err
	}
	source.updateState(func() { own.isArriving = false })
	own.receivedAt = time.Now()
	return use(body, own)
}

// serveMedia stores an initialization section, or saves a segment file.
func (r *run) serveMedia(writer *detachableResponse, request *http.Request, body []byte, own *ticket) error {
	name := decodeFileName(request.PathValue("file"))
	bitrateBps, err := ingest.ParseBitrate(request.Header)
	if err != nil {
		return err
	}
	initSection, fragments, isMP4 := media.SplitMP4(body)
	if len(initSection) > media.MaxInitializationBytes {
		return api.NewInvalidRequest("the initialization section has %d bytes, expected at most %d", len(initSection), media.MaxInitializationBytes)
	}
	if isMP4 && len(fragments) == 0 {
		if err = r.acceptInitSection(request.Context(), name, initSection, own); err == nil {
			writer.WriteHeader(http.StatusNoContent)
		}
		return err
	}
	requestID, _ := strconv.ParseUint(request.Header.Get(api.HeaderRequestID), 10, 64) // Absent in a client's request.
	complete, err := newFile(name, ingest.Upload{
		Stream: r.stream, Key: r.key, BitrateBps: bitrateBps, Body: body,
		RequestID: cmp.Or(requestID, rand.Uint64()|1), FollowsOwner: requestID != 0,
	})
	if err != nil {
		return err
	}
	r.updateState(func() { r.firstFiles.addFile(complete) })
	if r.mustAnswerEarly(request, complete) {
		r.answerEarly(writer, complete)
	}
	result, err := r.saveFile(request.Context(), complete, own, writer)
	if err == nil {
		result.WriteAcknowledgement(writer)
	}
	return err
}
