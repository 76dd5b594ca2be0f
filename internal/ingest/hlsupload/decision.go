package hlsupload

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/media"
)

const (
	// reorderDelay is how long a file waits for a predecessor whose request has not begun.
	reorderDelay = 2 * time.Second
	// arrivalDelay is how long a file waits for a predecessor whose body is arriving.
	arrivalDelay = 8 * time.Second
	// maxDecisionDelay leaves a part of saveTimeout for the save.
	maxDecisionDelay = 10 * time.Second
)

type verdict int

const (
	verdictWait verdict = iota
	verdictContinue
	verdictStart
	// verdictDrop is for a late or repeated file.
	verdictDrop
)

// decision is the state in which a file gets its verdict. It does no I/O.
//
// ffmpeg does not name its run, and a restart repeats the indexes, the timestamps and perhaps the bytes of the
// previous run. So there is one rule. A file continues the current run if it lies on that run's timeline and is
// not early. Any other file takes effect only after the current run has become silent, and, if it can be a late
// or repeated file of a known run, only after its successors have shown that its encoder runs.
type decision struct {
	*history
	backlog      backlog
	openPlaylist openPlaylist
}

func (d decision) judgeFile(f *file) verdict {
	for _, waiting := range d.backlog.files {
		if d.isOnPace(waiting) {
			waiting.timelyRunID = d.current.ID // The saves of a backlog must not make it early.
		}
	}
	waitTime, isContinuation, isTimely := time.Since(f.receivedAt), d.isContinuation(f), d.isTimely(f)
	if isTimely && d.current.countMissing(f.Index) == 0 && !d.followsUnknownRun(f) {
		if d.mayHaveRival(f) {
			return verdictWait
		}
		return verdictContinue
	}
	if d.backlog.findFile(func(other *file) bool { return d.goesBefore(other, f) }) != nil {
		return verdictWait
	}
	if !isTimely && d.current != nil && (d.current.hasSentSince(f.startedAt) || d.isRetryOfNewest(f)) {
		return verdictDrop
	}
	// After each save, another server may have the next file of a backlog.
	isAfterSave := isContinuation && time.Since(d.advancedAt) < listingTimeout && waitTime < maxDecisionDelay+reorderDelay
	if waitTime < d.computeReorderDelay(f, isContinuation) || isAfterSave {
		return verdictWait
	}
	isProved, maxSilence := true, arrivalDelay
	if d.current != nil && d.current.hasGapFor(f) {
		isProved = false // An overtaken backlog has any length and pace. A new run starts once it has left the gap.
	} else if d.mayBeStale(f) {
		isProved, maxSilence = d.collectSeries(f).provesEncoder() || (f.isFirst() && f.isListed && !d.canAwaitSuccessor(f)), maxAdvance
	} else if len(d.backlog.files) >= maxTicketCount/2 {
		maxSilence = 0 // Short segments would fill the queue.
	}
	switch isAccepted := isTimely || (isProved && (d.current == nil || d.current.isSilent(maxSilence))); {
	case isTimely && d.mayHaveRival(f):
	case isAccepted && isContinuation:
		return verdictContinue
	case isAccepted:
		return verdictStart
	case waitTime >= maxDecisionDelay, !isProved && !f.isListedFirst && waitTime >= (provingFileCount-1)*f.getDuration()+reorderDelay:
		return verdictDrop
	}
	return verdictWait
}

// isOnPace reports whether f continues the current run at the right time, or later if no other run can have sent it.
func (d decision) isOnPace(f *file) bool {
	if !d.isContinuation(f) || d.isCopyOfEarlierRun(f) {
		return false
	}
	lag := d.current.measureLag(f)
	// Until then, the successor of f waits for it.
	return lag >= -paceTolerance && (lag <= f.getDuration()+reorderDelay || !d.isContested(f))
}

// isTimely reports whether f continues the current run without the evidence of its successors.
func (d decision) isTimely(f *file) bool {
	if !d.isContinuation(f) || (!f.isListed && d.isCopyOfEarlierRun(f)) || (d.current.hasSentSince(f.startedAt) && d.isContested(f)) {
		return false
	}
	isNext, hasPlaylists := d.current.countMissing(f.Index) == 0, time.Since(d.openPlaylist.receivedAt) < media.MaxSegmentDuration
	return f.timelyRunID == d.current.ID || (isNext && (f.isListed || !hasPlaylists || !d.isInFlightOfEarlierRun(f) || f.Index == d.current.First.Index))
}

// isContinuation reports whether f can be saved in the current run. After the end of that run, or the
// section of another, a file that is off pace belongs to a run whose earlier files were lost.
func (h *history) isContinuation(f *file) bool {
	current := h.current
	switch {
	case current == nil || !current.leadsTo(f):
		return false
	case current.hasEnded():
		return f.Index > *current.EndIndex && current.measureLag(f).Abs() <= paceTolerance
	case h.hasSectionOfNextRun(f):
		return f.FragmentNumber != 0 && current.measureLag(f) <= paceTolerance
	}
	return true
}

