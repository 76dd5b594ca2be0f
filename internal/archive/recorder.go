package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path"
	"slices"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

const (
	pollInterval = 2 * time.Second
	// maxUncommittedCount bounds the segments that a second crash makes the recorder fetch again.
	maxUncommittedCount = 8
	// maxAwaitedAge is the age at which an unavailable segment becomes a gap, because its successors would expire next.
	maxAwaitedAge = segment.WindowDuration - 15*time.Second
	// minIdleTime without a segment exceeds the 90 s after which a silent broadcast has ended.
	minIdleTime = 3 * time.Minute
	// clipEndDelay is the wait for a segment that reaches the end of a clip. The broadcast may have ended before.
	clipEndDelay = 15 * time.Second
	// maxClipFailureCount consecutive failed polls end the recording of a clip.
	maxClipFailureCount = 15
)

// Window is the part of *client.Window that a Recorder uses.
type Window interface {
	ListSegments(ctx context.Context) (client.WindowListing, error)
	FetchSegment(ctx context.Context, listed client.WindowSegment) ([]byte, error)
}

// Recorder writes one archive. Only one of its methods may be called, once.
type Recorder struct {
	Window Window
	Store  Store
	// Root is the directory of the archive in Store.
	Root string
	// Rendition, unless "", is the only rendition to record. Window lists the default one in a broadcast that lacks it.
	Rendition string
	Logger    *slog.Logger

	// current is nil after a failed write.
	current *recording
	// idleAt is the start of the latest poll at which the last recorded segment was known to end its broadcast and the window.
	idleAt time.Time
	// omittedNumber is the latest segment of a broadcast without Rendition.
	omittedNumber uint64
}

// RecordStream records the window and all later segments until ctx ends. It fails only if it cannot read the archive at its start.
func (r *Recorder) RecordStream(ctx context.Context) error {
	if err := r.readArchive(ctx); err != nil {
		return err
	}
	r.Logger.Info("recording", "playlist", path.Join(r.Root, playlistName), "after_segment", r.current.lastNumber)
	for isRunning, wasFailing := true, false; isRunning; isRunning = timing.SleepFor(ctx, pollInterval) {
		_, err := r.pollWindow(ctx, func(listing client.WindowListing) (client.WindowListing, error) { return listing, nil })
		isFailing := err != nil && !errors.Is(err, client.ErrStreamOffline) && ctx.Err() == nil
		if isFailing && !wasFailing {
			r.Logger.Error("the recording is interrupted; it loses segments if this lasts 4 minutes", "error", err)
		} else if wasFailing && !isFailing && ctx.Err() == nil {
			r.Logger.Info("the recording continues")
		}
		wasFailing = isFailing
	}
	return nil
}

