package hlsupload

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/ingest/health"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// broadcastPrefix marks the broadcasts that any server's HLS ingest may continue or end.
	broadcastPrefix = health.HLSBroadcastPrefix
	// maxRequestDelay bounds how late a request can reach its first node. nginx spends 60 s on each of three.
	maxRequestDelay = 210 * time.Second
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
	// newestAt is the start of the upload of the newest file, or zero if that is unknown.
	newestAt time.Time
	// dueAt is the earliest time at which the encoder can have sent newest, which may have been late.
	dueAt time.Time
	// isInRealTime is true if the newest file has followed its predecessor by at least half of its duration.
	isInRealTime bool
	// isEnding is true if Last has come with EXT-X-ENDLIST, which may still wait for its proof.
	isEnding bool
	// attribution is that of Last in the latest decision.
	attribution attribution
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

// newRunID includes runName, so that a server knows it from the window while etcd is unreachable.
func newRunID(runName uint64) string {
	if runName == 0 {
		return broadcastPrefix + rand.Text()
	}
	return fmt.Sprintf("%s%.12s_%d", broadcastPrefix, rand.Text(), runName)
}

func parseRunName(runID string) uint64 {
	_, suffix, _ := strings.Cut(runID, "_")
	runName, _ := strconv.ParseUint(suffix, 10, 64) // A run without a name has no suffix.
	return runName
}

// addSegment makes saved the newest segment, unless a later one is known.
func (r *run) addSegment(saved metadata.SegmentRecord) {
	if saved.Number <= r.newest.Number {
		return
	}
	previousIndex := max(r.newest.Index, r.First.Index)
	r.newest, r.broadcastID = saved, saved.BroadcastID
	r.recordArrival(decodeStartTime(saved.RequestID), multiplyDuration(saved.Duration, countSteps(previousIndex, saved.Index)))
}

// recordArrival adds a file that ends advance after the previous one. Requests are only ever delayed, so the
// earliest of them show the encoder's pace. Its clock may be a tenth slower.
func (r *run) recordArrival(startedAt time.Time, advance time.Duration) {
	dueAt := startedAt
	r.isInRealTime = startedAt.Sub(r.newestAt) >= advance/2
	if !r.newestAt.IsZero() {
		dueAt = timing.GetEarlier(dueAt, r.dueAt.Add(advance*11/10))
	}
	r.newestAt, r.dueAt = startedAt, timing.GetLater(dueAt, startedAt.Add(-arrivalDelay))
}

// advanceTo makes last the newest file of a run that has saved none.
func (r *run) advanceTo(last metadata.EncoderFile) {
	r.recordArrival(last.StartedAt, measureAdvance(r.First, last))
	r.Last = last
}

// lacksSection reports whether the run can save nothing until its section arrives.
func (r *run) lacksSection() bool { return r.First.IsMP4 && r.SectionHash == nil && !r.hasSaved() }

// isRecent reports whether requests of the run can still arrive. None outlasts the window.
func (r *run) isRecent() bool {
	return len(r.inWindow) > 0 || (!r.hasSaved() && time.Since(r.Last.StartedAt) < encoderIdleTimeout)
}

// isReplacedBy reports whether f names a later run than r.
func (r *run) isReplacedBy(f *file) bool { return r.First.RunName != 0 && f.RunName > r.First.RunName }

func (r *run) hasSaved() bool { return r.newest.Number != 0 }

// hasEnded reports whether the run's playlist has ended, and no later file has disproved that.
func (r *run) hasEnded() bool { return r.EndIndex != nil && r.getNextIndex() <= *r.EndIndex+1 }

// getNextIndex returns the lowest index that the run can still save.
func (r *run) getNextIndex() uint64 {
	if r.hasSaved() {
		return r.newest.Index + 1
	}
	return r.Last.Index
}

// countMissing returns the number of files between the newest one and index, which must be at least getNextIndex.
func (r *run) countMissing(index uint64) uint64 {
	if r.hasSaved() {
		return countSteps(r.newest.Index, index) - 1
	} else if r.lacksSection() { // It has rejected Last.
		return max(countSteps(r.Last.Index, index), 1) - 1
	}
	return countSteps(r.Last.Index, index)
}

