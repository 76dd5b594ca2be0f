package health

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
)

// Selection is a set of streams: the union of what its fields select.
type Selection struct {
	IncludesAll bool
	// IncludesTroubled selects the streams with a dropped or rejected upload, an input warning, or an overdue save. It also
	// selects those that another server has recently saved, because that one reports them as overdue.
	IncludesTroubled bool
	Names            []string
}

// Report is what one or more nodes know about a stream.
type Report struct {
	api.StreamHealth
	// OverdueOwner made the last save and has not made the next in time, or is "". It may no longer be the owner.
	OverdueOwner cluster.NodeID `json:"overdue_owner,omitempty"`
	// InputWarning is also among the warnings of Media.
	InputWarning *InputWarning `json:"input_warning,omitempty"`
}

// IsOverdue is valid once the reports of all nodes are merged.
func (r Report) IsOverdue() bool { return r.OverdueOwner != "" }

// Reports maps stream names to their reports.
type Reports map[string]Report

// ListReports returns the selected streams of which this node has seen an upload.
func (t *Tracker) ListReports(selection Selection) Reports {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, reports := time.Now(), make(Reports)
	t.removeExpired(now)
	for stream, e := range t.entries {
		age, isTakenOver := now.Sub(e.savedAt), now.Sub(e.tookOverAt) <= segment.WindowDuration
		isOverdue := age > e.newest.Duration+timeouts.FreshnessBound && age <= segment.WindowDuration
		if selection.IncludesAll || selection.IncludesTroubled && (isOverdue || isTakenOver || len(e.failures) > 0 || e.inputWarning != "") || slices.Contains(selection.Names, stream) {
			report := Report{StreamHealth: e.describeHealth(now)}
			if isOverdue {
				report.OverdueOwner = t.self
			}
			if e.inputWarning != "" {
				report.setInputWarning(&InputWarning{e.inputWarning, measureAge(e.warnedAt, now)})
			}
			reports[stream] = report
		}
	}
	return reports
}

func measureAge(at, now time.Time) float64 { return float64(now.Sub(at).Milliseconds()) / 1000 }

func (e *entry) describeHealth(now time.Time) (health api.StreamHealth) {
	if !e.savedAt.IsZero() {
		health.BitrateBps, health.LastSaveAgeSeconds = e.bitrate.getBitrate(), new(measureAge(e.savedAt, now))
		health.Media = e.media
	}
	if e.renditions != nil {
		health.Media = e.renditions.describeRenditions(e.media, now)
	}
	for _, bucket := range e.failures {
		health.DroppedUploadCount += bucket.droppedCount
		health.RejectedUploadCount += bucket.rejectedCount
	}
	if health.DroppedUploadCount > 0 {
		health.LastDropAgeSeconds = new(measureAge(e.droppedAt, now))
	}
	if health.RejectedUploadCount > 0 {
		health.LastRejection = new(e.rejection)
		health.LastRejection.AgeSeconds = measureAge(e.rejectedAt, now)
	}
	return health
}

// MergeReports adds the reports of other nodes to r.
func (r Reports) MergeReports(others Reports) {
	for stream, other := range others {
		merged := r[stream]
		if age := other.LastSaveAgeSeconds; age != nil && (merged.LastSaveAgeSeconds == nil || *age < *merged.LastSaveAgeSeconds) {
			merged.LastSaveAgeSeconds, merged.BitrateBps, merged.OverdueOwner = age, other.BitrateBps, other.OverdueOwner
			merged.Media = other.Media
		}
		if rejection := other.LastRejection; rejection != nil && (merged.LastRejection == nil || rejection.AgeSeconds < merged.LastRejection.AgeSeconds) {
			merged.LastRejection = rejection
		}
		if age := other.LastDropAgeSeconds; age != nil && (merged.LastDropAgeSeconds == nil || *age < *merged.LastDropAgeSeconds) {
			merged.LastDropAgeSeconds = age
		}
		if warning := other.InputWarning; warning != nil && (merged.InputWarning == nil || warning.AgeSeconds < merged.InputWarning.AgeSeconds) {
			merged.InputWarning = warning
		}
		merged.setInputWarning(merged.InputWarning)
		merged.DroppedUploadCount += other.DroppedUploadCount
		merged.RejectedUploadCount += other.RejectedUploadCount
		r[stream] = merged
	}
}
