package webhook

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics is shared by the Senders of one node.
type Metrics struct {
	requests     *prometheus.CounterVec
	pendingSince *prometheus.GaugeVec
}

type senderMetrics struct {
	deliveries, failures prometheus.Counter
	pendingSince         prometheus.Gauge
}

// NewMetrics registers the metrics of webhooks.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	return &Metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "bitlark_webhook_requests_total", Help: "Requests to each webhook, by outcome: delivered or failed.",
		}, []string{"webhook", "outcome"}),
		pendingSince: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "bitlark_webhook_pending_since_seconds", Help: "Unix time of the first event of the page that this node is delivering, or 0.",
		}, []string{"webhook"}),
	}
}

func (m *Metrics) selectWebhook(name string) senderMetrics {
	return senderMetrics{m.requests.WithLabelValues(name, "delivered"), m.requests.WithLabelValues(name, "failed"), m.pendingSince.WithLabelValues(name)}
}