// hasSectionOfNextRun reports whether another section has arrived at the end of the current run's files.
func (h *history) hasSectionOfNextRun(f *file) bool {
	unclaimed, current := h.record.Unclaimed, h.current
	return f.needsSection() && unclaimed != nil && current.hasSaved() && current.newest.Number <= unclaimed.NewestNumber+1 &&
		bytes.Equal(unclaimed.KeyDigest, current.KeyDigest) && !bytes.Equal(unclaimed.Body, current.Section)
}

// mayBeStale reports whether f can be a late or repeated file of a known run.
func (h *history) mayBeStale(f *file) bool {
	if h.isRetryWithSection(f) {
		return false
	}
	if slices.ContainsFunc(h.earlier, func(other *run) bool { return other.mayHaveSent(f) }) {
		return true
	}
	return h.current != nil && h.current.mayHaveSent(f) && !h.isContinuation(f) && (f.FragmentNumber != 0 || !h.hasSectionOfNextRun(f))
}

// isRetryWithSection reports whether f was rejected for lack of a section, and has now arrived with one.
func (h *history) isRetryWithSection(f *file) bool {
	current, unclaimed := h.current, h.record.Unclaimed
	return current != nil && current.lacksSection() && unclaimed != nil && f.sectionRequestID == unclaimed.RequestID &&
		(f.Digest == current.First.Digest || f.Digest == current.Last.Digest)
}

// canAwaitSuccessor reports whether a run has saved f, and the same input would give the next file within maxDecisionDelay.
func (h *history) canAwaitSuccessor(f *file) bool {
	return slices.ContainsFunc(h.listRuns(), func(source *run) bool {
		return source.hasCopyOf(f) && cmp.Or(source.inWindow[f.Index+1].Duration, source.inWindow[f.Index].Duration)+reorderDelay <= maxDecisionDelay
	})
}

// findRivalRun returns an earlier run that can have sent f and that matches, or nil. It omits a run
// whose output the current one repeats, because their files are interchangeable.
func (h *history) findRivalRun(f *file, matches func(*run) bool) *run {
	for _, other := range h.earlier {
		previous, isSaved := other.inWindow[h.current.newest.Index]
		isRepeated := (other.First.Digest == h.current.First.Digest && other.hasCopyOf(f)) || (isSaved && previous.Digest == h.current.newest.Digest)
		if !isRepeated && other.mayHaveSent(f) && matches(other) {
			return other
		}
	}
	return nil
}

func (h *history) isContested(f *file) bool {
	return h.findRivalRun(f, func(*run) bool { return true }) != nil
}

// isInFlightOfEarlierRun reports whether an earlier run has a gap at the position of f, or has stopped just before it.
func (h *history) isInFlightOfEarlierRun(f *file) bool {
	return h.findRivalRun(f, func(other *run) bool { return f.Index < other.getNextIndex() || other.mayEndWith(f.Index) }) != nil
}

func (h *history) isCopyOfEarlierRun(f *file) bool {
	return h.current.hasSaved() && h.findRivalRun(f, func(other *run) bool { return other.hasCopyOf(f) }) != nil
}

// isRetryOfNewest reports whether f is the newest segment again. If that is also the first file of a
// restart on the same input, the later files continue it.
func (d decision) isRetryOfNewest(f *file) bool {
	return !d.current.hasEnded() && f.Index == d.current.newest.Index && d.current.hasCopyOf(f) && !d.collectSeries(f).provesEncoder()
}

// followsUnknownRun reports whether f, which fits the current run, is the successor of waiting files that fit no known run.
// It is not if it keeps the current run's pace better than theirs, as when two encoders send at once.
func (d decision) followsUnknownRun(f *file) bool {
	head := f
	for previous := f; previous != nil; {
		head = previous
		previous = d.backlog.findFile(func(other *file) bool {
			return other.directlyPrecedes(head) && other.startedAt.Before(head.startedAt.Add(paceTolerance))
		})
	}
	if head == f || d.isContinuation(head) || d.mayBeStale(head) {
		return false
	}
	interval, advance := f.startedAt.Sub(head.startedAt), time.Duration(countSteps(head.Index, f.Index))*f.getDuration()
	isBurst := interval < advance/8
	return isBurst || (interval-advance).Abs() < d.current.measureLag(f).Abs()
}

