package hlsupload

import (
	"bytes"
	"cmp"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/ingest/health"
	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// broadcastPrefix marks the broadcasts that any server's HLS ingest may continue or end.
	broadcastPrefix = health.HLSBroadcastPrefix
	// paceTolerance is how far the arrival of a file may deviate from the time that its timestamps predict.
	paceTolerance = time.Second
	// maxInFlightCount is how many files after its newest saved one a run may have sent before it stopped.
	maxInFlightCount = 2
	// maxLateness is the usual limit for the delay of a saved file: its successor is due, and waits for reorderDelay.
	maxLateness = ownership.DefaultDuration + reorderDelay
	// maxAdvance keeps the arithmetic on timestamps from overflowing.
	maxAdvance = 1000 * time.Hour
)

// run is the output of one encoder process: its record, and what the cluster has saved of it.
type run struct {
	metadata.EncoderRun
	// inWindow has the run's segments in the window, by index.
	inWindow map[uint64]metadata.SegmentRecord
	// newest is the run's newest known segment, which may have expired. Its Number is 0 if there is none.
	newest metadata.SegmentRecord
	// newestAt is the start of the upload of newest, or else its save. It is zero unless Last describes newest.
	newestAt time.Time
	// dueAt is the earliest time at which the encoder can have sent newest, which may have been late.
	dueAt time.Time
	// broadcastID names the run's latest known broadcast, or is empty.
	broadcastID string
}

// parseRunID returns the run of a broadcast "hls-RUN" or "hls-RUN-EPOCH", or "" for another client's.
func parseRunID(broadcastID string) string {
	suffix, isHLS := strings.CutPrefix(broadcastID, broadcastPrefix)
	if !isHLS {
		return ""
	}
	name, _, _ := strings.Cut(suffix, "-")
	return broadcastPrefix + name
}

func (r *run) addSegment(saved metadata.SegmentRecord) {
	if saved.Number > r.newest.Number {
		r.newest, r.broadcastID = saved, saved.BroadcastID
	}
}

// lacksSection reports whether the run can save nothing until its section arrives.
func (r *run) lacksSection() bool { return r.IsMP4 && r.SectionHash == nil && !r.hasSaved() }

func (r *run) hasSaved() bool { return r.newest.Number != 0 }

// hasEnded reports whether the run's playlist has ended, and no later file has disproved that.
func (r *run) hasEnded() bool { return r.EndIndex != nil && r.getNextIndex() <= *r.EndIndex+1 }

// getNextIndex returns the lowest index that the run can still save.
func (r *run) getNextIndex() uint64 {
	switch {
	case r.hasSaved():
		return r.newest.Index + 1
	case r.HasRejected:
		return r.Last.Index + 1
	}
	return r.First.Index
}

// countMissing returns the number of files between the saved ones and index, which must be at least getNextIndex.
func (r *run) countMissing(index uint64) uint64 {
	if r.getNextIndex() == r.First.Index {
		return countSteps(r.First.Index, index)
	}
	return countSteps(r.getNextIndex()-1, index) - 1
}

func (r *run) hasFormatOf(f *file) bool {
	return r.IsMP4 == f.isMP4 && (f.section == nil || r.Section == nil || bytes.Equal(f.section, r.Section))
}

// leadsTo reports whether f lies on the run's timeline, after all of its saved files.
func (r *run) leadsTo(f *file) bool {
	switch {
	case !r.hasFormatOf(f) || f.Index < r.getNextIndex():
		return false
	case !r.hasSaved() && f.Index == r.First.Index:
		return f.Digest == r.First.Digest
	case r.countMissing(f.Index) > 0 && r.BitrateBps != 0 && r.BitrateBps != f.upload.BitrateBps:
		return false
	}
	return canFollow(r.Last, f.EncoderFile)
}

// hasCopyOf reports whether f has the index and bytes of one of the run's segments in the window.
func (r *run) hasCopyOf(f *file) bool {
	saved, isSaved := r.inWindow[f.Index]
	return isSaved && saved.Digest == f.computeSavedDigest(r)
}

