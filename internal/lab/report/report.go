// Package report collects the measurements of a real or simulated run, and derives its JSON report.
package report

import (
	"encoding/json"
	"fmt"
	"os"

	"bitlark.example/bitlark/internal/lab/workload"
)

// Values of Run.Mode.
const (
	ModeRun = "run"
	ModeSim = "sim"
)

// Run holds the fields of a report that the driver of the run sets.
type Run struct {
	Mode           string            `json:"mode"`
	Policy         string            `json:"policy"`
	PolicySettings map[string]string `json:"policy_settings,omitempty"`
	workload.Access
	// Scheduler is false if servers send by fair share.
	Scheduler    bool `json:"scheduler"`
	SegmentBytes int  `json:"segment_bytes"`
	// InvalidReasons is empty if the figures count.
	InvalidReasons  []string `json:"invalid_reasons,omitempty"`
	CheckedPromises []string `json:"checked_promises"`
	ViolationCount  int64    `json:"violation_count"`
	// ExcusedViolationCount is the number of further violations that a fault excuses.
	ExcusedViolationCount int64 `json:"excused_violation_count"`
	// ViolationCounts is indexed by promise.
	ViolationCounts map[string]int64 `json:"violation_counts,omitempty"`
	WallSeconds     float64          `json:"wall_seconds"`
	// ViewersPerReplica is the policy's target, or 0 if it plans no replica counts.
	ViewersPerReplica int `json:"viewers_per_replica,omitempty"`
	// Details holds the figures that only one mode can give.
	Details map[string]any `json:"details,omitempty"`
}

// Report is the result of one run.
type Report struct {
	Workload string  `json:"workload"`
	Scale    float64 `json:"scale"`
	Seed     uint64  `json:"seed"`
	Run
	Valid         bool  `json:"valid"`
	DeliveryCount int64 `json:"delivery_count"`

	RaidJoin                   Percentiles            `json:"raid_join_ms"`
	RaidJoinWorstSecondP99     Milliseconds           `json:"raid_join_worst_second_p99_ms"`
	RaidJoinWorstRegionP99     Milliseconds           `json:"raid_join_worst_region_p99_ms"`
	RaidJoinByRegion           map[string]Percentiles `json:"raid_join_ms_by_region"`
	SpilledJoinAboveFloor      Percentiles            `json:"spilled_join_above_floor_ms"`
	FailedRegionJoinAboveFloor Percentiles            `json:"failed_region_join_above_floor_ms,omitzero"`
	BackgroundJoin             Percentiles            `json:"background_join_ms"`
	BackgroundJoinInSurge      Percentiles            `json:"background_join_during_surge_ms"`
	BackgroundJoinQuiet        Percentiles            `json:"background_join_outside_surge_ms"`

	// RefusedShare is the share of joins with at least one refusal.
	RefusedShare                  float64 `json:"refused_share"`
	RefusedRaidJoinCount          int64   `json:"refused_raid_join_count"`
	RedirectsPerJoinP99           int     `json:"redirects_per_join_p99"`
	SkippedSegmentCount           int64   `json:"skipped_segment_count"`
	DroppedViewerCount            int64   `json:"dropped_viewer_count"`
	MovedViewerCount              int64   `json:"moved_viewer_count"`
	SlowViewerJoinCount           int64   `json:"slow_viewer_join_count"`
	SlowViewerUnservedCount       int64   `json:"slow_viewer_unserved_count"`
	SlowViewerSkippedSegmentCount int64   `json:"slow_viewer_skipped_segment_count"`

	SavedToDelivered        Percentiles `json:"saved_to_last_byte_ms"`
	EncodedToDelivered      Percentiles `json:"encoded_to_last_byte_ms,omitzero"`
	UploadAcknowledgement   Percentiles `json:"upload_acknowledgement_ms,omitzero"`
	FailoverAcknowledgement Percentiles `json:"failover_acknowledgement_ms,omitzero"`
	DisplacedResume         Percentiles `json:"displaced_resume_ms,omitzero"`
	Lookup                  Percentiles `json:"lookup_ms,omitzero"`
	KeyRequest              Percentiles `json:"key_request_ms,omitzero"`
	FirstSave               Percentiles `json:"first_save_ms,omitzero"`

	CopyBytesPerDeliveredByte float64 `json:"copy_bytes_per_delivered_byte"`
	// InterRegionCopyGbps is the mean rate of copies and saves between regions, at full segment size.
	InterRegionCopyGbps float64 `json:"inter_region_copy_gbps"`
	// IntercontinentalGbps is the part of that between continents.
	IntercontinentalGbps float64 `json:"intercontinental_gbps"`
	// PeakGoodputShare is the highest delivery rate over 10 s, as a share of the fleet's capacity.
	PeakGoodputShare float64 `json:"peak_goodput_share"`
	InitialSlotCount int     `json:"initial_occupied_slot_count"`
	PeakSlotCount    int     `json:"peak_occupied_slot_count"`
	ReplicaFigures
	AfterFault FaultFigures `json:"after_fault,omitzero"`

	Scaling workload.Scaling `json:"scaling"`
	Series  []Second         `json:"series"`
}

