package ingress

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
)

// Options configures a Service.
type Options struct {
	// DirectoryURLs and Transport are those of client.PublisherOptions.
	DirectoryURLs []string
	Transport     http.RoundTripper
	// SegmentDuration, MaxSegmentBytes and PrefersMP4 are those of segmenter.Options.
	SegmentDuration   time.Duration
	MaxSegmentBytes   int
	PrefersMP4        bool
	MaxBroadcastCount int
	Logger            *slog.Logger
	Metrics           prometheus.Registerer
}

// Service publishes the connections of all listeners of one ingress.
type Service struct {
	options   Options
	admission admission
	metrics   *metrics
	// rejectionLog bounds the log lines that clients without a key can cause.
	rejectionLog   *rate.Limiter
	broadcastCount atomic.Int64
	clusterError   atomic.Pointer[error] // The result of the latest probe of the directory nodes.
	// receivers maps a stream to the *receiver of its latest session, until that session has uploaded its backlog.
	receivers sync.Map
}

// NewService returns a Service that is unhealthy until MonitorCluster reaches a directory node.
func NewService(options Options) *Service {
	s := &Service{
		options: options, admission: admission{maxBroadcastCount: options.MaxBroadcastCount},
		metrics: newMetrics(options.Metrics), rejectionLog: rate.NewLimiter(1, 20),
	}
	s.clusterError.Store(new(errors.New("ingress is starting")))
	s.registerHealthMetrics()
	return s
}

// ServeConnection publishes connection until it or ctx ends, and closes it.
func (s *Service) ServeConnection(ctx context.Context, protocol string, connection Connection) {
	connectionContext, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { cancel(errShutdown) })()
	defer context.AfterFunc(connectionContext, func() { connection.Close() })()
	current := &session{Service: s, protocol: protocol, connection: connection, cancel: cancel, warningLog: rate.NewLimiter(rate.Every(time.Minute), 5)}
	current.logger = s.options.Logger.With("protocol", protocol, "address", connection.RemoteAddr().String())
	err := RecoverPanic(func() error { return current.runSession(connectionContext) })
	result, level := classifyResult(err), slog.LevelWarn
	s.metrics.connections.WithLabelValues(protocol, result).Inc()
	if err == nil || errors.Is(err, errShutdown) {
		level = slog.LevelInfo
	}
	// A load balancer's TCP check disconnects before the handshake.
	if current.isAuthenticated || errors.Is(err, errInternal) || (result != resultDisconnected && s.rejectionLog.Allow()) {
		current.logger.Log(ctx, level, "encoder connection closed", "result", result, "error", err)
	}
}
