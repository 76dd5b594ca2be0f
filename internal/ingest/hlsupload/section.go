package hlsupload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// maxSectionCount does not apply to the sections of runs whose files can still be waiting.
	maxSectionCount = 8
	maxSectionBytes = 2 * media.MaxInitializationBytes
)

// mergeSections returns the latest of sections and added within the limits, oldest first. Above maxSectionBytes or repeatCount it
// first omits those that equal their predecessors, of which -hls_fmp4_init_resend sends one with each file.
func mergeSections(sections []metadata.InitializationSection, repeatCount int, added ...metadata.InitializationSection) []metadata.InitializationSection {
	sections = slices.Concat(sections, added)
	slices.SortStableFunc(sections, func(first, second metadata.InitializationSection) int {
		return first.CompletedAt.Compare(second.CompletedAt)
	})
	for {
		byteCount, repeatIndex := 0, 0
		for index, section := range slices.Backward(sections) {
			if byteCount += len(section.Body); index > 0 && isSameSection(section, sections[index-1]) {
				repeatIndex = index
			}
		}
		switch age := sections[len(sections)-1].CompletedAt.Sub(sections[0].CompletedAt); {
		case age > encoderIdleTimeout, len(sections) > maxSectionCount && age > saveTimeout:
			sections = sections[1:]
		case byteCount > maxSectionBytes, len(sections) > repeatCount && repeatIndex > 0:
			sections = slices.Delete(sections, repeatIndex, repeatIndex+1)
		default:
			return sections
		}
	}
}

func isSameSection(first, second metadata.InitializationSection) bool {
	return first.RunName == second.RunName && bytes.Equal(first.KeyDigest, second.KeyDigest) && bytes.Equal(first.Body, second.Body)
}

func hasRequest(sections []metadata.InitializationSection, requestID uint64) bool {
	return slices.ContainsFunc(sections, func(section metadata.InitializationSection) bool { return hasSameNonce(section.RequestID, requestID) })
}

func isClaimed(record metadata.EncoderRecord, section metadata.InitializationSection) bool {
	return slices.ContainsFunc(record.SectionRequestIDs, func(requestID uint64) bool { return hasSameNonce(requestID, section.RequestID) })
}

// storeSection adds section to the record in etcd, where it outlasts this server and the window.
func (e *encoder) storeSection(ctx context.Context, section metadata.InitializationSection) error {
	receivedAt := time.Now()
	latest := e.service
	err := e.repeatStep(ctx, func() error {
		if latest = e.service.getLatestService(); latest != e.service {
			return nil
		}
		if err := e.refreshHistory(ctx, receivedAt); err != nil {
			return err
		}
		if err := e.requireRecords(); err != nil {
			return err
		}
		record, current := e.history.buildRecord(nil), e.history.current
		if hasRequest(record.Sections, section.RequestID) || isClaimed(record, section) {
			return nil
		}
		// -hls_fmp4_init_resend repeats the section after each file.
		if current != nil && current.First.RunName == section.RunName && bytes.Equal(current.Section, section.Body) {
			if current.newestAt.Sub(section.CompletedAt).Abs() <= paceTolerance/2 {
				return nil
			} else if time.Since(receivedAt) < listingTimeout && e.getDecision().findCandidate(func(c *candidate) bool { return c.isLocal && c.isContinuation }) != nil {
				return errUndecided
			}
		}
		// A revoked key must not displace the section of its successor.
		if err := e.service.verifyKey(ctx, e.stream, e.key); err != nil {
			return err
		}
		decided := e.getDecision()
		if first := decided.findClaimant(section); first != nil { // The swap of the start stores section.
			return e.startRun(ctx, decided, first)
		}
		later := slices.DeleteFunc(e.listSections(), func(other metadata.InitializationSection) bool { // One write stores a burst.
			return !other.CompletedAt.After(section.CompletedAt) || hasRequest(record.Sections, other.RequestID)
		})
		if record.Sections = mergeSections(record.Sections, maxSectionCount, append(later, section)...); !hasRequest(record.Sections, section.RequestID) {
			return nil // The record has an equal section, or too many later ones.
		}
		return e.swapRecord(ctx, record)
	})
	if latest == e.service {
		return err
	}
	successor := latest.useEncoder(e.stream, e.key)
	successor.queue.addSection(section)
	return successor.storeSection(ctx, section)
}

