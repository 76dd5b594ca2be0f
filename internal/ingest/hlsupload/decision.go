package hlsupload

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// reorderDelay is how long a file waits for a predecessor whose request has not begun.
	reorderDelay = 2 * time.Second
	// arrivalDelay is how long a file waits for a predecessor whose body is arriving, for its section, or for proof.
	arrivalDelay = 8 * time.Second
	// paceTolerance is how far the start of a request may deviate from the time that its timestamps predict.
	paceTolerance = time.Second
)

// candidate is a file that is not saved, and what the facts say about its run.
type candidate struct {
	*file
	// isLocal is true if its request waits at this server. Otherwise only the record has it, without a body.
	isLocal bool
	// isContinuation is true if the current run is the one that it fits best.
	isContinuation bool
	// isCopy is true if it has the index and bytes of a segment in the window.
	isCopy bool
	// isSuspect is true if it can be a late or repeated file of a known run.
	isSuspect bool
	// isObsolete is true if it can no longer be saved.
	isObsolete bool
	// isProved is true if it is not suspect, or if other facts show that its encoder has just sent it.
	isProved bool
	// hasOwnStart is true if it and its predecessors lead back to the first file of another process than the current run's.
	hasOwnStart bool
	// isPending is true while the file that will show its run is not overdue.
	isPending bool
	// isInBurst is true if it has followed a file of another run than the current one faster than in real time.
	isInBurst bool
	// burstInterval is the time between the two.
	burstInterval time.Duration
}

// decision orders the files that are not saved. It does no I/O, and depends only on the window, the record
// in etcd and the requests, so every server reaches the same result. The rule has three parts:
//
//  1. A file belongs to a run if its name, index, timestamps and counters continue that run's. If they continue
//     several runs, the one whose pace it keeps best has sent it. senderTracker separates encoders that send at the same time.
//  2. A file that can be a late or repeated one of a known run has no effect without proof (see proof.go).
//  3. The current run's files are saved in the order of their indexes. Once it is silent, the other runs
//     follow in the order of their requests. A file that it has outlasted is dropped.
type decision struct {
	*history
	backlog backlog
	// files, and the candidates among them, are in the order of their indexes, and then of their requests.
	files      []*file
	candidates []*candidate
	// sections has the initialization sections that no run has claimed.
	sections []metadata.InitializationSection
	// open is the latest playlist without EXT-X-ENDLIST at this server.
	open openPlaylist
	// relistedAt is the start of a second playlist that ends with the index of the current run's newest file, or zero.
	relistedAt time.Time
	changed    <-chan struct{} // Identifies the state of the queue.
	madeAt     time.Time
}

// getDecision returns the decision for the present history and queue. The requests that wait share it for a moment,
// because its cost is quadratic in their number.
func (e *encoder) getDecision() *decision {
	changed := e.queue.getChanged()
	if cached := e.decision; cached != nil && cached.history == e.history && cached.changed == changed && time.Since(cached.madeAt) < pollInterval/2 {
		return cached
	}
	d := &decision{history: e.history, backlog: e.queue.copyBacklog(), sections: e.listSections(), open: e.listings.getOpenPlaylist(), changed: changed, madeAt: time.Now()}
	e.decision = d
	if d.current != nil {
		d.relistedAt = e.listings.findSecondListing(d.current.newest.Index, d.current.newestAt)
	}
	e.addCandidates(d)
	d.proveCandidates(false)
	for _, c := range d.candidates {
		if previous := d.findPredecessorInOtherRun(c); previous != nil {
			c.isContinuation, c.isProved, c.isObsolete, c.isPending = false, true, d.isOutlasted(c.file), false
			c.burstInterval, c.isInBurst = measureBurstInterval(previous, c)
		}
		for _, previous := range d.candidates {
			if !c.isContinuation && !previous.isContinuation && previous.isProved && previous.directlyPrecedes(c.file) && previous.StartedAt.Before(c.StartedAt) {
				c.FirstStartedAt = cmp.Or(previous.FirstStartedAt, c.FirstStartedAt)
			}
		}
	}
	d.proveCandidates(true)
	for _, c := range d.candidates { // The current run's own file with that index may follow.
		c.isProved = c.isProved && (!c.isContinuation || !d.current.attribution.disputes(c.attribution) || d.hasOutwaitedCurrentRun(c))
		d.rememberRestart(c)
	}
	return d
}

