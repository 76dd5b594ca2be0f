package result

import (
	"time"

	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/runner/timetable"
	"bitlark.example/bitlark/internal/lab/workload"
)

// ClientFigures holds what the clients of one or more workers measured.
type ClientFigures struct {
	Measurements               *report.Measurements
	RaidJoins, BackgroundJoins JoinSamples
	Requests                   timetable.Requests
	// ScheduleLag is how late the workers' timers fired.
	ScheduleLag report.Histogram
	// Recoveries is indexed like Scenario.Events.
	Recoveries map[int]*Recovery
	// RetryCounts and ErrorCounts count, by class, the failures that clients did and did not handle.
	RetryCounts, ErrorCounts map[string]int64
	// AdmittedRefusalCounts counts the 503 responses to admitted viewers, by the viewer's region.
	AdmittedRefusalCounts map[string]int64
	// LateInitialViewerCount counts the initial viewers without a segment when the measured period began.
	LateInitialViewerCount int64
	// ResourceFailureCount counts the requests for which a worker had no file descriptor or port.
	ResourceFailureCount int64
	// MissingEntryListCount counts the arrivals that should have had an entry list.
	MissingEntryListCount int64
}

// Recovery holds the recovery times of one kill or pause.
type Recovery struct {
	// Resume is from the fault to the next segment of each viewer that lost its server.
	Resume report.Histogram
	// ResumesByServer has the same resumes by the index in Plan.Nodes of the viewer's former server.
	ResumesByServer groupedCounts
	// Acknowledgement is the duration of each upload that needed a second attempt.
	Acknowledgement report.Histogram
}

// RecordFormerServer adds a resume to ResumesByServer. latency may be workload.Never.
func (r *Recovery) RecordFormerServer(server int, latency time.Duration) {
	r.ResumesByServer.addBuckets(server, bucketCounts{computeBucket(latency): 1})
}

// NewClientFigures returns empty figures for scenario.
func NewClientFigures(scenario *workload.Scenario) *ClientFigures {
	return &ClientFigures{
		Measurements: report.NewMeasurements(scenario), Recoveries: make(map[int]*Recovery),
		RaidJoins: newJoinSamples(), BackgroundJoins: newJoinSamples(),
		RetryCounts: make(map[string]int64), ErrorCounts: make(map[string]int64), AdmittedRefusalCounts: make(map[string]int64),
	}
}

// GetRecovery returns the recovery times of event, which it creates if they are absent.
func (f *ClientFigures) GetRecovery(event int) *Recovery {
	if f.Recoveries[event] == nil {
		f.Recoveries[event] = &Recovery{ResumesByServer: make(groupedCounts)}
	}
	return f.Recoveries[event]
}

// MergeFigures adds other, which must belong to the same scenario.
func (f *ClientFigures) MergeFigures(other *ClientFigures) {
	f.Measurements.MergeMeasurements(other.Measurements)
	f.RaidJoins.mergeSamples(other.RaidJoins)
	f.BackgroundJoins.mergeSamples(other.BackgroundJoins)
	f.Requests.MergeRequests(other.Requests)
	f.ScheduleLag.MergeSamples(&other.ScheduleLag)
	for event, recovery := range other.Recoveries {
		f.GetRecovery(event).Resume.MergeSamples(&recovery.Resume)
		for server, counts := range recovery.ResumesByServer {
			f.GetRecovery(event).ResumesByServer.addBuckets(server, counts)
		}
		f.GetRecovery(event).Acknowledgement.MergeSamples(&recovery.Acknowledgement)
	}
	addCounts(f.RetryCounts, other.RetryCounts)
	addCounts(f.ErrorCounts, other.ErrorCounts)
	addCounts(f.AdmittedRefusalCounts, other.AdmittedRefusalCounts)
	f.LateInitialViewerCount += other.LateInitialViewerCount
	f.ResourceFailureCount += other.ResourceFailureCount
	f.MissingEntryListCount += other.MissingEntryListCount
}

func addCounts[Key comparable](sums, counts map[Key]int64) {
	for key, count := range counts {
		sums[key] += count
	}
}
