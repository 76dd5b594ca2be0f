package report

import (
	"time"

	"bitlark.example/bitlark/internal/lab/workload"
)

// maxCountedRedirects is the last index of Measurements.RedirectCounts.
const maxCountedRedirects = 15

// Measurements are the mergeable samples of the measured period. They survive a JSON round trip,
// so each worker process keeps its own. They are not safe for concurrent use. Joins are recorded
// through RecordJoin; callers update the fields from SavedToDelivered on directly. Durations are
// for viewers on reference links, and byte counts are at full size.
type Measurements struct {
	RaidJoin Histogram
	// BackgroundJoinInSurge holds the arrivals during a raid or a lookups event.
	BackgroundJoinInSurge      Histogram
	BackgroundJoinQuiet        Histogram
	SpilledJoinAboveFloor      Histogram
	FailedRegionJoinAboveFloor Histogram
	RaidJoinByRegion           []Histogram
	RedirectCounts             [maxCountedRedirects + 1]int64
	JoinCount                  int64
	RefusedJoinCount           int64
	RefusedRaidJoinCount       int64
	SlowViewerJoinCount        int64
	SlowViewerUnservedCount    int64

	// SavedToDelivered is from a segment's save to its last byte at a viewer, first segments excluded.
	SavedToDelivered Histogram
	// EncodedToDelivered is like SavedToDelivered, from the instant at which the encoder had the segment.
	EncodedToDelivered Histogram
	// UploadAcknowledgement is from an upload's last byte to its acknowledgement.
	UploadAcknowledgement Histogram
	// FailoverAcknowledgement is from the start of the first upload after an owner's failure to
	// its acknowledgement.
	FailoverAcknowledgement Histogram
	// DisplacedResume is from a server's failure to the next segment of each of its viewers.
	DisplacedResume Histogram
	// Lookup is the response time of the requests of lookups events.
	Lookup Histogram
	// KeyRequest and FirstSave are the durations of a broadcaster's key request and of its first upload, also in the warm-up.
	KeyRequest, FirstSave Histogram

	SkippedSegmentCount           int64
	SlowViewerSkippedSegmentCount int64
	// DroppedViewerCount is the number of admitted viewers that were later refused or closed.
	DroppedViewerCount int64
	// MovedViewerCount is the number of redirects of admitted viewers.
	MovedViewerCount int64
	// CopyBytes is the segment payload between servers: replica copies and saves at the backup.
	CopyBytes int64
	// InterRegionCopyBytes is the part of CopyBytes that goes to another region, and IntercontinentalBytes to another continent.
	InterRegionCopyBytes, IntercontinentalBytes int64
	// Seconds has one element for each second of the measured period.
	Seconds []SecondMeasurements
}

// SecondMeasurements holds the joins that arrived, and the deliveries that ended, in one second.
type SecondMeasurements struct {
	RaidJoin         Histogram
	BackgroundJoin   Histogram
	RefusedJoinCount int64
	DeliveryCount    int64
	DeliveredBytes   int64
	// ConnectionCount is the number of connections that viewers began to open.
	ConnectionCount int64
}

// Join is the outcome of one arrival or channel switch.
type Join struct {
	// ArrivedAt is the scheduled time, from the start of the measured period.
	ArrivedAt time.Duration
	// Latency is from ArrivedAt to the last byte of the first segment, or workload.Never.
	Latency time.Duration
	// SpillFloor is 0 if the viewer was served in its own region. Otherwise it is the lowest
	// possible Latency at the nearest region with room.
	SpillFloor time.Duration
	// FailedRegionFloor is 0 unless every node of the viewer's region was paused or killed at
	// ArrivedAt. Then it is the lowest possible Latency at the nearest region with room.
	FailedRegionFloor time.Duration
	// Region is the viewer's index in Scenario.Regions.
	Region        int
	RedirectCount int
	Refused       bool
	Raid          bool
	// Slow joins are only counted, because the targets are for reference links.
	Slow bool
}

// NewMeasurements returns empty measurements for scenario.
func NewMeasurements(scenario *workload.Scenario) *Measurements {
	m := &Measurements{
		RaidJoinByRegion: make([]Histogram, len(scenario.Regions)),
		Seconds:          make([]SecondMeasurements, (scenario.Duration+time.Second-1)/time.Second),
	}
	for index := range m.Seconds {
		m.Seconds[index].RaidJoin.isCoarse, m.Seconds[index].BackgroundJoin.isCoarse = true, true
	}
	return m
}