// addCandidates gives d the files that wait at this server or in the record, with what their playlists and series say.
func (e *encoder) addCandidates(d *decision) {
	files := slices.Clone(d.backlog.files)
	for _, recorded := range d.record.Waiting {
		if !isForgotten(recorded) && !slices.ContainsFunc(d.backlog.files, func(local *file) bool { return local.isRequest(recorded) }) {
			files = append(files, &file{EncoderFile: recorded})
		}
	}
	slices.SortFunc(files, func(first, second *file) int {
		return cmp.Or(cmp.Compare(first.Index, second.Index), first.StartedAt.Compare(second.StartedAt))
	})
	for _, f := range files {
		e.listings.markFile(f)
	}
	e.senders.addFiles(d.backlog.files, d.sections)
	for _, source := range d.listRuns() {
		source.attribution = e.senders.getAttribution(source.Last.Index, cmp.Or(source.Last.RequestID, source.newest.RequestID))
	}
	for _, f := range files {
		f.attribution = e.senders.getAttribution(f.Index, f.RequestID)
	}
	d.files = files
	for _, f := range files {
		d.addCandidate(f)
	}
}

func (d *decision) addCandidate(f *file) {
	if _, isSaved := d.findRequest(f); isSaved {
		return
	}
	c := &candidate{file: f, isLocal: f.body != nil}
	if c.isLocal {
		f.updateSavedDigest(d.listRuns())
	}
	if d.isContinuation(f) && !d.isRememberedRestart(f) {
		isRestart, isPending := d.judgeRestart(f)
		c.isContinuation, c.isPending = !isRestart, isPending
	}
	c.hasOwnStart = d.followsOwnStart(c)
	_, c.isCopy = d.findOriginal(f)
	c.isSuspect = d.isSuspect(f, c.isContinuation)
	c.isProved = !c.isSuspect && (!c.isContinuation || !d.mayNeedLostSection(f))
	c.isObsolete = (c.isSuspect || !c.isContinuation) && (d.isOutlasted(f) || (c.isCopy && d.current.dueAt.After(f.StartedAt)))
	isAmbiguous := f.attribution.isAmbiguous() || (f.attribution.isInseparable && f.needsSection() && d.hasSeveralSections())
	if isAmbiguous && f.attribution.alternativeID != 0 && !f.attribution.hasTwin && time.Since(f.StartedAt) < listingTimeout {
		c.isPending, c.isObsolete = true, false
	} else if isAmbiguous {
		c.isContinuation, c.isSuspect, c.isProved, c.isObsolete = false, true, false, true
	} else if f.RunName != 0 && !c.isContinuation {
		d.classifyNamedFile(c)
	}
	d.candidates = append(d.candidates, c)
}

// classifyNamedFile judges a file with a run name that does not continue the current run. If a run with that name has passed
// it over maxRequestDelay ago, a restart can have reused the name. That run has then stopped, and the restart has a first file.
// A file that continues an earlier run can be late too, also if the current run has the same name or none.
func (d *decision) classifyNamedFile(c *candidate) {
	f := c.file
	hasPassed := func(own *run) bool { return own.mayHaveProduced(f) && (own.hasEnded() || !own.leadsTo(f)) }
	isSuperseded := func(own *run) bool { return own.mayHaveProduced(f) && !d.current.isReplacedBy(f) }
	mayBeLate := slices.ContainsFunc(d.listRuns(), hasPassed) || slices.ContainsFunc(d.earlier, isSuperseded)
	c.isSuspect = d.hasLowerName(f) || (mayBeLate && !f.isFirst())
	c.isProved = !c.isSuspect
	c.isObsolete = ((d.hasLowerName(f) || mayBeLate) && d.current.newestAt.After(f.StartedAt)) ||
		slices.ContainsFunc(d.listRuns(), func(own *run) bool { return hasPassed(own) && !own.hasPassedLongBefore(f) })
}

// hasLowerName reports whether f names an earlier run than the current one. Only a series of its files, after that one has stopped, makes it resume.
func (h *history) hasLowerName(f *file) bool {
	return f.RunName != 0 && h.current != nil && h.current.isRecent() && f.RunName < h.current.First.RunName
}

func (d *decision) findCandidate(matches func(*candidate) bool) *candidate {
	if index := slices.IndexFunc(d.candidates, matches); index >= 0 {
		return d.candidates[index]
	}
	return nil
}

// isOutlasted reports whether the current run has saved a file that was clearly sent after f.
func (d *decision) isOutlasted(f *file) bool {
	return d.current != nil && !d.current.isReplacedBy(f) && d.current.hasSentSince(f.StartedAt)
}