func (r *run) hasFormatOf(f *file) bool {
	return r.First.IsMP4 == f.IsMP4 && r.First.RunName == f.RunName && (f.section == nil || r.Section == nil || bytes.Equal(f.section, r.Section))
}

// leadsTo reports whether f lies on the run's timeline, after all of its saved files.
func (r *run) leadsTo(f *file) bool {
	switch {
	case !r.hasFormatOf(f) || f.Index < r.getNextIndex() || r.attribution.excludes(f.attribution):
		return false
	case !r.hasSaved() && f.Index == r.Last.Index:
		return f.Digest == r.Last.Digest
	case r.countMissing(f.Index) > 0 && r.BitrateBps != 0 && f.body != nil && r.BitrateBps != f.bitrateBps:
		return false
	}
	return canFollow(r.Last, f.EncoderFile)
}

// hasCopyOf reports whether f has the index and bytes of one of the run's segments in the window.
func (r *run) hasCopyOf(f *file) bool {
	saved, isSaved := r.inWindow[f.Index]
	return isSaved && r.First.RunName == f.RunName && saved.Digest == f.SavedDigest
}

// mayHaveSent reports whether f can be a late or repeated file of the run.
func (r *run) mayHaveSent(f *file) bool { return !r.hasPassedLongBefore(f) && r.mayHaveProduced(f) }

// mayHaveProduced is mayHaveSent without the limit of maxRequestDelay.
func (r *run) mayHaveProduced(f *file) bool {
	_, isSaved := r.inWindow[f.Index]
	switch {
	case !r.isRecent() || !r.hasFormatOf(f) || (r.hasEnded() && f.Index > *r.EndIndex):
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

// hasPassedLongBefore reports whether the run has reached the index of f, or stopped, too long before f for any delay.
func (r *run) hasPassedLongBefore(f *file) bool {
	passedAt, passedIndex := r.newestAt, r.newest.Index
	for index, saved := range r.inWindow {
		if f.Index <= index && index < passedIndex {
			passedAt, passedIndex = decodeStartTime(saved.RequestID), index
		}
	}
	return !passedAt.IsZero() && f.StartedAt.Sub(passedAt) > maxRequestDelay
}

// hasGapFor reports whether f fits between two of the run's saved files, in the position of a missing one.
func (r *run) hasGapFor(f *file) bool {
	_, isSaved := r.inWindow[f.Index]
	return !isSaved && r.First.Index < f.Index && f.Index < r.newest.Index && r.mayHaveSent(f)
}

// measureLag returns how much later f has arrived than an encoder in real time would have sent it after
// the newest file. It is negative for an early file, and 0 within the uncertainty of dueAt.
func (r *run) measureLag(f *file) time.Duration {
	if r.newestAt.IsZero() {
		return maxAdvance
	}
	advance := measureAdvance(r.Last, f.EncoderFile)
	if r.Last.Index < r.newest.Index || f.Duration == 0 {
		advance = multiplyDuration(r.newest.Duration, r.countMissing(f.Index)+1)
	}
	origin := f.StartedAt.Add(-advance)
	return max(origin.Sub(r.newestAt), 0) + min(origin.Sub(r.dueAt), 0)
}

// isSilent reports whether the run's next file is overdue or will not come.
func (r *run) isSilent() bool { return r.isSilentSince(r.newestAt) }

// isSilentSince is isSilent for a run whose latest request has started at activeAt.
func (r *run) isSilentSince(activeAt time.Time) bool {
	duration := r.Last.Duration
	for distance := range uint64(3) { // A single segment may be short.
		duration = max(duration, r.inWindow[r.newest.Index-distance].Duration)
	}
	return r.hasEnded() || time.Since(activeAt) >= duration+paceTolerance
}

// hasStopped reports whether the run has ended, or has been silent for twice as long as any of its files in the window lasts.
func (r *run) hasStopped() bool {
	duration := r.Last.Duration
	for _, saved := range r.inWindow {
		duration = max(duration, saved.Duration)
	}
	return r.hasEnded() || time.Since(r.newestAt) >= min(2*duration, media.MaxSegmentDuration)+paceTolerance
}

// hasSentSince reports whether the run has saved a file that was clearly sent after instant.
func (r *run) hasSentSince(instant time.Time) bool {
	return r.dueAt.After(instant.Add(paceTolerance))
}
