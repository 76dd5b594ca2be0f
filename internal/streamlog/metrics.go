package streamlog

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"bitlark.example/bitlark/internal/streamlog/ownership"
)

type metrics struct {
	uploads         *prometheus.CounterVec
	saveSeconds     prometheus.Histogram
	epochs          *prometheus.CounterVec
	metadataCalls   *prometheus.CounterVec
	repairBytes     prometheus.Counter
	droppedMessages prometheus.Counter
	refusedStarts   prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, getSummary func() ownership.Summary, getEventDelay func() time.Duration) *metrics {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, selectCount func(ownership.Summary) int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(selectCount(getSummary())) })
	}
	addGauge("bitlark_ingest_owned_streams", "Streams that this server owns.",
		func(summary ownership.Summary) int { return summary.OwnedCount })
	addGauge("bitlark_ingest_backed_up_streams", "Streams of which this server is the backup.",
		func(summary ownership.Summary) int { return summary.BackedUpCount })
	addGauge("bitlark_ingest_stream_states", "Streams of which this server keeps any state.",
		func(summary ownership.Summary) int { return summary.StateCount })
	addGauge("bitlark_ingest_observed_epochs", "Epochs of other servers whose newest assigned number this server keeps.",
		func(summary ownership.Summary) int { return summary.AssignmentCount })
	addGauge("bitlark_ingest_stored_segments", "Log entries that this server stores. An entry is a whole segment, or some of its parts.",
		func(summary ownership.Summary) int { return summary.EntryCount })
	addGauge("bitlark_ingest_unrepaired_segments", "Log entries of the window that this server lacks, or stores without a second copy.",
		func(summary ownership.Summary) int { return summary.UnrepairedCount })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bitlark_ingest_repair_age_seconds", Help: "Longest time for which one stream has had unrepaired segments on this server."},
		func() float64 { return getSummary().RepairAge.Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bitlark_ingest_event_delay_seconds", Help: "Wait of the oldest queued event of the saves."},
		func() float64 { return getEventDelay().Seconds() })
	return &metrics{
		refusedStarts: factory.NewCounter(prometheus.CounterOpts{
			Name: "bitlark_ingest_refused_starts_total", Help: "Broadcast starts refused in an overload."}),
		uploads: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "bitlark_ingest_uploads_total", Help: "Uploads that this server received from clients, by HTTP status."}, []string{"status"}),
		saveSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "bitlark_ingest_save_seconds", Help: "Time from the last byte of a new upload to its acknowledgement."}),
		epochs: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "bitlark_ingest_epochs_total", Help: "Epochs that this server started, by reason."}, []string{"reason"}),
		metadataCalls: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "bitlark_ingest_metadata_calls_total", Help: "Reads and swaps of stream records."}, []string{"operation", "result"}),
		repairBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "bitlark_ingest_repair_bytes_total", Help: "Segment bytes that this server sent for repair."}),
		droppedMessages: factory.NewCounter(prometheus.CounterOpts{
			Name: "bitlark_ingest_dropped_messages_total", Help: "Messages that a full queue dropped."}),
	}
}

func (m *metrics) countMetadataCall(operation string, err error) {
	result := "ok"
	if err != nil {
		result = "error"
	}
	m.metadataCalls.WithLabelValues(operation, result).Inc()
}
