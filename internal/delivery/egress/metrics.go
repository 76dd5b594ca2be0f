package egress

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	chargedBytes prometheus.Counter
	classes      [classCount]classMetrics
}

type classMetrics struct {
	bytes        prometheus.Counter
	overdueCount prometheus.Counter
	waitSeconds  prometheus.Observer
}

func newMetrics(registerer prometheus.Registerer, countWaiters func(Class) int) *metrics {
	factory := promauto.With(registerer)
	labels := []string{"class"}
	bytes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "bitlark_egress_bytes_total",
		Help: "Payload bytes whose transfer has started, by class: copy, first, live, catch_up, window or repair.",
	}, labels)
	overdueCount := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "bitlark_egress_overdue_total",
		Help: "Transfers that found no link time before their deadline. For the class live, the link is overcommitted.",
	}, labels)
	waitSeconds := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "bitlark_egress_wait_seconds", Help: "Time that a transfer waited for link time.",
		Buckets: []float64{0.001, 0.01, 0.05, 0.25, 0.5, 1, 2, 4},
	}, labels)
	result := &metrics{chargedBytes: bytes.WithLabelValues("copy")}
	for class := range classCount {
		name := class.String()
		result.classes[class] = classMetrics{
			bytes:        bytes.WithLabelValues(name),
			overdueCount: overdueCount.WithLabelValues(name),
			waitSeconds:  waitSeconds.WithLabelValues(name),
		}
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "bitlark_egress_waiting_transfers", Help: "Transfers that wait for link time.",
			ConstLabels: prometheus.Labels{"class": name},
		}, func() float64 { return float64(countWaiters(class)) })
	}
	return result
}
