package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

const (
	clipTimeLayout = "20060102T150405.999Z"
	// clipEndDelay is the wait after the end of a clip for a new broadcast, whose first segment can be dated earlier.
	clipEndDelay = 15 * time.Second
	// liveClipEndDelay is that wait while a broadcast runs. Its next segment can be dated its duration and 30 s before its arrival.
	liveClipEndDelay = media.MaxSegmentDuration + 30*time.Second + clipEndDelay
	// maxClipFailureCount consecutive polls without an answer end a clip, unless it is being recorded and its end is still to come.
	maxClipFailureCount = 15
)

// clipRange is the time of a clip. It compares whole milliseconds, as playlists state them.
type clipRange struct {
	start, end time.Time
	// clockOffset is the lead of the cluster's clock over the local one.
	clockOffset time.Duration
	// newestNumber is the last listed segment that has content in the range.
	newestNumber uint64
	// isEndKnown is true once no segment of the range can follow newestNumber.
	isEndKnown bool
	// No segment was in the window from emptySince to emptyAt, and the archive had none.
	emptySince, emptyAt time.Time
}

// addEmptyListing takes a complete listing without segments, whose request has begun at startedAt.
func (c *clipRange) addEmptyListing(startedAt time.Time) {
	if time.Since(c.emptyAt) >= maxPollGap {
		c.emptySince = time.Now()
	}
	c.emptyAt = startedAt
}

// getStartAge returns the age of start at listing, or at the earliest time since which no segment can have expired.
func (c *clipRange) getStartAge(listing client.WindowListing) time.Duration {
	age := cmp.Or(listing.Time, time.Now()).Sub(c.start)
	if time.Since(c.emptyAt) < maxPollGap {
		age -= time.Since(c.emptySince)
	}
	return age
}

func (c *clipRange) getClusterTime() time.Time { return time.Now().Add(c.clockOffset) }

func (c *clipRange) isBeforeStart(listed client.WindowSegment) bool {
	return listed.ProgramTime.Add(listed.GetDuration()).UnixMilli() <= c.start.UnixMilli()
}

func (c *clipRange) isAfterEnd(instant time.Time) bool {
	return instant.UnixMilli() >= c.end.UnixMilli()
}

// hasSegment reports whether listed overlaps c. A nil range has all segments.
func (c *clipRange) hasSegment(listed client.WindowSegment) bool {
	return c == nil || !c.isBeforeStart(listed) && !c.isAfterEnd(listed.ProgramTime)
}

// findFirstNumber returns a number below which no segment overlaps c.
func (c *clipRange) findFirstNumber(listing client.WindowListing) uint64 {
	for _, listed := range slices.Backward(listing.Segments) {
		if c.isBeforeStart(listed) {
			return listed.Number + 1
		} else if listed.ProgramTime.UnixMilli() <= c.start.UnixMilli() {
			return listed.Number
		}
	}
	// No segment of c has expired if its start is recent, unless dates are ahead of the clock. The oldest then continues one.
	if len(listing.Segments) > 0 && listing.IsComplete && c.getStartAge(listing) < maxPollGap {
		if oldest := listing.Segments[0]; oldest.PreviousNumber == 0 || oldest.Discontinuity {
			return oldest.Number
		}
	}
	return 0
}

// RecordClip records the segments that overlap the time from start to end, below Root. It waits for an end in the future.
// It stores what it gets, and returns nil only if no segment of that time is missing.
func (r *Recorder) RecordClip(ctx context.Context, start, end time.Time) error {
	r.Root = path.Join(r.Root, fmt.Sprintf("clip-%s-%s", start.UTC().Format(clipTimeLayout), end.UTC().Format(clipTimeLayout)))
	r.clip = &clipRange{start: start, end: end}
	if err := r.readArchive(ctx); err != nil {
		return err
	}
	for _, stored := range r.index.recordings {
		for _, entry := range stored.entries {
			if entry.Gap != "" {
				r.gaps[getNumber(entry)] = entry.Gap
			}
		}
	}
	for failureCount, hasListed := 0, false; ; {
		startedAt := time.Now()
		listing, err := r.pollWindow(ctx)
		if r.index != nil && len(r.index.recordings) == 0 && listing.IsComplete && len(listing.Segments) == 0 {
			r.clip.addEmptyListing(startedAt)
		}
		if r.index != nil && (listing.IsComplete || len(listing.Segments) > 0) {
			failureCount, hasListed = 0, true
			if isOver, result := r.judgeClip(listing, err); isOver {
				return result
			}
		} else if failureCount++; isRefusal(err) || failureCount >= maxClipFailureCount && (!hasListed || r.clip.getClusterTime().After(end)) {
			return fmt.Errorf("the clip is incomplete: %w", cmp.Or(err, errors.New("no holder lists the window")))
		}
		if !timing.SleepFor(ctx, pollInterval) {
			return fmt.Errorf("the clip is incomplete: %w", ctx.Err())
		}
	}
}

