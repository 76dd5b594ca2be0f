package segmentlog

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	appendedEntries prometheus.Counter
	failedCommits   prometheus.Counter
	damagedRecords  prometheus.Counter
	commitSeconds   prometheus.Histogram
	files           prometheus.Gauge
	diskBytes       prometheus.Gauge
	scrubSeconds    prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	return metrics{
		appendedEntries: factory.NewCounter(prometheus.CounterOpts{
			Name: "bitlark_segmentlog_appended_entries_total", Help: "Entries made durable."}),
		failedCommits: factory.NewCounter(prometheus.CounterOpts{
			Name: "bitlark_segmentlog_failed_commits_total", Help: "Batches that failed to create, write or sync a file."}),
		damagedRecords: factory.NewCounter(prometheus.CounterOpts{
			Name: "bitlark_segmentlog_damaged_records_total", Help: "Damaged or incomplete records found."}),
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "bitlark_segmentlog_commit_seconds", Help: "Time to write and sync one batch.",
			// The threshold of BitlarkDiskSlow must be a bound, because a quantile is interpolated within its bucket.
			Buckets: []float64{0.0005, 0.002, 0.008, 0.032, 0.128, 0.25, 0.5, 1, 2.048, 8.192}}),
		files: factory.NewGauge(prometheus.GaugeOpts{
			Name: "bitlark_segmentlog_files", Help: "Log files on disk."}),
		diskBytes: factory.NewGauge(prometheus.GaugeOpts{
			Name: "bitlark_segmentlog_disk_bytes", Help: "Total size of the log files."}),
		scrubSeconds: factory.NewGauge(prometheus.GaugeOpts{
			Name: "bitlark_segmentlog_scrub_seconds", Help: "Duration of the latest complete pass of the scrub."}),
	}
}