// mayHaveSent reports whether f can be a late or repeated file of the run. No request outlasts the window.
func (r *run) mayHaveSent(f *file) bool {
	_, isSaved := r.inWindow[f.Index]
	switch {
	case (len(r.inWindow) == 0 && !r.lacksSection()) || !r.hasFormatOf(f) || (r.hasEnded() && f.Index > *r.EndIndex):
		return false
	case isSaved:
		return r.hasCopyOf(f) || (f.needsSection() && r.SectionHash == nil)
	case f.Index >= r.getNextIndex():
		return r.leadsTo(f)
	case f.Index == r.First.Index:
		return f.Digest == r.First.Digest
	case f.Index < r.First.Index:
		return canFollow(f.EncoderFile, r.First)
	}
	return canFollow(r.First, f.EncoderFile) && (r.Last.Index < r.newest.Index || f.Index == r.Last.Index || canFollow(f.EncoderFile, r.Last))
}

// hasGapFor reports whether f fits between two of the run's saved files, in the position of a missing one.
func (r *run) hasGapFor(f *file) bool {
	_, isSaved := r.inWindow[f.Index]
	return !isSaved && r.First.Index < f.Index && f.Index < r.newest.Index && r.mayHaveSent(f)
}

// mayEndWith reports whether index can be the run's last file.
func (r *run) mayEndWith(index uint64) bool {
	if r.hasEnded() {
		return index == *r.EndIndex
	}
	return index+1 == r.getNextIndex() || (index >= r.getNextIndex() && r.countMissing(index) < maxInFlightCount)
}

// measureAdvance returns the media time from the end of the newest file to that of f. r must lead to f.
func (r *run) measureAdvance(f *file) time.Duration {
	if r.Last.Duration != 0 && f.Duration != 0 {
		gap, _ := measureGap(r.Last, f.EncoderFile)
		return min(gap, maxAdvance) + f.getDuration()
	}
	return r.estimateDuration(r.countMissing(f.Index) + 1)
}

func (r *run) estimateDuration(fileCount uint64) time.Duration {
	duration := cmp.Or(r.newest.Duration, ownership.DefaultDuration)
	return time.Duration(min(fileCount, uint64(maxAdvance/duration))) * duration
}

// measureLag returns how much later f has arrived than an encoder in real time would have sent it after
// the newest file. It is negative for an early file, and 0 within the uncertainty of dueAt.
func (r *run) measureLag(f *file) time.Duration {
	if r.newestAt.IsZero() {
		return maxAdvance
	}
	origin := f.startedAt.Add(-r.measureAdvance(f))
	return max(origin.Sub(r.newestAt), 0) + min(origin.Sub(r.dueAt), 0)
}

// advanceTo makes f the run's newest file. Requests are only ever delayed, so the earliest of them show the
// encoder's pace. Its clock may be a tenth slower.
func (r *run) advanceTo(f *file) {
	dueAt := f.startedAt
	if !r.newestAt.IsZero() {
		dueAt = timing.GetEarlier(dueAt, r.dueAt.Add(r.measureAdvance(f)*11/10))
	} else if !f.isListed {
		dueAt = dueAt.Add(-maxLateness)
	}
	r.Last, r.newestAt, r.dueAt = f.EncoderFile, f.startedAt, timing.GetLater(dueAt, f.startedAt.Add(-arrivalDelay))
}

// isSilent reports whether the run's next file is overdue or will not come, or it has sent none for maxSilence.
func (r *run) isSilent(maxSilence time.Duration) bool {
	duration := r.Last.Duration
	for distance := range uint64(3) { // A single segment may be short.
		duration = max(duration, r.inWindow[r.newest.Index-distance].Duration)
	}
	return r.hasEnded() || r.newestAt.IsZero() || time.Since(r.newestAt) >= min(duration+paceTolerance, maxSilence)
}

// hasSentSince reports whether the run has saved a file that was clearly sent after instant.
func (r *run) hasSentSince(instant time.Time) bool {
	return r.dueAt.After(instant.Add(paceTolerance))
}
