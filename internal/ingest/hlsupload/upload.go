// Package hlsupload accepts the output of ffmpeg's `-f hls -method PUT` and turns it into a broadcast.
//
// ffmpeg ignores responses, so no decision can be left to the client. The number in a file name is
// the upload index, and a file needs no playlist, so any server can continue a broadcast.
package hlsupload

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"bitlark.example/bitlark/internal/api"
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
	// saveTimeout bounds the reordering and the retries of one file. It is below the time for which
	// a directory node waits for a server.
	saveTimeout = 15 * time.Second
	// encoderIdleTimeout exceeds the time after which a silent broadcast ends.
	encoderIdleTimeout = 2 * time.Minute
	maxPlaylistBytes   = 4 << 20
)

// Ingest saves segments and reads the window. *ingest.Service implements it.
type Ingest interface {
	UploadSegment(ctx context.Context, upload ingest.Upload) (ingest.Result, error)
	EndBroadcast(ctx context.Context, stream, key, broadcastID string) error
	ListWindow(ctx context.Context, stream string) ([]segment.Info, error)
	ReadSegment(ctx context.Context, stream string, number uint64) (*segment.Segment, error)
}

// Metadata is the part of *metadata.Client that the Service uses.
type Metadata interface {
	VerifyKey(ctx context.Context, stream, key string) error
	GetStream(ctx context.Context, stream string) (metadata.StreamRecord, error)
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
}

// Service serves api.RouteHLSIngest on one server.
type Service struct {
	options      Options
	rejections   *prometheus.CounterVec
	restartCount prometheus.Counter
	lostCount    prometheus.Counter

	mu       sync.Mutex // Guards encoders, and the usedAt of each.
	encoders map[string]*encoder
}

// New returns a Service. It frees the state of silent streams while Run is active.
func New(options Options) *Service {
	factory := promauto.With(options.Metrics)
	return &Service{
		options:  options,
		encoders: make(map[string]*encoder),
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

// RegisterRoutes adds api.RouteHLSIngest to mux.
func (s *Service) RegisterRoutes(mux *http.ServeMux) {
	mux.HandleFunc(api.RouteHLSIngest, s.handleFile)
}

// Run returns after ctx ends.
func (s *Service) Run(ctx context.Context) error {
	for timing.SleepFor(ctx, encoderIdleTimeout/2) {
		s.mu.Lock()
		maps.DeleteFunc(s.encoders, func(_ string, e *encoder) bool { return time.Since(e.usedAt) > encoderIdleTimeout })
		s.mu.Unlock()
	}
	return nil
}

func (s *Service) useEncoder(stream string) *encoder {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.encoders[stream] == nil {
		s.encoders[stream] = &encoder{service: s, stream: stream, sequencer: newSequencer(), listings: newListings(), losses: &lossDetector{service: s, stream: stream}}
	}
	s.encoders[stream].usedAt = time.Now()
	return s.encoders[stream]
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
	stream, err := s.authorizeRequest(request)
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
	name := request.PathValue("file")
	switch path.Ext(name) {
	case ".m3u8":
		err = s.servePlaylist(writer, request, s.useEncoder(stream))
	case ".ts", ".m4s", ".mp4":
		err = s.serveMedia(writer, request, s.useEncoder(stream))
	default:
		err = api.NewInvalidRequest("file name is %.80q, expected the extension .m3u8, .ts, .m4s or .mp4", name)
	}
	if err != nil {
		// The encoder does not read the response, so only the operator can see the cause.
		s.options.Logger.Warn("HLS ingest rejected a file", "stream", stream, "error", err)
	}
	return err
}

func (s *Service) authorizeRequest(request *http.Request) (string, error) {
	stream, err := api.GetStreamName(request)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(request.Context(), keyCheckTimeout)
	defer cancel()
	err = s.options.Metadata.VerifyKey(ctx, stream, request.PathValue("key"))
	if errors.Is(err, metadata.ErrInvalidKey) {
		return "", api.NewInvalidKeyProblem(stream)
	}
	return stream, err
}

func (s *Service) servePlaylist(writer http.ResponseWriter, request *http.Request, source *encoder) error {
	buffered := s.options.UploadBudget.BeginUpload(source.stream, request.PathValue("key"))
	defer buffered.Close()
	body, err := buffered.ReadBody(writer, request, maxPlaylistBytes)
	if err != nil {
		return err
	}
	files, hasEnded, err := parsePlaylist(string(body))
	if err != nil {
		return err
	}
	if len(files) > 0 {
		source.listings.addPlaylist(files)
		ctx, cancel := context.WithTimeout(request.Context(), saveTimeout)
		defer cancel()
		lastIndex, _ := parseFileIndex(files[len(files)-1].uri)
		source.losses.recordPlaylist(ctx, lastIndex)
		if hasEnded {
			if err := source.endBroadcast(ctx, request.PathValue("key"), lastIndex); err != nil {
				return err
			}
		}
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *Service) serveMedia(writer http.ResponseWriter, request *http.Request, source *encoder) error {
	name := request.PathValue("file")
	upload := ingest.Upload{Stream: source.stream, Key: request.PathValue("key"), ContentType: media.ContentTypeMPEGTS}
	var err error
	if upload.BitrateBps, err = ingest.ParseBitrate(request.Header); err != nil {
		return err
	}
	var hasIndex bool
	upload.Index, hasIndex = parseFileIndex(name)
	source.losses.recordFileRequest()
	// The ticket makes later files wait while this body arrives.
	queued, err := source.sequencer.addTicket(upload.Index, hasIndex)
	if err != nil {
		return err
	}
	defer source.sequencer.removeTicket(queued)
	buffered := s.options.UploadBudget.BeginUpload(source.stream, request.PathValue("key"))
	defer buffered.Close()
	if upload.Body, err = buffered.ReadBody(writer, request, s.options.MaxSegmentBytes); err != nil {
		return err
	}

	initialization, fragments, isMP4 := media.SplitMP4(upload.Body)
	switch {
	case len(initialization) > media.MaxInitializationBytes:
		return api.NewInvalidRequest("the initialization section has %d bytes, expected at most %d", len(initialization), media.MaxInitializationBytes)
	case isMP4 && len(fragments) == 0:
		source.sequencer.setInitialization(initialization)
		writer.WriteHeader(http.StatusNoContent)
		return nil
	case len(upload.Body) == 0:
		return api.NewInvalidRequest("file %.80q is empty", name)
	case !isMP4 && path.Ext(name) != ".ts":
		return api.NewInvalidRequest("file %.80q is not fragmented MP4", name)
	case !hasIndex:
		return api.NewInvalidRequest("file name is %.80q, expected one that ends in a sequence number, such as index7.ts", name)
	case isMP4:
		upload.ContentType = media.ContentTypeMP4
	}

	ctx, cancel := context.WithTimeout(request.Context(), saveTimeout)
	defer cancel()
	result, err := source.saveSegment(ctx, queued, upload, isMP4 && len(initialization) == 0)
	if err != nil {
		return err
	}
	result.WriteAcknowledgement(writer)
	return nil
}

// parseFileIndex returns the digits that precede the extension of the last element of uri.
func parseFileIndex(uri string) (index uint64, hasIndex bool) {
	stem := strings.TrimSuffix(uri, path.Ext(uri))
	index, err := strconv.ParseUint(stem[len(strings.TrimRight(stem, "0123456789")):], 10, 63)
	if err != nil {
		return 0, false
	}
	return index, true
}
