package node

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer"
)

// rateInterval is a multiple of the nominal segment duration, so a steady stream has a steady rate.
const rateInterval = 2 * timeouts.SegmentDuration

// trafficMeter exports the bytes that a node sends to other nodes, as a prometheus.Collector and as rates.
type trafficMeter struct {
	network     *peer.Network
	description *prometheus.Desc
	rates       atomic.Pointer[api.SentRates]
}

type trafficKey struct {
	region string
	class  api.TrafficClass
}

func (m *member) startTrafficMeter() {
	m.traffic = &trafficMeter{network: m.network, description: prometheus.NewDesc("bitlark_node_peer_sent_bytes_total",
		"Bytes sent to other nodes, by their region and by class: save, copy, repair, forward or control.",
		[]string{"to_region", "class"}, prometheus.Labels{"from_region": m.self.Region})}
	m.traffic.rates.Store(&api.SentRates{})
	m.Metrics.MustRegister(m.traffic)
	m.addServices(m.traffic.measureRates)
}

// ListSentRates returns the rates of the last whole rateInterval. The caller must not modify them.
func (m *member) ListSentRates() api.SentRates { return *m.traffic.rates.Load() }

func classifyProtocol(protocol string) api.TrafficClass {
	switch {
	case strings.HasPrefix(protocol, "ingest-save"):
		return api.TrafficSave
	case protocol == "replica-segments":
		return api.TrafficCopy
	case strings.HasPrefix(protocol, "ingest-repair"):
		return api.TrafficRepair
	case protocol == "ingest-holder", protocol == "http":
		return api.TrafficForward
	}
	return api.TrafficControl
}

func (t *trafficMeter) listTotals() map[trafficKey]uint64 {
	totals := make(map[trafficKey]uint64)
	for key, byteCount := range t.network.ListSentBytes() {
		totals[trafficKey{key.Region, classifyProtocol(key.Protocol)}] += byteCount
	}
	return totals
}

func (t *trafficMeter) measureRates(ctx context.Context) error {
	previous, previousAt := t.listTotals(), time.Now()
	for timing.SleepFor(ctx, rateInterval) {
		totals, now, rates := t.listTotals(), time.Now(), make(api.SentRates)
		for key, total := range totals {
			rates.AddRate(key.region, key.class, int64(8*float64(total-previous[key])/now.Sub(previousAt).Seconds()))
		}
		t.rates.Store(&rates)
		previous, previousAt = totals, now
	}
	return nil
}

func (t *trafficMeter) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- t.description }

func (t *trafficMeter) Collect(metrics chan<- prometheus.Metric) {
	for key, total := range t.listTotals() {
		metrics <- prometheus.MustNewConstMetric(t.description, prometheus.CounterValue, float64(total), key.region, string(key.class))
	}
}