// findClaimant returns the file that starts a run with section as the next step, or nil.
func (d *decision) findClaimant(section metadata.InitializationSection) *candidate {
	next := d.selectNext()
	if next == nil || !next.isLocal || next.isContinuation || !next.needsSection() || !d.loadedAt.After(next.receivedAt) || d.findDisplacedRun(next.file) != nil {
		return nil
	}
	if selected, _ := d.selectSection(next, arrivalDelay); selected == nil || selected.RequestID != section.RequestID {
		return nil
	}
	return next
}

// listSections returns the sections of the encoder's key, in the record or at this server, that no run has claimed.
func (e *encoder) listSections() []metadata.InitializationSection {
	record := e.history.record
	local := slices.DeleteFunc(e.queue.listUnclaimedSections(record), func(section metadata.InitializationSection) bool {
		return hasRequest(record.Sections, section.RequestID)
	})
	return slices.DeleteFunc(slices.Concat(record.Sections, local), func(section metadata.InitializationSection) bool {
		return !bytes.Equal(section.KeyDigest, e.keyDigest) || isClaimed(record, section)
	})
}

// claimSection gives section to the last run of record.
func claimSection(record *metadata.EncoderRecord, section *metadata.InitializationSection) {
	setSection(&record.Runs[len(record.Runs)-1], section.Body)
	record.Sections = slices.DeleteFunc(slices.Clone(record.Sections), func(other metadata.InitializationSection) bool { return other.RequestID == section.RequestID })
	record.SectionRequestIDs = append(slices.Clone(keepLast(record.SectionRequestIDs, 2*maxRunCount)), section.RequestID)
}

// listNewSections returns the sections that have arrived since the current run's newest file. isEqual tells how they compare with that run's.
func (d *decision) listNewSections(isEqual bool) []metadata.InitializationSection {
	return slices.DeleteFunc(slices.Clone(d.sections), func(section metadata.InitializationSection) bool {
		isNew := section.CompletedAt.After(d.current.First.StartedAt) && !d.current.hasSentSince(section.CompletedAt)
		return !isNew || section.RunName != d.current.First.RunName || bytes.Equal(section.Body, d.current.Section) != isEqual
	})
}

// hasSeveralSections reports whether the unclaimed sections, and those of the runs that have started with the current one, differ.
func (d *decision) hasSeveralSections() bool {
	hashes := make(map[string]bool)
	for _, section := range d.sections {
		hashes[string(hashSection(section.Body))] = true
	}
	for _, source := range d.listRuns() {
		if source.SectionHash != nil && (source == d.current || source.newestAt.After(d.current.First.StartedAt.Add(-paceTolerance))) {
			hashes[string(source.SectionHash)] = true
		}
	}
	return len(hashes) > 1
}

func (d *decision) hasSectionAt(instant time.Time) bool {
	return slices.ContainsFunc(d.sections, func(section metadata.InitializationSection) bool {
		return section.CompletedAt.Sub(instant).Abs() <= paceTolerance
	})
}

// hasOtherFormat reports whether c equals a fragment whose video format is not that of any section that c can get.
func (d *decision) hasOtherFormat(c *candidate) bool {
	return c.needsSection() && slices.ContainsFunc(d.listRuns(), func(source *run) bool {
		hasFormat := func(section metadata.InitializationSection) bool {
			return media.HashVideoFormat(section.Body) == source.VideoFormat
		}
		return source.hasCopyOf(c.file) && ((c.isContinuation && source.VideoFormat != d.current.VideoFormat) || (!c.isContinuation && !slices.ContainsFunc(d.sections, hasFormat)))
	})
}