// RecordJoin adds a join that arrived in the measured period.
func (m *Measurements) RecordJoin(scenario *workload.Scenario, join Join) {
	if join.Slow {
		m.SlowViewerJoinCount++
		if join.Latency == workload.Never {
			m.SlowViewerUnservedCount++
		}
		return
	}
	second := &m.Seconds[min(int(join.ArrivedAt/time.Second), len(m.Seconds)-1)]
	m.JoinCount++
	m.RedirectCounts[min(join.RedirectCount, maxCountedRedirects)]++
	if join.Refused {
		m.RefusedJoinCount++
		second.RefusedJoinCount++
		if join.Raid {
			m.RefusedRaidJoinCount++
		}
	}
	switch {
	case join.Raid:
		RecordLatency(join.Latency, &m.RaidJoin, &m.RaidJoinByRegion[join.Region], &second.RaidJoin)
	case scenario.IsSurgeActive(join.ArrivedAt):
		RecordLatency(join.Latency, &m.BackgroundJoinInSurge, &second.BackgroundJoin)
	default:
		RecordLatency(join.Latency, &m.BackgroundJoinQuiet, &second.BackgroundJoin)
	}
	if join.SpillFloor > 0 && join.Latency != workload.Never {
		m.SpilledJoinAboveFloor.RecordDuration(join.Latency-join.SpillFloor, 1)
	}
	if join.FailedRegionFloor > 0 && join.Latency == workload.Never {
		m.FailedRegionJoinAboveFloor.RecordInfinite()
	} else if join.FailedRegionFloor > 0 {
		m.FailedRegionJoinAboveFloor.RecordDuration(join.Latency-join.FailedRegionFloor, 1)
	}
}

// RecordLatency adds latency, which may be workload.Never, to each of histograms.
func RecordLatency(latency time.Duration, histograms ...*Histogram) {
	for _, histogram := range histograms {
		if latency == workload.Never {
			histogram.RecordInfinite()
		} else {
			histogram.RecordDuration(latency, 1)
		}
	}
}

// RecordDeliveries adds count whole segments and byteCount bytes that ended at time at. It ignores a
// time outside the measured period.
func (m *Measurements) RecordDeliveries(at time.Duration, count, byteCount int64) {
	if index := int(at / time.Second); at >= 0 && index < len(m.Seconds) {
		m.Seconds[index].DeliveryCount += count
		m.Seconds[index].DeliveredBytes += byteCount
	}
}

// MergeMeasurements adds other, which must belong to the same scenario.
func (m *Measurements) MergeMeasurements(other *Measurements) {
	otherHistograms, otherCounters := other.listFields()
	histograms, counters := m.listFields()
	for index, histogram := range histograms {
		histogram.MergeSamples(otherHistograms[index])
	}
	for index, counter := range counters {
		*counter += *otherCounters[index]
	}
}

func (m *Measurements) listFields() (histograms []*Histogram, counters []*int64) {
	histograms = []*Histogram{
		&m.RaidJoin, &m.BackgroundJoinInSurge, &m.BackgroundJoinQuiet, &m.SpilledJoinAboveFloor, &m.SavedToDelivered,
		&m.UploadAcknowledgement, &m.FailoverAcknowledgement, &m.DisplacedResume, &m.Lookup, &m.EncodedToDelivered, &m.FailedRegionJoinAboveFloor,
		&m.KeyRequest, &m.FirstSave,
	}
	counters = []*int64{
		&m.JoinCount, &m.RefusedJoinCount, &m.RefusedRaidJoinCount, &m.SlowViewerJoinCount, &m.SlowViewerUnservedCount,
		&m.SkippedSegmentCount, &m.SlowViewerSkippedSegmentCount, &m.DroppedViewerCount, &m.MovedViewerCount, &m.CopyBytes,
		&m.InterRegionCopyBytes, &m.IntercontinentalBytes,
	}
	for index := range m.RaidJoinByRegion {
		histograms = append(histograms, &m.RaidJoinByRegion[index])
	}
	for index := range m.RedirectCounts {
		counters = append(counters, &m.RedirectCounts[index])
	}
	for index := range m.Seconds {
		second := &m.Seconds[index]
		histograms = append(histograms, &second.RaidJoin, &second.BackgroundJoin)
		counters = append(counters, &second.RefusedJoinCount, &second.DeliveryCount, &second.DeliveredBytes, &second.ConnectionCount)
	}
	return histograms, counters
}
