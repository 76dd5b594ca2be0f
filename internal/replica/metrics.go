package replica

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	replicas        prometheus.Gauge
	copyBps         prometheus.Gauge
	sentBytes       prometheus.Counter
	receivedBytes   prometheus.Counter
	sentBatches     prometheus.Counter
	queueOverflows  prometheus.Counter
	locates         prometheus.Counter
	windowReads     prometheus.Counter
	sourceFailures  *prometheus.CounterVec
	proofAgeSeconds prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) metrics {
	const prefix = "bitlark_replica_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	return metrics{
		replicas: factory.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "streams", Help: "Streams in memory, as origin or replica."}),
		copyBps: factory.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "copy_bits_per_second", Help: "Sum of the declared bitrates of all subscribers."}),
		sentBytes:      newCounter("sent_bytes_total", "Segment payload sent to other servers."),
		receivedBytes:  newCounter("received_bytes_total", "Segment payload received from other servers."),
		sentBatches:    newCounter("sent_batches_total", "Control messages sent to other servers."),
		queueOverflows: newCounter("queue_overflows_total", "Disconnections because a send queue was full."),
		locates:        newCounter("locates_total", "Requests for the location of a stream."),
		windowReads:    newCounter("window_reads_total", "Segments requested from the window."),
		sourceFailures: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "source_failures_total", Help: "Sources that were replaced, by reason."}, []string{"reason"}),
		proofAgeSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "proof_age_seconds", Help: "Age of a freshness proof when a replica applies it.",
			Buckets: []float64{0.1, 0.25, 0.5, 1, 1.5, 3, 4.5}}),
	}
}
