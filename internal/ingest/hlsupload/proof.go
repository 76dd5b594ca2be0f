package hlsupload

import (
	"cmp"
	"slices"
	"time"
)

// provingFileCount consecutive files are too many to be late or repeated requests.
const provingFileCount = 3

// isSuspect reports whether f can be a late or repeated file of a known run. For a continuation only earlier runs
// count, and none if the current run repeats the output of one that has f, because their files are interchangeable.
func (h *history) isSuspect(f *file, isContinuation bool) bool {
	current := h.current
	if current == nil {
		return false
	} else if !isContinuation {
		// Such a file may have lost its index to a late one.
		isDisplaced := f.Index == current.newest.Index && !f.isFirst() && current.hasFormatOf(f) && f.StartedAt.Sub(current.newestAt).Abs() <= paceTolerance
		return isDisplaced || slices.ContainsFunc(h.listRuns(), func(other *run) bool { return other.mayHaveSent(f) })
	}
	isRepeated := func(other *run) bool {
		previous, isSaved := other.inWindow[current.newest.Index]
		return other.hasCopyOf(f) && (other.First.Digest == current.First.Digest || (isSaved && previous.Digest == current.newest.Digest))
	}
	return !slices.ContainsFunc(h.earlier, isRepeated) && slices.ContainsFunc(h.earlier, func(other *run) bool { return other.mayHaveSent(f) })
}

// proveCandidates proves the continuations of the current run, or the other files. What a late or repeated
// request cannot imitate is a running encoder: its playlists, its pace, or a series of consecutive files.
func (d *decision) proveCandidates(isContinuation bool) {
	candidates := slices.DeleteFunc(slices.Clone(d.candidates), func(c *candidate) bool {
		return c.isObsolete || c.isContinuation != isContinuation || (isContinuation && d.isAheadOfRealTimeRun(c)) || (d.hasLowerName(c.file) && !d.current.hasStopped())
	})
	findNext := func(c *candidate) *candidate {
		if index := slices.IndexFunc(candidates, func(next *candidate) bool { return d.isSeriesLink(c, next) }); index >= 0 {
			return candidates[index]
		}
		return nil
	}
	for _, c := range candidates {
		c.isProved = c.isProved || (isContinuation && d.isOfCurrentRun(c)) || (!isContinuation && d.isFirstOfNewRun(c))
	}
	for _, first := range candidates {
		series := []*candidate{first}
		for next := findNext(first); next != nil; next = findNext(next) {
			series = append(series, next)
		}
		if slices.ContainsFunc(series, func(c *candidate) bool { return c.isProved }) && !first.isProved || d.provesEncoder(series) {
			for _, c := range series {
				c.isProved = true
			}
		}
	}
}

// isAheadOfRealTimeRun reports whether the suspect continuation c is early for a run that has shown no such speed,
// and whose own next file is not overdue. It can be the backlog of a paused node.
func (d *decision) isAheadOfRealTimeRun(c *candidate) bool {
	current := d.current
	if !c.isSuspect || !current.hasSaved() || current.measureLag(c.file) >= -paceTolerance || current.isSilent() || (c.isLocal && time.Since(c.receivedAt) >= arrivalDelay) {
		return false
	}
	if current.newest.Index == current.First.Index {
		return d.findCandidate(func(next *candidate) bool {
			return next.isContinuation && current.countMissing(next.Index) == 0 && current.measureLag(next.file) < -paceTolerance
		}) == nil
	}
	return current.isInRealTime
}

