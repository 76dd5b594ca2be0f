package hlsupload

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/metadata"
)

// followsOwnStart reports whether c, which does not continue the current run, is the listed first file of another
// unnamed process, or directly follows one of its files. A repetition of the current run's own file is neither.
func (d *decision) followsOwnStart(c *candidate) bool {
	if c.isContinuation || c.RunName != 0 || d.current == nil {
		return false
	} else if c.isFirst() {
		return c.isListed && !d.current.hasCopyOf(c.file) && (!c.needsSection() || d.hasSectionAt(c.StartedAt))
	}
	return d.findRestartPredecessor(c.file) != nil
}

// findRestartPredecessor returns the file before f of a process that has started after the current run's newest file, or nil.
func (d *decision) findRestartPredecessor(f *file) *candidate {
	return d.findCandidate(func(c *candidate) bool {
		return c.hasOwnStart && !c.isObsolete && !c.isListedLast && c.StartedAt.After(d.current.newestAt) && !c.StartedAt.After(f.StartedAt) && c.directlyPrecedes(f)
	})
}

// judgeRestart decides about f, which fits the current run and also follows the files of a later process. If both are running, each
// sends a file with that index, and their series decide. Otherwise one has stopped, and the pace of f and its successor shows which.
// isPending is true until one of those two files has arrived or is overdue.
func (d *decision) judgeRestart(f *file) (isRestart, isPending bool) {
	current, previous := d.current, d.findRestartPredecessor(f)
	isTwin := func(other *file) bool {
		return other.Index == f.Index && other.Digest != f.Digest && other.StartedAt.After(current.newestAt)
	}
	if current.attribution.confirms(f.attribution) || slices.ContainsFunc(d.files, isTwin) {
		return false, false
	} else if previous == nil {
		return false, d.mayHaveOvertakenItsStart(f)
	} else if current.countMissing(f.Index) > 0 {
		return d.findCandidate(func(c *candidate) bool { return c.isContinuation && !c.isObsolete && c.directlyPrecedes(f) }) == nil, false
	}
	var nextLag time.Duration
	if index := slices.IndexFunc(d.files, f.directlyPrecedes); index >= 0 {
		nextLag = measureLagBetween(f, d.files[index])
	} else if time.Since(f.StartedAt) < min(f.getDuration()+paceTolerance, arrivalDelay) {
		return false, true
	}
	lag := measureLagBetween(previous.file, f)
	deviation := max(current.measureLag(f).Abs(), nextLag.Abs())
	isInBurst := -lag > f.getDuration()/2 // A live input starts with its buffer, and then continues in real time.
	return min(lag.Abs(), (nextLag-lag).Abs()) < deviation || (isInBurst && previous.isFirst()), false
}

// rememberRestart stores in c, if it fits the current run without a gap, whether the waiting file before it shows a later process.
// Without etcd that process cannot start its run, and the request of that file times out first. c would then be saved without a discontinuity.
func (d *decision) rememberRestart(c *candidate) {
	if d.current == nil || !d.current.leadsTo(c.file) || d.current.countMissing(c.Index) > 0 {
		return
	}
	if slices.ContainsFunc(d.files, c.directlyFollows) {
		isProof := func(other *candidate) bool {
			// The request that has saved the newest file leaves the queue only after its turn.
			isLater := other.StartedAt.After(d.current.newestAt) && !hasSameNonce(other.RequestID, d.current.newest.RequestID)
			return isLater && !other.isContinuation && other.isProved && !other.isObsolete && !other.isCopy && c.directlyFollows(other.file)
		}
		if c.replacedRunID = ""; !c.isContinuation && d.findCandidate(isProof) != nil {
			c.replacedRunID = d.current.ID
		}
	}
}

// isRememberedRestart reports whether f, which fits the current run, has followed a file of a later process that no longer waits.
func (d *decision) isRememberedRestart(f *file) bool {
	return f.replacedRunID == d.current.ID && !slices.ContainsFunc(d.files, f.directlyFollows)
}

// mayHaveOvertakenItsStart reports whether the continuation f can be a fragment of a burst whose earlier requests are about to arrive.
func (d *decision) mayHaveOvertakenItsStart(f *file) bool {
	waitTime := time.Since(f.receivedAt)
	if !f.needsSection() || f.RunName != 0 || !d.current.hasSaved() || waitTime >= listingTimeout {
		return false
	}
	isBetween := func(instant time.Time) bool { return instant.After(d.current.newestAt) && !instant.After(f.StartedAt) }
	return waitTime < pollInterval ||
		slices.ContainsFunc(d.listNewSections(false), func(section metadata.InitializationSection) bool { return isBetween(section.CompletedAt) }) ||
		d.findCandidate(func(c *candidate) bool {
			return !c.isContinuation && !d.current.hasCopyOf(c.file) && isBetween(c.StartedAt) && c.precedes(f)
		}) != nil
}

// measureLagBetween returns how much later than in real time later has followed earlier.
func measureLagBetween(earlier, later *file) time.Duration {
	return later.StartedAt.Sub(earlier.StartedAt) - measureAdvance(earlier.EncoderFile, later.EncoderFile)
}
