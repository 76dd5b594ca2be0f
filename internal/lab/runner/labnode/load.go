package labnode

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
)

// Gauges of a server.
const (
	metricViewers     = "bitlark_delivery_viewers"
	metricReservedBps = "bitlark_delivery_reserved_bps"
	metricReplicas    = "bitlark_replica_streams"
	metricUnrepaired  = "bitlark_ingest_unrepaired_segments"
	metricRepairAge   = "bitlark_ingest_repair_age_seconds"
)

// counterNames and histogramNames map a metric and its label to the telemetry.Counters that copy it.
var (
	counterNames = map[string]string{
		"bitlark_replica_received_bytes_total":   telemetry.CounterCopiedBytes,
		"bitlark_delivery_admissions_total/new":  telemetry.CounterAdmissions,
		"bitlark_http_handshakes_total/admitted": telemetry.CounterHandshakes,
	}
	histogramNames = map[string]struct{ time, count string }{
		"bitlark_segmentlog_commit_seconds": {telemetry.CounterCommitTime, telemetry.CounterCommits},
		"bitlark_egress_wait_seconds/first": {telemetry.CounterFirstQueueTime, telemetry.CounterFirstBodies},
	}
)

// loadReader derives the telemetry of a node from its emulator and its metrics.
type loadReader struct {
	emulator *linksim.Emulator
	metrics  prometheus.Gatherer
	// capacityBps is in the node's own units. It is 0 unless the node is a server.
	capacityBps float64
	previous    linksim.ByteCounts
	// isOtherContinent is indexed by region.
	isOtherContinent []bool
}

func (r *loadReader) completeSample(sample *telemetry.Sample) error {
	var total linksim.ByteCounts
	for receiver, counts := range r.emulator.GetTraffic() {
		if receiver != linksim.KindClient {
			total.ControlBytes += counts.ControlBytes
			total.PayloadBytes += counts.PayloadBytes
		}
	}
	load := &sample.Load
	load.ControlBytes = total.ControlBytes - r.previous.ControlBytes
	copyBytes := total.PayloadBytes - r.previous.PayloadBytes
	r.previous = total
	sample.Counters.SetWriteCounts(r.emulator)
	if r.capacityBps == 0 {
		return nil
	}

	families, err := r.metrics.Gather()
	if err != nil {
		return fmt.Errorf("gather metrics: %w", err)
	}
	gauges := make(map[string]float64)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			gauges[family.GetName()] += metric.GetGauge().GetValue()
			name := family.GetName()
			for _, label := range metric.GetLabel() {
				name += "/" + label.GetValue()
			}
			if counter, isCopied := counterNames[name]; isCopied {
				sample.Counters[counter] = int64(metric.GetCounter().GetValue())
			}
			if counters, isCopied := histogramNames[name]; isCopied {
				sample.Counters[counters.time] = int64(1e6 * metric.GetHistogram().GetSampleSum())
				sample.Counters[counters.count] = int64(metric.GetHistogram().GetSampleCount())
			}
		}
	}
	load.CopyBytes = copyBytes
	for region, isOtherContinent := range r.isOtherContinent {
		byteCount := r.emulator.TakeInterRegionBytes(region)
		if load.InterRegionCopyBytes += byteCount; isOtherContinent {
			load.IntercontinentalBytes += byteCount
		}
	}
	load.ViewerCount, load.ReplicaCount = int(gauges[metricViewers]), int(gauges[metricReplicas])
	load.ServerReplicaCount = load.ReplicaCount
	load.UnrepairedCount, load.ReservedShare = int(gauges[metricUnrepaired]), gauges[metricReservedBps]/r.capacityBps
	load.RepairAge = time.Duration(gauges[metricRepairAge] * float64(time.Second))
	return nil
}