// ClusterSample is the state of the cluster at the end of one second. The raid fields are for
// Scenario.FindRaidStream.
type ClusterSample struct {
	Second int `json:"second"`
	// ViewerCount is the number of occupied slots, and AudienceSize that of the viewers who watch or join.
	ViewerCount      int `json:"viewer_count"`
	AudienceSize     int `json:"audience_size,omitzero"`
	ReplicaCount     int `json:"replica_count"`
	RaidViewerCount  int `json:"raid_viewer_count"`
	RaidReplicaCount int `json:"raid_replica_count"`
	// BusiestServerShare is the highest ratio of reserved viewer bitrate to capacity.
	BusiestServerShare float64 `json:"busiest_server_share"`
	// BusiestServerReplicaCount is the most replicas on one server.
	BusiestServerReplicaCount int `json:"busiest_server_replica_count"`
	// CopyBytes is that of Measurements, for this second.
	CopyBytes int64 `json:"copy_bytes"`
}

// Second is one element of the time series. Joins count in the second of their arrival.
type Second struct {
	ClusterSample
	RaidJoin         Percentiles `json:"raid_join_ms,omitzero"`
	BackgroundJoin   Percentiles `json:"background_join_ms,omitzero"`
	RefusedJoinCount int64       `json:"refused_join_count"`
	DeliveryCount    int64       `json:"delivery_count"`
	ConnectionCount  int64       `json:"new_connection_count,omitzero"`
}

// WriteFile saves the report as JSON.
func (r *Report) WriteFile(path string) error {
	text, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return fmt.Errorf("encode report: %w", err)
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// ReadFile loads a report that WriteFile has saved.
func ReadFile(path string) (*Report, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read report: %w", err)
	}
	// Earlier versions had these settings only, and did not write them.
	report := Report{Run: Run{Access: workload.Access{Transport: workload.TransportPlain, Entry: workload.EntryDirectories, InitialWindow: 10}}}
	if err := json.Unmarshal(text, &report); err != nil {
		return nil, fmt.Errorf("decode report %s: %w", path, err)
	}
	if report.Mode != ModeRun && report.Mode != ModeSim {
		return nil, fmt.Errorf("report %s has mode %q, expected %q or %q", path, report.Mode, ModeRun, ModeSim)
	}
	return &report, nil
}

// FormatSummary returns the main figures as lines for a terminal.
func (r *Report) FormatSummary() string {
	formatPercentiles := func(p Percentiles) string {
		return fmt.Sprintf("p50 %v, p99 %v, p99.9 %v ms (%d samples, %d unserved)", p.P50, p.P99, p.P999, p.Count, p.InfiniteCount)
	}
	summary := fmt.Sprintf(`%s: %s, policy %s, scheduler %t, scale %v, seed %d, %.0f s
  clients           %s, entry at %s, initial window %d, HLS share %v
  violations        %d of %v; %d excused
  raid join         %s; worst second %v, worst region %v
  background join   %s; p99 %v during a surge, %v outside
  spill above floor %s
  saved to viewer   %s; p99 %v from the encoder
  joins             %.3f%% refused, %d redirects at p99
  viewers           %d dropped, %d moved, %d segments skipped; %d slots at first, %d at peak
  traffic           %d deliveries, %.4f copy bytes per byte, %.1f Gbit/s between regions, peak goodput %.1f%%
  replicas          %.0f on average, at most %d on a server; raid stream %d at peak, %d at the end, %d reversals
`, r.Workload, r.Mode, r.Policy, r.Scheduler, r.Scale, r.Seed, r.WallSeconds,
		r.Transport, r.Entry, r.InitialWindow, r.HLSShare, r.ViolationCount, r.CheckedPromises, r.ExcusedViolationCount,
		formatPercentiles(r.RaidJoin), r.RaidJoinWorstSecondP99, r.RaidJoinWorstRegionP99,
		formatPercentiles(r.BackgroundJoin), r.BackgroundJoinInSurge.P99, r.BackgroundJoinQuiet.P99,
		formatPercentiles(r.SpilledJoinAboveFloor), formatPercentiles(r.SavedToDelivered), r.EncodedToDelivered.P99,
		100*r.RefusedShare, r.RedirectsPerJoinP99, r.DroppedViewerCount, r.MovedViewerCount, r.SkippedSegmentCount, r.InitialSlotCount, r.PeakSlotCount,
		r.DeliveryCount, r.CopyBytesPerDeliveredByte, r.InterRegionCopyGbps, 100*r.PeakGoodputShare,
		r.MeanReplicaCount, r.PeakServerReplicaCount, r.PeakRaidReplicaCount, r.FinalRaidReplicaCount, r.RaidReplicaReversalCount)
	if r.FailedRegionJoinAboveFloor.Count > 0 {
		summary += "  failed region     " + formatPercentiles(r.FailedRegionJoinAboveFloor) + " above the floor\n"
	}
	if r.DisplacedResume.Count > 0 {
		summary += "  resume            " + formatPercentiles(r.DisplacedResume) + "\n"
	}
	if after := r.AfterFault; after != (FaultFigures{}) {
		summary += fmt.Sprintf("  after the fault   %.2f times the copy bytes, %.2f times the busiest server's replicas\n", after.CopyBytesRatio, after.BusiestServerReplicaRatio)
	}
	for _, reason := range r.InvalidReasons {
		summary += "  INVALID: " + reason + "\n"
	}
	return summary
}