// isOfCurrentRun reports whether the current run has sent its continuation c. The next file counts unless it is off pace and lacks
// the playlist that the run sends after each. One that is early or equals a rival's file first leaves time for another with its index.
func (d *decision) isOfCurrentRun(c *candidate) bool {
	current := d.current
	lag := current.measureLag(c.file)
	isOnTime := lag >= -paceTolerance && lag <= c.getDuration()+reorderDelay // Until then, its successor waits for it.
	lacksPlaylist := !c.isListed && d.open.startedAt.After(current.First.StartedAt.Add(-paceTolerance))
	switch {
	case !current.hasSaved() && c.Index == current.First.Index:
		return true
	case d.mayNeedLostSection(c.file):
		return false
	case current.countMissing(c.Index) > 0:
		hasPace := current.newestAt.Sub(current.dueAt) < arrivalDelay
		return isOnTime && hasPace && !c.isCopy
	case d.continuesBurst(c):
		return true
	case c.isCopy:
		return !lacksPlaylist && d.hasOutwaitedCurrentRun(c) && !d.hasOtherFormat(c)
	}
	return isOnTime || (d.hasOutwaitedCurrentRun(c) && (lag < 0 || !lacksPlaylist))
}

// continuesBurst reports whether the current run is faster than real time, and its next file c has come as fast, with
// its playlist and before any other file.
func (d *decision) continuesBurst(c *candidate) bool {
	current := d.current
	isBetween := func(other *candidate) bool {
		return other.StartedAt.After(current.newestAt) && other.StartedAt.Before(c.StartedAt)
	}
	return current.hasSaved() && !current.isInRealTime && !current.isEnding && c.isListed && c.StartedAt.Sub(current.newestAt).Abs() < c.getDuration()/2 &&
		d.findCandidate(isBetween) == nil && !d.hasOtherFormat(c)
}

// isFirstOfNewRun reports whether c is a first file that has come with a section, or at the pace of a later file that fits no known run.
func (d *decision) isFirstOfNewRun(c *candidate) bool {
	isOwnFile := func(later *candidate) bool {
		return !later.isSuspect && !later.isContinuation && c.precedes(later.file) && (later.StartedAt.Sub(c.StartedAt)-measureAdvance(c.EncoderFile, later.EncoderFile)).Abs() <= paceTolerance
	}
	return c.isFirst() && !c.isCopy && !d.hasLowerName(c.file) && ((c.needsSection() && d.hasSectionAt(c.StartedAt)) || d.findCandidate(isOwnFile) != nil)
}

// isSeriesLink reports whether one running encoder can have sent next directly after c.
func (d *decision) isSeriesLink(c, next *candidate) bool {
	if !c.directlyPrecedes(next.file) {
		return false
	}
	interval := next.StartedAt.Sub(c.StartedAt)
	lag, isListed := interval-next.getDuration(), c.isListed && next.isListed
	if c.isCopy != next.isCopy { // Two inputs can share a file, such as a black one.
		return (lag.Abs() <= paceTolerance || (isListed && interval >= 0)) && !d.hasOtherFormat(c) && !d.hasOtherFormat(next)
	}
	return interval >= -paceTolerance && (lag <= paceTolerance || isListed || (c.isCopy && lag <= saveTimeout))
}

// provesEncoder reports whether series shows a running encoder although all of its files are suspect.
// A node that resumes from a pause sends old files in one burst, and an overtaken backlog has any pace.
func (d *decision) provesEncoder(series []*candidate) bool {
	first, last := series[0], series[len(series)-1]
	if first.isContinuation {
		return len(series) >= provingFileCount && !d.mayNeedLostSection(last.file)
	}
	if d.current != nil && d.current.hasGapFor(last.file) {
		return false
	}
	hasFirst := first.isFirst() || slices.ContainsFunc(d.listRuns(), func(source *run) bool { return source.First.Index == first.Index })
	hasFirst = hasFirst && !d.hasLowerName(first.file)
	advance, interval := measureAdvance(first.EncoderFile, last.EncoderFile), last.StartedAt.Sub(first.StartedAt)
	if hasFirst && first.isListed && last.isListed && (len(series) > 1 || last.isListedLast) {
		return true
	} else if len(series) < provingFileCount {
		original, _ := d.findOriginal(last.file)
		return len(series) > 1 && hasFirst && first.isCopy && (interval-cmp.Or(original.Duration, advance)).Abs() <= paceTolerance
	}
	return hasFirst || interval >= advance/time.Duration(provingFileCount)
}