func isRefusal(err error) bool {
	problem, isProblem := errors.AsType[*client.Problem](err)
	return isProblem && problem.Status < http.StatusInternalServerError
}

// judgeClip reports whether a further poll is useless, and if so what is missing. fetchErr is that of the poll of listing.
func (r *Recorder) judgeClip(listing client.WindowListing, fetchErr error) (isOver bool, _ error) {
	c := r.clip
	if !listing.Time.IsZero() {
		c.clockOffset = time.Until(listing.Time) // It errs low, which only prolongs the wait.
	}
	hasEnded := r.updateClipEnd(listing)
	last := r.index.getLastEntry()
	missingErr, uncopiedErr := cmp.Or(fetchErr, r.checkGaps()), r.checkUncopiedSegments()
	if hasTail := c.isEndKnown && getNumber(last) >= c.newestNumber; !hasTail && !c.isAfterEnd(last.ProgramTime.Add(last.Duration)) {
		missingErr = cmp.Or(missingErr, fmt.Errorf("the window does not show which segments follow segment %d", getNumber(last)))
	} else if missingErr == nil && uncopiedErr == nil && last.URI != "" {
		for _, stored := range r.index.recordings {
			last := stored.getLastEntry()
			r.Logger.Info("clip recorded", "playlist", stored.getPath(playlistName),
				"start", stored.entries[0].ProgramTime, "end", last.ProgramTime.Add(last.Duration))
		}
		return true, nil
	}
	isFinal := hasEnded && listing.IsComplete && fetchErr == nil
	switch hasExpired := c.getClusterTime().Sub(c.end) > segment.WindowDuration+liveClipEndDelay; {
	case !isFinal && !hasExpired:
		return false, nil
	case uncopiedErr != nil:
		return true, fmt.Errorf("the clip is incomplete: %w", errors.Join(missingErr, uncopiedErr))
	case last.URI == "" && r.omittedNumber != 0:
		return true, fmt.Errorf("rendition is %q, which no broadcast of that time has", r.Rendition)
	case last.URI == "" && isFinal:
		return true, fmt.Errorf("the window has no segment from %s to %s", c.start.Format(time.RFC3339Nano), c.end.Format(time.RFC3339Nano))
	}
	return true, fmt.Errorf("the clip is incomplete: %w", cmp.Or(missingErr, client.ErrSegmentExpired))
}

// updateClipEnd reports whether no segment of the range will be saved after listing.
func (r *Recorder) updateClipEnd(listing client.WindowListing) (hasEnded bool) {
	c, endDelay := r.clip, clipEndDelay
	if listing.IsLive {
		endDelay = liveClipEndDelay
	}
	hasEnded = c.getClusterTime().Sub(c.end) > endDelay
	c.newestNumber = max(c.newestNumber, getNumber(r.index.getLastEntry()))
	// isLinked is true if no segment with content has expired between newestNumber and listing.
	isLinked := r.tail.isIdle() && r.tail.newestNumber == c.newestNumber
	if len(listing.Segments) > 0 {
		oldest := listing.Segments[0]
		previous := r.getPreviousContent(oldest)
		isLinked = isLinked || oldest.Number <= c.newestNumber || previous == c.newestNumber
	}
	for _, listed := range listing.Segments {
		if c.hasSegment(listed) && !r.lacksRendition(listed) {
			c.newestNumber, isLinked = max(c.newestNumber, listed.Number), true
		}
		hasEnded = hasEnded || c.isAfterEnd(listed.ProgramTime.Add(listed.GetDuration()))
	}
	c.isEndKnown = hasEnded && listing.IsComplete && isLinked
	return hasEnded
}
