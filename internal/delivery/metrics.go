package delivery

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"bitlark.example/bitlark/internal/placement"
)

type metrics struct {
	admissions        *prometheus.CounterVec
	redirects         *prometheus.CounterVec
	refusals          *prometheus.CounterVec
	streamedResponses *prometheus.CounterVec
	renditionChanges  *prometheus.CounterVec
	deliveries        prometheus.Counter
	failedDeliveries  prometheus.Counter
	gaps              prometheus.Counter
	expiredSlots      prometheus.Counter
	evictedSlots      prometheus.Counter
	shedSlots         prometheus.Counter
	droppedMessages   prometheus.Counter
	segmentAge        prometheus.Histogram
}

func newMetrics(
	registerer prometheus.Registerer, getLoad func() placement.ServerLoad, countAudience func() int, getQueueDelay func() time.Duration,
) *metrics {
	const prefix = "bitlark_delivery_"
	factory := promauto.With(registerer)
	addGauge := func(name, help string, getValue func(placement.ServerLoad) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help},
			func() float64 { return float64(getValue(getLoad())) })
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: prefix + "audience", Help: "Admitted viewers. A viewer that is moving counts on one server.",
	}, func() float64 { return float64(countAudience()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: prefix + "network_queue_seconds", Help: "Delay of most peers' messages beyond that of their paths.",
	}, func() float64 { return getQueueDelay().Seconds() })
	addGauge("viewers", "Slots, including those that are reserved for a move.", func(load placement.ServerLoad) int64 {
		return int64(load.ViewerCount)
	})
	addGauge("reserved_bps", "Bit/s reserved for viewers.", func(load placement.ServerLoad) int64 { return load.ViewerBps })
	addGauge("copy_bps", "Bit/s reserved for other servers.", func(load placement.ServerLoad) int64 { return load.CopyBps })
	addGauge("free_bps", "Bit/s that new viewers can reserve.", func(load placement.ServerLoad) int64 { return load.NewViewerFreeBps })
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	newCounterVec := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, []string{label})
	}
	created := &metrics{
		admissions: newCounterVec("admissions_total", "Viewers admitted: new, displaced, moved or switched.", "kind"),
		redirects: newCounterVec("redirects_total",
			"Viewers redirected: placement, full, address_limit, stale, move or forward.", "cause"),
		refusals: newCounterVec("refusals_total",
			"Viewers refused: full, stale, slow_link, address_limit, repeat_limit or oversized.", "cause"),
		streamedResponses: newCounterVec("streamed_responses_total", "Responses with parts, by their end: whole, early or aborted.", "end"),
		renditionChanges: newCounterVec("rendition_changes_total",
			"Requests for another rendition: up, down, or denied for lack of capacity.", "outcome"),
		deliveries:       newCounter("segments_total", "Segments written to viewers. One in parts counts with its last part."),
		failedDeliveries: newCounter("failed_segments_total", "Segments whose transfer was cancelled or failed."),
		gaps:             newCounter("gaps_total", "Responses with a gap marker."),
		evictedSlots:     newCounter("evicted_slots_total", "Slots removed because a repair was late."),
		shedSlots:        newCounter("shed_slots_total", "Slots removed because their segment had no CPU time by its deadline."),
		expiredSlots:     newCounter("expired_slots_total", "Slots removed because they were idle."),
		droppedMessages:  newCounter("dropped_messages_total", "Slot messages dropped because a queue was full."),
		segmentAge: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "segment_age_seconds", Help: "Time from a save, or a later HLS request, to its delivery, except for a first one.",
			Buckets: []float64{0.1, 0.25, 0.5, 1, 1.5, 2, 3, 4, 5, 6},
		}),
	}
	// An alert divides these two series, so they exist from the start.
	created.refusals.WithLabelValues(string(causeFull))
	created.admissions.WithLabelValues("new")
	return created
}

func (m *metrics) countAdmission(session *Session) {
	label := "new"
	switch {
	case session.isReservation:
		label = "moved"
	case session.hasSlot:
		label = "switched"
	case session.isResume():
		label = "displaced"
	}
	m.admissions.WithLabelValues(label).Inc()
}
