package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/client"
)

const (
	// maxUncommittedCount bounds the segments that a second crash makes the recorder fetch again.
	maxUncommittedCount = 8
	// maxFailureTime in failed fetches ends a poll, so that new segments get their turn.
	maxFailureTime = 2 * pollInterval
	// verifyInterval separates the reads of an archive while its window has nothing new. They undo a late write in a store that
	// ignores conditions.
	verifyInterval = 15 * time.Second
)

// copySegments stores the segments of listing that the archive needs and that are available, and updates the markers.
func (r *Recorder) copySegments(ctx context.Context, listing client.WindowListing) (fetchErr, storeErr error) {
	if r.index.isOfAnotherCluster(listing.Segments) {
		r.Logger.Warn("the cluster reuses the numbers of the archive, so a new recording begins")
		r.index.recordings, r.firstNumber, r.skippedAfter, r.omittedNumber, r.tail = nil, 0, nil, 0, tailEvidence{}
	}
	r.tail.addListedNumbers(listing.Segments)
	r.updateFirstNumber(listing)
	r.updateSkippedNumbers(listing)
	pending := r.listPendingSegments(listing)
	if len(pending) == 0 && len(listing.Segments) > 0 && time.Since(r.readAt) >= verifyInterval {
		r.index = nil
		if err := r.readArchive(ctx); err != nil {
			return nil, err
		}
		return r.copySegments(ctx, listing)
	}
	for _, listed := range pending {
		r.uncopiedNumbers[listed.Number] = true
	}
	if fetchErr, storeErr = r.fetchSegments(ctx, listing, pending); storeErr == nil {
		storeErr = r.commitEntries(ctx)
	}
	if storeErr != nil {
		return nil, storeErr
	}
	r.knownEnd = r.index.getEnd()
	r.updateGaps(listing)
	if r.clip == nil && (!listing.IsLive || r.isStopping) && getNumber(r.knownEnd.entry) > getNumber(r.index.storedEnd) {
		r.index.isModified = true
	}
	if storeErr = r.index.commitChanges(ctx); listing.IsComplete && len(listing.Segments) > 0 && r.clip == nil {
		r.index.closeRecordings(listing.Segments[0].Number)
	}
	return fetchErr, storeErr
}

// commitEntries commits the index, and removes the numbers of its entries from uncopiedNumbers.
func (r *Recorder) commitEntries(ctx context.Context) error {
	if err := r.index.commitChanges(ctx); err != nil {
		return err
	}
	maps.DeleteFunc(r.uncopiedNumbers, func(number uint64, _ bool) bool {
		_, stored := r.index.findNeighbors(number)
		return stored.getNumber() == number
	})
	return nil
}

func (r *Recorder) updateFirstNumber(listing client.WindowListing) {
	if r.clip != nil {
		r.firstNumber = max(r.firstNumber, r.clip.findFirstNumber(listing))
	} else if r.firstNumber == 0 && len(r.index.recordings) == 0 && len(listing.Segments) > 0 {
		if r.firstNumber = 1; listing.IsComplete && r.tail.isIdle() {
			r.firstNumber = listing.Segments[0].Number
		}
	}
}

// lacksRendition reports whether listed has no content to record.
func (r *Recorder) lacksRendition(listed client.WindowSegment) bool {
	return listed.IsGap || r.Rendition != "" && listed.Rendition != r.Rendition
}

// updateSkippedNumbers also logs the start of each run of segments whose broadcast lacks Rendition.
func (r *Recorder) updateSkippedNumbers(listing client.WindowListing) {
	if len(listing.Segments) == 0 {
		return
	}
	oldest := listing.Segments[0]
	skippedAfter := map[uint64]uint64{oldest.PreviousNumber: r.getPreviousContent(oldest)}
	r.skippedAfter = skippedAfter
	for _, listed := range listing.Segments {
		if r.lacksRendition(listed) {
			skippedAfter[listed.Number] = r.getPreviousContent(listed)
		}
		if r.Rendition == "" || listed.Rendition == r.Rendition || listed.Number <= r.omittedNumber || !r.clip.hasSegment(listed) {
			continue
		}
		if r.omittedNumber == 0 || listed.PreviousNumber > r.omittedNumber {
			r.Logger.Error("the broadcast lacks the rendition, and is not recorded",
				"rendition", r.Rendition, "default_rendition", listed.Rendition, "segment", listed.Number)
		}
		r.omittedNumber = listed.Number
	}
}

// getPreviousContent returns the last number before listed that has content in Rendition.
func (r *Recorder) getPreviousContent(listed client.WindowSegment) uint64 {
	if number, isSkipped := r.skippedAfter[listed.PreviousNumber]; isSkipped {
		return number
	}
	return listed.PreviousNumber
}

