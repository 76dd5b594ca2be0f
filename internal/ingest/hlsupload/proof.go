package hlsupload

import (
	"cmp"
	"slices"
	"time"
)

// provingFileCount consecutive files are too many to be late or repeated requests.
const provingFileCount = 3

// listRivals returns the known runs of which f can be a late or repeated file. For a continuation it omits
// the current run, and a run whose output the current one repeats, because their files are interchangeable.
func (h *history) listRivals(f *file, isContinuation bool) []*run {
	return slices.DeleteFunc(h.listRuns(), func(other *run) bool {
		if !isContinuation {
			return !other.mayHaveSent(f)
		}
		previous, isSaved := other.inWindow[h.current.newest.Index]
		isRepeated := (other.First.Digest == h.current.First.Digest && other.hasCopyOf(f)) || (isSaved && previous.Digest == h.current.newest.Digest)
		return other == h.current || isRepeated || !other.mayHaveSent(f)
	})
}

// proveCandidates proves the continuations of the current run, or the other files. What a late or repeated
// request cannot imitate is a running encoder: the pace of the current run, or a series of consecutive files.
func (d *decision) proveCandidates(isContinuation bool) {
	candidates := slices.DeleteFunc(slices.Clone(d.candidates), func(c *candidate) bool { return c.isObsolete || c.isContinuation != isContinuation })
	findNext := func(c *candidate) *candidate {
		if index := slices.IndexFunc(candidates, func(next *candidate) bool { return d.isSeriesLink(c, next) }); index >= 0 {
			return candidates[index]
		}
		return nil
	}
	for _, c := range candidates {
		c.isProved = c.isProved || (isContinuation && d.isOnTime(c)) || (!isContinuation && d.isFirstOfNewRun(c))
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

// isOnTime reports whether the continuation c has arrived when the current run should send it. One that is
// early or equals a rival's file first leaves time for another file with its index.
func (d *decision) isOnTime(c *candidate) bool {
	lag, isNext := d.current.measureLag(c.file), d.current.countMissing(c.Index) == 0
	switch {
	case !d.current.hasSaved() && c.Index == d.current.First.Index:
		return true
	case !isNext && d.current.newestAt.Sub(d.current.dueAt) >= arrivalDelay: // The run has lost its pace.
		return false
	case c.isCopy:
		return lag.Abs() <= paceTolerance && isNext && c.isListed && d.current.isSilent() && !d.hasOtherFormat(c)
	case lag < -paceTolerance:
		return isNext && d.current.isSilent()
	}
	return lag <= c.getDuration()+reorderDelay && !d.mayNeedLostSection(c.file) // Until then, its successor waits for it.
}

// isFirstOfNewRun reports whether c is a first file that has come with a section, or at the pace of a later file that fits no known run.
func (d *decision) isFirstOfNewRun(c *candidate) bool {
	isOwnFile := func(later *candidate) bool {
		return !later.isSuspect && !later.isContinuation && c.precedes(later.file) && (later.StartedAt.Sub(c.StartedAt)-measureAdvance(c.EncoderFile, later.EncoderFile)).Abs() <= paceTolerance
	}
	return c.isFirst() && !c.isCopy && ((c.needsSection() && d.hasSectionAt(c.StartedAt)) || d.findCandidate(isOwnFile) != nil)
}

// isSeriesLink reports whether one running encoder can have sent next directly after c.
func (d *decision) isSeriesLink(c, next *candidate) bool {
	if countSteps(c.Index, next.Index) != 1 || !c.precedes(next.file) {
		return false
	}
	interval := next.StartedAt.Sub(c.StartedAt)
	switch lag := interval - next.getDuration(); {
	case c.isCopy && next.isCopy: // Their encoder may stall.
		return interval >= -paceTolerance && lag <= saveTimeout
	case c.isCopy || next.isCopy: // Two inputs can share a file, such as a black one.
		return lag.Abs() <= paceTolerance && !d.hasOtherFormat(c) && !d.hasOtherFormat(next)
	default:
		return interval >= -paceTolerance && lag <= paceTolerance
	}
}

// provesEncoder reports whether series shows a running encoder although all of its files are suspect.
// A node that resumes from a pause sends old files in one burst, and an overtaken backlog has any pace.
func (d *decision) provesEncoder(series []*candidate) bool {
	first, last := series[0], series[len(series)-1]
	if first.isContinuation {
		return len(series) >= provingFileCount && !d.mayNeedLostSection(last.file)
	}
	if len(series) == 1 || (d.current != nil && d.current.hasGapFor(last.file)) {
		return false
	}
	hasFirst := first.isFirst() || slices.ContainsFunc(d.listRuns(), func(source *run) bool { return source.First.Index == first.Index })
	advance, interval := measureAdvance(first.EncoderFile, last.EncoderFile), last.StartedAt.Sub(first.StartedAt)
	if len(series) < provingFileCount {
		original, _ := d.findOriginal(last.file)
		return hasFirst && first.isCopy && (interval-cmp.Or(original.Duration, advance)).Abs() <= paceTolerance
	}
	return hasFirst || interval >= advance/time.Duration(provingFileCount)
}
