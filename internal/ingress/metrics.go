package ingress

import (
	"errors"
	"io"
	"net"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	resultDisconnected  = "disconnected"
	resultOverloaded    = "overloaded"
	resultUnavailable   = "unavailable"
	resultRateLimit     = "rate-limit"
	resultInvalidInput  = "invalid-input"
	resultInternalError = "internal-error"
)

type metrics struct {
	broadcasts          *prometheus.GaugeVec
	connections, losses *prometheus.CounterVec
	savedBytes          prometheus.Counter
	saveSeconds         prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		broadcasts: factory.NewGaugeVec(prometheus.GaugeOpts{Name: "bitlark_ingress_broadcasts", Help: "Encoders that are publishing."}, []string{"protocol"}),
		connections: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "bitlark_ingress_connections_total",
			Help: "Closed connections: stopped, disconnected, timeout, shutdown, unauthorized, busy, rate-limit, invalid-input, overloaded, unavailable or internal-error.",
		}, []string{"protocol", "result"}),
		losses: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "bitlark_ingress_losses_total", Help: "Interruptions of a broadcast by lost or malformed input, or by a segment that the cluster has cut short. Each is marked as a discontinuity.",
		}, []string{"protocol"}),
		savedBytes: factory.NewCounter(prometheus.CounterOpts{Name: "bitlark_ingress_saved_bytes_total", Help: "Bytes of the segments that the cluster has saved."}),
		saveSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "bitlark_ingress_save_seconds", Help: "Time from the last frame of a part to its acknowledgement.",
		}),
	}
}

// RegisterProtocol creates the series on which alerts depend, because a rate misses the first event of a new series.
func (s *Service) RegisterProtocol(protocol string) {
	s.metrics.broadcasts.WithLabelValues(protocol)
	s.metrics.losses.WithLabelValues(protocol)
	for _, result := range []string{resultOverloaded, resultUnavailable, resultInternalError} {
		s.metrics.connections.WithLabelValues(protocol, result)
	}
}

// classifyResult returns the result label of a connection that has ended with err.
func classifyResult(err error) string {
	switch _, isNetworkError := errors.AsType[net.Error](err); {
	case err == nil:
		return "stopped"
	case errors.Is(err, errInternal):
		return resultInternalError
	case errors.Is(err, ErrUnauthorized):
		return "unauthorized"
	case errors.Is(err, ErrStreamBusy):
		return "busy"
	case errors.Is(err, ErrOverloaded):
		return resultOverloaded
	case errors.Is(err, ErrUnavailable):
		return resultUnavailable
	case errors.Is(err, errRateLimit):
		return resultRateLimit
	case errors.Is(err, errTimeout):
		return "timeout"
	case errors.Is(err, errShutdown):
		return "shutdown"
	case isNetworkError, errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return resultDisconnected
	}
	return resultInvalidInput
}