// hasSectionOfNextRun reports whether f, which is late for the current run, can belong to a section that has arrived since.
func (d *decision) hasSectionOfNextRun(f *file) bool {
	isRetry := f.Digest == d.current.Last.Digest && d.hasSectionAt(f.StartedAt) // Of a file that was rejected for lack of it.
	isEarlier := func(section metadata.InitializationSection) bool { return !section.CompletedAt.After(f.StartedAt) }
	// A section that follows the run's next file is not that of the file, unless both the section and its earlier files are late.
	isNextFile := d.current.hasSaved() && d.current.countMissing(f.Index) == 0
	sections := d.listNewSections(false)
	return f.needsSection() && !isRetry && len(sections) > 0 && (!isNextFile || slices.ContainsFunc(sections, isEarlier))
}

// predatesCurrentRun reports whether the request of the unnamed fragment f has started before that of the latest claimed
// section, and the current run has clearly sent a file while f was waiting. It would be of that run only if a proxy had delayed both.
// The wait is that at this server, because a clock step or a stall in transit can date the run's own fragments before its start.
func (h *history) predatesCurrentRun(f *file) bool {
	claimedIDs := h.record.SectionRequestIDs
	sentAt := timing.GetLater(h.current.First.StartedAt, h.current.dueAt)
	return f.needsSection() && f.RunName == 0 && len(claimedIDs) > 0 && f.StartedAt.Before(decodeStartTime(claimedIDs[len(claimedIDs)-1])) &&
		sentAt.Sub(timing.GetLater(f.StartedAt, f.receivedAt)) > paceTolerance && time.Until(sentAt) <= paceTolerance/2
}

// mayNeedLostSection reports whether the continuation f can come from an unknown run instead, whose section and
// first files were lost. That run has started after the current one, so f must be late by all of the current run's media.
func (d *decision) mayNeedLostSection(f *file) bool {
	current := d.current
	switch {
	case !f.needsSection() || f.RunName != 0 || current.newestAt.IsZero() || len(d.listNewSections(true)) > 0:
		return false
	case current.NumberFloor < d.record.NumberFloor && len(current.inWindow) == 0: // A restore may have removed any number of later runs.
		return current.measureLag(f).Abs() > reorderDelay
	case !current.hasSaved() || current.Last.Index != current.newest.Index || (current.countMissing(f.Index) == 0 && (d.relistedAt.IsZero() || d.relistedAt.After(f.StartedAt))):
		return false
	}
	length := measureAdvance(current.First, current.Last) + multiplyDuration(current.First.Duration, uint64(current.First.FragmentNumber))
	return current.measureLag(f) >= max(length-paceTolerance, arrivalDelay)
}