// isContinuation reports whether f fits the current run, and no earlier run better. After the end of that
// run, or the section of another, a file that is off pace belongs to a run whose first files were lost.
func (d *decision) isContinuation(f *file) bool {
	current := d.current
	if current == nil || !current.leadsTo(f) || d.predatesCurrentRun(f) {
		return false
	}
	lag := current.measureLag(f)
	follows := func(isContinuation bool) bool {
		return d.findCandidate(func(c *candidate) bool {
			return c.isContinuation == isContinuation && !c.isObsolete && c.directlyPrecedes(f)
		}) != nil
	}
	hasOwnClaim := func(c *candidate) bool { // Another encoder has sent the predecessor since the run's newest file.
		return !c.isContinuation && !c.isCopy && c.isListed && c.StartedAt.After(current.newestAt) && c.StartedAt.Before(f.StartedAt) && c.directlyPrecedes(f)
	}
	switch {
	case current.attribution.confirms(f.attribution) && !current.hasEnded():
		return true
	case (current.hasEnded() || current.isEnding) && follows(false):
		return false
	case lag > paceTolerance && f.RunName == 0 && d.findCandidate(hasOwnClaim) != nil:
		return false
	case current.hasEnded():
		return f.Index > *current.EndIndex && lag.Abs() <= paceTolerance
	case lag.Abs() > paceTolerance && current.countMissing(f.Index) > 0 && d.findDisplacedRun(f) != nil && !follows(true):
		return false
	}
	return lag <= paceTolerance || !d.hasSectionOfNextRun(f)
}

// findDisplacedRun returns the earlier run whose section the fragment f needs, or nil. Without a name, f must keep that run's pace or series.
func (d *decision) findDisplacedRun(f *file) *run {
	for _, other := range slices.Backward(d.earlier) {
		if f.needsSection() && len(other.inWindow) > 0 && !other.hasEnded() && other.leadsTo(f) &&
			(other.attribution.confirms(f.attribution) || (f.RunName == 0 && other.measureLag(f).Abs() <= paceTolerance) || (f.RunName != 0 && f.RunName != d.current.First.RunName)) {
			return other
		}
	}
	return nil
}

// findPredecessorInOtherRun returns a proved file of a run that has not started, which the unnamed c fits better than the current run, or nil.
func (d *decision) findPredecessorInOtherRun(c *candidate) *candidate {
	deviation := paceTolerance
	if c.RunName != 0 || (c.isContinuation && d.current.attribution.confirms(c.attribution)) {
		return nil
	} else if c.isContinuation {
		deviation = min(d.current.measureLag(c.file).Abs(), arrivalDelay)
	} else if (c.isObsolete && c.isSuspect) || (c.isCopy && !c.isProved) {
		return nil
	}
	return d.findCandidate(func(other *candidate) bool {
		if other.isContinuation || !other.isProved || !other.precedes(c.file) {
			return false
		}
		interval, isInBurst := measureBurstInterval(other, c)
		if !isInBurst {
			return (interval - measureAdvance(other.EncoderFile, c.EncoderFile)).Abs() < deviation
		}
		// The files of two encoders can coincide, so one short interval does not outweigh the current run's pace.
		isInOwnSeries := c.isContinuation && c.attribution.senderID == d.current.attribution.senderID && c.attribution.disputes(other.attribution)
		keepsBurstPace := other.isInBurst && interval <= 2*other.burstInterval+pollInterval && !isInOwnSeries
		fitsBetter := deviation > paceTolerance/2 || (d.current.countMissing(c.Index) > 0 && countSteps(other.Index, c.Index) == 1)
		return interval >= 0 && (keepsBurstPace || (fitsBetter && (!c.isContinuation || other.StartedAt.After(d.current.newestAt))))
	})
}

// measureBurstInterval returns the time between the requests of two files of one run, and whether it is under half of the media time.
func measureBurstInterval(earlier, later *candidate) (interval time.Duration, isInBurst bool) {
	interval = later.StartedAt.Sub(earlier.StartedAt)
	return interval, interval < measureAdvance(earlier.EncoderFile, later.EncoderFile)/2
}

// selectNext returns the file that is saved or rejected next, or nil if none is ready.
func (d *decision) selectNext() *candidate {
	var next *candidate
	isUsable := func(c *candidate) bool { return c.isProved && !c.isObsolete && (c.isLocal || c.isCopy) }
	if next = d.findCandidate(func(c *candidate) bool { return isUsable(c) && c.isContinuation }); next == nil {
		for _, c := range d.candidates {
			if isUsable(c) && (next == nil || compareRuns(c, next) < 0) {
				next = c
			}
		}
		if next == nil {
			return nil
		}
		next = cmp.Or(d.findCandidate(func(c *candidate) bool { return isUsable(c) && c.precedes(next.file) }), next)
	}
	isAwaited := func(c *candidate) bool { return c.isPending && (!next.isContinuation || c.Index <= next.Index) }
	if time.Since(next.receivedAt) < d.computeDelay(next) || d.findCandidate(isAwaited) != nil {
		return nil
	}
	return next
}