// listPendingSegments returns the segments to fetch, with the fewest failures first, and then the oldest.
func (r *Recorder) listPendingSegments(listing client.WindowListing) []client.WindowSegment {
	pending := slices.DeleteFunc(slices.Clone(listing.Segments), func(listed client.WindowSegment) bool {
		return r.lacksRendition(listed) || !r.clip.hasSegment(listed) || !r.index.lacksSegment(listed.Number)
	})
	maps.DeleteFunc(r.failureCounts, func(number uint64, _ int) bool {
		return !slices.ContainsFunc(pending, func(listed client.WindowSegment) bool { return listed.Number == number })
	})
	slices.SortStableFunc(pending, func(a, b client.WindowSegment) int {
		return cmp.Compare(r.failureCounts[a.Number], r.failureCounts[b.Number])
	})
	return pending
}

// fetchSegments adds those of pending that are available.
func (r *Recorder) fetchSegments(ctx context.Context, listing client.WindowListing, pending []client.WindowSegment) (fetchErr, storeErr error) {
	var failureTime time.Duration
	for index, listed := range pending {
		if index%maxUncommittedCount == 0 || r.failureCounts[listed.Number] > 0 { // A repeated fetch may time out again.
			if err := r.commitEntries(ctx); err != nil {
				return nil, err
			}
		}
		startedAt := time.Now()
		body, err := r.Window.FetchSegment(ctx, listed)
		if err == nil {
			if err := r.index.addSegment(ctx, listed, buildEntry(listed, r.findGapStart(listing, listed)), body); err != nil {
				return nil, err
			}
			continue
		}
		isOldest := listed.Number == r.firstNumber && r.clip == nil && r.failureCounts[listed.Number] == 0 && len(r.index.recordings) == 0
		if isOldest && errors.Is(err, client.ErrSegmentExpired) { // The window has moved since the first listing.
			r.firstNumber++
			delete(r.uncopiedNumbers, listed.Number)
			continue
		}
		r.failureCounts[listed.Number]++
		fetchErr = cmp.Or(fetchErr, fmt.Errorf("segment %d: %w", listed.Number, err))
		if failureTime += time.Since(startedAt); failureTime >= maxFailureTime || ctx.Err() != nil {
			break
		}
	}
	return fetchErr, nil
}

// findGapStart returns the lowest number of the segments directly before listed that may exist and are not in the archive.
// It returns listed.Number if there is none.
func (r *Recorder) findGapStart(listing client.WindowListing, listed client.WindowSegment) uint64 {
	previous, next := r.index.findNeighbors(listed.Number)
	start := max(previous.getNumber()+1, r.firstNumber)
	if next.recording != nil {
		start = max(start, getGapStart(next.getEntry()))
	}
	// PreviousNumber can be too low after the loss of both holders, which the listing shows only until the lost window has expired.
	// It is 0 after a restore or a takedown, whatever has expired before.
	isNew, isPreviousListed := next.recording == nil, listed.Number != listing.Segments[0].Number
	isAdjacent := listed.PreviousNumber != 0 && listed.PreviousNumber == start-1 && (isNew || isPreviousListed)
	startsWindow := listed.PreviousNumber == 0 && r.tail.isIdle() && start > max(r.tail.newestNumber, r.tail.vanishedNumber)
	if listing.IsComplete && (isAdjacent || startsWindow) {
		return listed.Number
	}
	return min(start, listed.Number)
}

// updateGaps shrinks the markers of the listed segments, and logs each change. It requires that all entries are committed.
func (r *Recorder) updateGaps(listing client.WindowListing) {
	for _, listed := range listing.Segments {
		_, stored := r.index.findNeighbors(listed.Number)
		if stored.getNumber() != listed.Number || stored.isRemoved() {
			continue
		}
		start := r.findGapStart(listing, listed)
		stored.recording.joinEntry(stored.index, listed, start)
		gap := formatGap(start, listed.Number)
		if previous := r.getPreviousContent(listed); listing.IsComplete && previous != listed.PreviousNumber && previous < start {
			gap = "" // The rendition has no content in it.
		}
		if _, isKnown := r.gaps[listed.Number]; gap != "" && !isKnown {
			r.Logger.Warn("the recording has a gap", "segments", gap, "until", listed.ProgramTime)
		} else if gap == "" && isKnown {
			r.Logger.Info("the gap is closed", "segments", r.gaps[listed.Number])
		}
		if r.gaps[listed.Number] = gap; gap == "" {
			delete(r.gaps, listed.Number)
		}
	}
}