// selectSection returns the section for the run of c, nil if that has not arrived, or errUndecided.
// ffmpeg opens the request for its section when it starts, and completes it directly before its first file.
func (d *decision) selectSection(c *candidate, timeout time.Duration) (*metadata.InitializationSection, error) {
	var selected *metadata.InitializationSection
	var selectedDelay time.Duration
	earlierCount := uint64(max(c.FragmentNumber, 1) - 1)
	firstAt := cmp.Or(c.FirstStartedAt, c.StartedAt.Add(-multiplyDuration(c.Duration, earlierCount)))
	for _, section := range d.sections {
		distance, delay := section.CompletedAt.Sub(firstAt).Abs(), time.Duration(0)
		switch {
		case section.RunName != c.RunName:
			continue
		case c.RunName != 0 && (d.current == nil || d.current.First.RunName != c.RunName || d.current.lacksSection()):
		case distance <= paceTolerance && c.isFirst() && !section.StartedAt.After(c.StartedAt):
		case distance <= paceTolerance:
			delay = listingTimeout
		case !d.mayOwnSection(c, section) || c.StartedAt.Sub(section.CompletedAt) > multiplyDuration(media.MaxSegmentDuration, earlierCount)+saveTimeout:
			continue
		case d.isKnownSection(section.Body): // It can be a repetition.
			delay = arrivalDelay
		default:
			delay = reorderDelay
		}
		if selected == nil || delay < selectedDelay || (delay == selectedDelay && distance < selected.CompletedAt.Sub(firstAt).Abs()) {
			selected, selectedDelay = &section, delay
		}
	}
	isAsNear := func(other metadata.InitializationSection) bool { // Two encoders have started together, or a proxy has forwarded two starts in any order.
		return c.RunName == 0 && other.RunName == 0 && other.StartedAt.Sub(c.StartedAt) < minRequestGap && !bytes.Equal(other.Body, selected.Body) &&
			other.CompletedAt.Sub(firstAt).Abs() < selected.CompletedAt.Sub(firstAt).Abs()+minRequestGap
	}
	if selected != nil && slices.ContainsFunc(d.sections, isAsNear) {
		selected = nil
	} else if selected != nil {
		timeout = selectedDelay
	}
	if waitTime := time.Since(c.receivedAt); waitTime < timeout || (waitTime < arrivalDelay && d.backlog.isSectionArriving(c.StartedAt)) {
		return nil, errUndecided
	}
	return selected, nil
}

// mayOwnSection reports whether section, which has not arrived with the first file of the run of c, belongs to
// it. The previous run must have stopped by then, the run of c must have been sending, and no other run may have started.
func (d *decision) mayOwnSection(c *candidate, section metadata.InitializationSection) bool {
	previous := d.listRuns()
	if c.isContinuation {
		previous = d.earlier
	}
	isOfOtherRun := func(other *candidate) bool {
		return other.FragmentNumber != 0 && !other.isSuspect && other.Digest != c.Digest && other.FragmentNumber <= c.FragmentNumber && other.StartedAt.After(c.StartedAt)
	}
	isSentAfter := func(other *candidate) bool {
		return (other == c || c.precedes(other.file)) && !other.StartedAt.Before(section.CompletedAt)
	}
	return !slices.ContainsFunc(previous, func(other *run) bool { return other.hasSentSince(section.CompletedAt) }) &&
		d.findCandidate(isOfOtherRun) == nil && d.findCandidate(isSentAfter) != nil
}

func (h *history) isKnownSection(body []byte) bool {
	hash := hashSection(body)
	return slices.ContainsFunc(h.listRuns(), func(source *run) bool { return bytes.Equal(source.SectionHash, hash) })
}

// completeRun gives the current run, which has started without a section, that of c, or rejects c. It returns
// errChanged in the first case.
func (e *encoder) completeRun(ctx context.Context, decided *decision, c *candidate) error {
	if err := e.requireRecords(); err != nil {
		return err
	}
	current := e.history.current
	if len(current.inWindow) > 0 {
		return errors.New("the newest segment, which has the initialization section, cannot be read")
	}
	section, err := decided.selectSection(c, paceTolerance)
	if err != nil {
		return err
	}
	if section != nil {
		record := e.history.buildRecord(nil)
		claimSection(&record, section)
		return e.swapRecord(ctx, record)
	}
	if err := e.endOtherBroadcast(ctx); err != nil {
		return err
	}
	// The progress keeps the files of the next run from continuing this one. A failure only delays it.
	current.advanceTo(c.EncoderFile)
	_ = e.swapRecord(ctx, e.history.buildRecord(nil))
	return newSectionProblem(c.file)
}

func newSectionProblem(f *file) error {
	return api.NewInvalidRequest("the initialization section of MP4 fragment %d, such as init.mp4, has not arrived; restart the encoder", f.Index)
}