// compareRuns orders two files that do not continue the current run.
func compareRuns(first, second *candidate) int {
	return cmp.Or(cmp.Compare(first.RunName, second.RunName), first.StartedAt.Compare(second.StartedAt))
}

// computeDelay returns how long after its arrival c waits for the files that should precede it.
func (d *decision) computeDelay(c *candidate) time.Duration {
	current, firstIndex := d.current, uint64(0)
	if c.isContinuation {
		firstIndex = current.getNextIndex()
	}
	isPending := func(other *candidate) bool { // It is at another server, or its turn has not come.
		isEarlierRun := !c.isContinuation && !other.isLocal && compareRuns(other, c) < 0 && !c.precedes(other.file) && time.Since(other.StartedAt) < saveTimeout
		return (other.isProved || (other.isContinuation && (other.isListed || isEarlierRun))) && !other.isObsolete && (other.precedes(c.file) || isEarlierRun)
	}
	switch {
	case c.isContinuation && current.countMissing(c.Index) == 0 && c.RunName == 0 && current.hasSaved() && current.measureLag(c.file) > paceTolerance:
		return listingTimeout // A node that resumes from a pause forwards the files of several runs in any order.
	case c.isContinuation && current.countMissing(c.Index) == 0:
		return 0
	case !c.isContinuation && current != nil && !d.hasOutwaitedCurrentRun(c) && !current.isReplacedBy(c.file):
		return arrivalDelay
	case d.findCandidate(isPending) != nil && time.Since(d.advancedAt) < reorderDelay: // The servers are saving a backlog.
		return saveTimeout - reorderDelay
	case d.findCandidate(isPending) != nil:
		return arrivalDelay
	case !c.isContinuation && c.isFirst():
		return d.computeStartDelay(c)
	case d.backlog.isArriving(firstIndex, c.Index):
		return arrivalDelay
	case c.isContinuation && time.Since(d.advancedAt) < listingTimeout: // Another server may have the next file of a backlog.
		return arrivalDelay
	}
	return reorderDelay
}

// computeStartDelay returns how long the first file c waits for the files of earlier runs.
func (d *decision) computeStartDelay(c *candidate) time.Duration {
	isSuccessor := func(later *candidate) bool { return c.precedes(later.file) }
	followsGap := func(later *candidate) bool {
		return later.isLocal && isSuccessor(later) && d.findCandidate(func(other *candidate) bool { return other.isLocal && other.directlyPrecedes(later.file) }) == nil
	}
	switch current := d.current; {
	case d.findCandidate(followsGap) != nil: // Other servers get a part of the requests, and must record theirs.
		return reorderDelay
	case (current == nil || !current.isRecent() || (current.isInRealTime && current.newest.Index > current.First.Index && !current.isSilent())) &&
		c.isListed && c.receivedAt.Sub(c.StartedAt) <= paceTolerance && d.findCandidate(isSuccessor) == nil:
		return pollInterval // Nothing indicates a backlog.
	}
	return listingTimeout
}

// hasOutwaitedCurrentRun reports whether c has left the current run enough time for its next file. Short files would fill the queue.
func (d *decision) hasOutwaitedCurrentRun(c *candidate) bool {
	if d.current.attribution.excludes(c.attribution) { // The run's latest file may have been ambiguous.
		return d.current.isSilentSince(timing.GetLater(d.current.newestAt, d.current.attribution.senderActiveAt))
	}
	return d.current.isSilent() || len(d.backlog.files) >= maxWaitingCount || (c.isLocal && time.Since(c.receivedAt) >= arrivalDelay)
}

func (d *decision) isRecorded(c *candidate) bool {
	return slices.ContainsFunc(d.record.Waiting, c.isRequest)
}

// isExpired reports whether the request of c gets its answer without a save.
func (d *decision) isExpired(c *candidate) bool {
	timeout := arrivalDelay + reorderDelay
	if c.isCopy && d.isRecorded(c) && !c.isContinuation { // Any server can save it later, from the window.
		timeout = min(timeout, c.getDuration()+paceTolerance/2)
	}
	// While a backlog is being saved, the successors of c can pass for files of the current run.
	isAhead := func(other *candidate) bool {
		return other.isLocal && other.isProved && !other.isObsolete && other.StartedAt.Before(c.StartedAt)
	}
	return c.isObsolete || (!c.isProved && time.Since(c.receivedAt) >= timeout && d.findCandidate(isAhead) == nil)
}