// RecordClip records the segments that overlap the time from start to end, below Root. It waits for an end in the future.
func (r *Recorder) RecordClip(ctx context.Context, start, end time.Time) error {
	r.Root = path.Join(r.Root, fmt.Sprintf("clip-%s-%s", start.UTC().Format(clipTimeLayout), end.UTC().Format(clipTimeLayout)))
	if err := r.readArchive(ctx); err != nil {
		return err
	}
	for failureCount := 0; ; {
		isLate := time.Since(end) > clipEndDelay
		listing, err := r.pollWindow(ctx, func(listing client.WindowListing) (client.WindowListing, error) {
			segments, err := listing.SelectRange(start, end)
			return client.WindowListing{Segments: segments, IsComplete: true}, err
		})
		problem, isProblem := errors.AsType[*client.Problem](err)
		isEmpty := errors.Is(err, client.ErrStreamOffline) || isProblem && (problem.Status == http.StatusNotFound || problem.Status == http.StatusGone)
		hasReachedEnd := slices.ContainsFunc(listing.Segments, func(listed client.WindowSegment) bool {
			return !listed.ProgramTime.Add(listed.GetDuration()).Before(end)
		})
		switch {
		case err != nil && !isEmpty:
			if failureCount++; failureCount == maxClipFailureCount || isProblem && problem.Status < http.StatusInternalServerError {
				return err
			}
		case !isLate && !hasReachedEnd:
			failureCount = 0
		case r.current.lastNumber == 0 && r.omittedNumber != 0:
			return fmt.Errorf("rendition is %q, which no broadcast of that time has", r.Rendition)
		case r.current.lastNumber == 0:
			return cmp.Or(err, client.ErrSegmentExpired)
		default:
			last := r.current.getLastEntry()
			r.Logger.Info("clip recorded", "playlist", path.Join(r.Root, playlistName), "start", r.current.entries[0].ProgramTime, "end", last.ProgramTime.Add(last.Duration))
			return nil
		}
		if !timing.SleepFor(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}

func (r *Recorder) readArchive(ctx context.Context) (err error) {
	if r.current == nil {
		r.current, err = readRecording(ctx, r.Store, r.Root)
	}
	return err
}

// pollWindow records the result of selectSegments. It returns nil if none of them is left.
func (r *Recorder) pollWindow(ctx context.Context, selectSegments func(client.WindowListing) (client.WindowListing, error)) (client.WindowListing, error) {
	if err := r.readArchive(ctx); err != nil {
		return client.WindowListing{}, err
	}
	startedAt := time.Now()
	listing, err := r.Window.ListSegments(ctx)
	var selected client.WindowListing
	if err == nil {
		selected, err = selectSegments(listing)
	}
	if err == nil {
		var storeErr error
		if err, storeErr = r.copySegments(ctx, selected.Segments, selected.IsComplete); storeErr != nil {
			r.current, err = nil, storeErr
		}
	}
	isCaughtUp := err == nil && listing.IsComplete && len(selected.Segments) > 0
	if isCaughtUp && time.Since(r.current.getLastEntry().ProgramTime) > minIdleTime || errors.Is(err, client.ErrStreamOffline) && r.isIdle() {
		r.idleAt = startedAt
	}
	return listing, err
}

// copySegments adds the new ones of segments in order, up to the first that is unavailable, and commits them.
func (r *Recorder) copySegments(ctx context.Context, segments []client.WindowSegment, isComplete bool) (fetchErr, storeErr error) {
	// previousNumber is the last segment that is recorded, or will never be.
	previousNumber := r.current.lastNumber
	if count := len(segments); count > 0 && segments[count-1].Number < previousNumber && segments[0].ProgramTime.After(r.current.getLastEntry().ProgramTime) {
		previousNumber = 0 // A new cluster counts from 1 again.
	}
	for _, listed := range segments {
		if listed.Number <= previousNumber {
			continue
		}
		mayWait := time.Since(listed.ProgramTime) < maxAwaitedAge
		if !isComplete && mayWait && listed.Number > previousNumber+1 {
			fetchErr = fmt.Errorf("a repair may add a segment before segment %d", listed.Number)
			break
		}
		if previousNumber = listed.Number; r.omitOtherRendition(listed) || listed.IsGap {
			continue
		}
		body, err := r.Window.FetchSegment(ctx, listed)
		if err != nil && (ctx.Err() != nil || mayWait && !errors.Is(err, client.ErrSegmentExpired)) {
			fetchErr = err
			break
		} else if err != nil {
			continue
		}
		if storeErr = r.current.addSegment(ctx, listed, body, r.describeGap(listed)); storeErr == nil && len(r.current.entries)-r.current.committedCount >= maxUncommittedCount {
			storeErr = r.current.commitPlaylist(ctx)
		}
		if r.idleAt = (time.Time{}); storeErr != nil {
			return nil, storeErr
		}
	}
	return fetchErr, r.current.commitPlaylist(ctx)
}

// omitOtherRendition reports whether the broadcast of listed lacks Rendition. It logs the start of each run of such segments.
func (r *Recorder) omitOtherRendition(listed client.WindowSegment) bool {
	if r.Rendition == "" || listed.Rendition == r.Rendition {
		return false
	}
	if r.omittedNumber == 0 || listed.PreviousNumber > r.omittedNumber {
		r.Logger.Error("the broadcast lacks the rendition, and is not recorded", "rendition", r.Rendition, "default_rendition", listed.Rendition, "segment", listed.Number)
	}
	r.omittedNumber = max(r.omittedNumber, listed.Number)
	return true
}

// isIdle reports whether each segment after the last recorded one is still in the window.
func (r *Recorder) isIdle() bool { return time.Since(r.idleAt) < maxAwaitedAge }

// describeGap returns and logs the vod.Entry.Gap of listed. A segment without a predecessor begins a new window. Its
// number can jump, and then only uninterrupted polls show that no segment is lost.
func (r *Recorder) describeGap(listed client.WindowSegment) string {
	lastNumber := r.current.lastNumber
	if lastNumber == 0 || listed.Number <= lastNumber+1 || listed.PreviousNumber == lastNumber || listed.PreviousNumber == 0 && r.isIdle() {
		return ""
	}
	gap := fmt.Sprintf("%d-%d", lastNumber+1, listed.Number-1)
	r.Logger.Warn("the recording has a gap", "segments", gap, "until", listed.ProgramTime)
	return gap
}