// mayHaveRival reports whether f, which is next in the current run, must wait for another file with its index.
// If an earlier run's file can be in flight too, the one that is listed, or else nearest to the current run's pace, wins.
func (d decision) mayHaveRival(f *file) bool {
	if d.current.newestAt.IsZero() || !d.isInFlightOfEarlierRun(f) {
		return false
	}
	measureDeviation := func(rival *file) time.Duration {
		return rival.startedAt.Sub(d.current.newestAt) - d.current.measureAdvance(rival)
	}
	if d.backlog.findFile(func(other *file) bool {
		return other.Index == f.Index && d.isTimely(other) && (other.isListed && !f.isListed ||
			other.isListed == f.isListed && measureDeviation(other).Abs() < measureDeviation(f).Abs())
	}) != nil {
		return true
	}
	if f.isListed { // The playlist may have overtaken its file.
		return time.Since(f.receivedAt) < listingTimeout+paceTolerance
	}
	return time.Since(d.current.newestAt) < d.current.measureAdvance(f)+paceTolerance && time.Since(f.receivedAt) < maxLateness
}

// leadsTo reports whether earlier and later can be files of one run. Without its playlist, a copy of a known run's
// file does not lead to one that differs from that run's, except from its last, which the encoder has cut short.
func (d decision) leadsTo(earlier, later *file) bool {
	return earlier.precedes(later) && !slices.ContainsFunc(d.listRuns(), func(source *run) bool {
		_, isSaved := source.inWindow[later.Index]
		return !earlier.isListed && isSaved && later.Index != source.newest.Index && source.hasCopyOf(earlier) && !source.hasCopyOf(later)
	})
}

// goesBefore reports whether f must wait for the verdict of other.
func (d decision) goesBefore(other, f *file) bool {
	isOtherContinuation := d.isContinuation(other)
	switch {
	case d.isContinuation(f):
		return other.precedes(f) && (d.isTimely(other) || (isOtherContinuation && !d.isTimely(f)) || d.followsUnknownRun(f))
	case isOtherContinuation: // The backlog of the current run precedes the next run.
		return other.startedAt.Before(f.startedAt) && d.isTimely(other) && !d.followsUnknownRun(other)
	case other.Index == f.Index:
		return other.startedAt.Before(f.startedAt) && !d.mayBeStale(other)
	}
	return d.leadsTo(other, f)
}

// computeReorderDelay returns how long f waits for a predecessor that has not arrived.
func (d decision) computeReorderDelay(f *file, isContinuation bool) time.Duration {
	var firstIndex uint64
	if isContinuation {
		firstIndex = d.current.getNextIndex()
	}
	switch {
	case f.isFirst(), !isContinuation && d.current != nil && d.current.getNextIndex() == f.Index && !d.backlog.isArriving(0, f.Index):
		return 0
	case d.backlog.isArriving(firstIndex, f.Index):
		return arrivalDelay
	}
	return reorderDelay
}

// judgeEnd decides whether a playlist with EXT-X-ENDLIST and the last file lastIndex ends the current run. The
// rule is that of judgeFile: unless only the current run can have sent it, that run must be silent.
func (d decision) judgeEnd(lastIndex uint64, receivedAt time.Time) verdict {
	current, waitTime := d.current, time.Since(receivedAt)
	isOwnFile := func(f *file) bool { return f.Index <= lastIndex && f.startedAt.Before(receivedAt.Add(reorderDelay)) }
	if d.backlog.findFile(isOwnFile) != nil || (waitTime < arrivalDelay && d.backlog.isArriving(0, lastIndex+1)) {
		return verdictWait
	}
	isComplete := current != nil && current.hasSaved() && current.newest.Index == lastIndex
	mayBeStale := slices.ContainsFunc(d.earlier, func(other *run) bool {
		return (len(other.inWindow) > 0 || other.lacksSection()) && other.mayEndWith(lastIndex)
	})
	switch {
	case isComplete && !mayBeStale && !current.hasEnded():
		return verdictContinue
	case waitTime < reorderDelay: // The playlist may have overtaken the only file of a run.
		return verdictWait
	case current == nil || current.getNextIndex() > lastIndex+1 || current.hasSentSince(receivedAt.Add(paceTolerance)):
		return verdictDrop
	case current.hasEnded() && *current.EndIndex != lastIndex, mayBeStale && !d.mayEndNow(lastIndex, receivedAt):
		return verdictDrop
	case current.isSilent(arrivalDelay):
		return verdictContinue
	}
	return verdictWait
}

// mayEndNow reports whether the current run can have ended with the file lastIndex at receivedAt.
func (d decision) mayEndNow(lastIndex uint64, receivedAt time.Time) bool {
	current, open := d.current, d.openPlaylist
	isEarly := lastIndex >= current.getNextIndex() && (current.newestAt.After(receivedAt.Add(paceTolerance)) ||
		receivedAt.Before(current.dueAt.Add(current.estimateDuration(current.countMissing(lastIndex)))))
	// ffmpeg sends one playlist for each file, and none after the last.
	isRefuted := open.receivedAt.After(receivedAt.Add(paceTolerance)) || (open.lastIndex == lastIndex && open.receivedAt.After(current.dueAt.Add(-paceTolerance)))
	return current.mayEndWith(lastIndex) && !isEarly && !isRefuted
}
