package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/timing"
)

const (
	pollInterval = 2 * time.Second
	// stopTimeout bounds the work after the end of the context of RecordStream.
	stopTimeout = 10 * time.Second
	// idleWriteInterval separates the writes of an index without recordings. With a restart of 4 minutes, it must stay below maxPollGap.
	idleWriteInterval = 30 * time.Second
	// maxReportedGapCount bounds the gaps that an error names.
	maxReportedGapCount = 10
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

	// index is nil after a failed write. readAt is the time of its read.
	index  *archiveIndex
	readAt time.Time
	// knownEnd is that of the latest commit.
	knownEnd recordingEnd
	// isStopping is true in the last poll of RecordStream.
	isStopping bool
	// clip is nil in RecordStream.
	clip *clipRange
	// firstNumber is the lowest number that the archive needs, or 0 while that is unknown.
	firstNumber uint64
	// gaps has the markers that may stand for saved segments, by the number of their entry.
	gaps map[uint64]string
	// uncopiedNumbers has each segment that a listing has shown and the archive needs, until its entry is committed.
	uncopiedNumbers map[uint64]bool
	// failureCounts has the listed segments whose fetch has failed.
	failureCounts map[uint64]int
	// skippedAfter maps a recent number without content in Rendition to the last number with content before it.
	skippedAfter map[uint64]uint64
	// omittedNumber is the latest segment of a broadcast without Rendition.
	omittedNumber uint64
	tail          tailEvidence
}

// RecordStream records the window and all later segments until ctx ends. It fails at once if it cannot read the archive at its start.
// Otherwise it returns nil only with evidence that the archive has each segment that was saved up to the end of ctx. That covers
// the recordings that its index names and the time since their last entry, or in a new archive the time from its first window.
func (r *Recorder) RecordStream(ctx context.Context) error {
	if err := r.readArchive(ctx); err != nil {
		return err
	}
	r.addStoredGaps()
	if len(r.index.recordings) == 0 {
		r.tail.idleAt = r.index.idleAt
		if r.tail.idleAt.IsZero() {
			r.tail.idleAt = time.Now() // A new archive needs nothing that has expired by now.
		}
	}
	r.Logger.Info("recording", "playlist", path.Join(r.Root, playlistName), "after_segment", getNumber(r.index.getLastEntry()))
	workContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(stopTimeout, cancel) })()
	for wasFailing := false; ctx.Err() == nil; timing.SleepFor(ctx, pollInterval) {
		_, err := r.pollWindow(workContext)
		err = errors.Join(err, r.storeIdleTime(workContext))
		if err != nil && !wasFailing {
			r.Logger.Error("the recording is interrupted; it loses segments if this lasts 4 minutes", "error", err)
		} else if err == nil && wasFailing {
			r.Logger.Info("the recording continues")
		}
		wasFailing = err != nil
	}
	r.isStopping = true
	listing, err := r.pollWindow(workContext)
	if err == nil && (!listing.IsComplete || !r.hasNewestSegment(listing)) {
		err = errors.New("no complete listing of the window shows them")
	}
	if err != nil {
		err = fmt.Errorf("the recording may lack its last segments: %w", err)
	}
	return errors.Join(r.checkGaps(), r.checkUncopiedSegments(), err)
}

func (r *Recorder) readArchive(ctx context.Context) (err error) {
	if r.gaps == nil {
		r.gaps, r.uncopiedNumbers, r.failureCounts = make(map[uint64]string), make(map[uint64]bool), make(map[uint64]int)
	}
	if r.index == nil {
		r.index, err = readIndex(ctx, r.Store, r.Root, r.knownEnd)
		r.readAt = time.Now()
	}
	if err == nil && r.clip != nil { // A clip needs the segments of a removed recording again.
		r.index.recordings = slices.DeleteFunc(r.index.recordings, func(named *recording) bool { return named.isRemoved })
	}
	return err
}

// pollWindow returns nil if the archive has each listed segment that it needs. A stream without a window has an empty listing.
func (r *Recorder) pollWindow(ctx context.Context) (client.WindowListing, error) {
	if err := r.readArchive(ctx); err != nil {
		return client.WindowListing{}, err
	}
	startedAt := time.Now()
	listing, err := r.Window.ListSegments(ctx)
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.Status == http.StatusForbidden {
		err = fmt.Errorf("%w (a private stream needs --playback-secret-file with a current secret)", err)
	}
	if errors.Is(err, client.ErrStreamOffline) {
		listing, err = client.WindowListing{IsComplete: true}, nil
	}
	if err != nil {
		return client.WindowListing{}, err
	}
	fetchErr, storeErr := r.copySegments(ctx, listing)
	if storeErr != nil {
		r.index = nil
		return listing, storeErr
	}
	if fetchErr == nil && listing.IsComplete {
		r.tail.addListing(listing, startedAt)
	}
	return listing, fetchErr
}

// storeIdleTime lets a later process tell an archive without entries from a new one.
func (r *Recorder) storeIdleTime(ctx context.Context) error {
	if r.index == nil || len(r.index.recordings) > 0 || r.tail.idleAt.Sub(r.index.idleAt) < idleWriteInterval {
		return nil
	}
	r.index = nil // Another recorder may have written it, and a store may ignore conditions.
	if err := r.readArchive(ctx); err != nil || len(r.index.recordings) > 0 {
		return err
	}
	err := r.index.writeEmptyIndex(ctx, r.tail.idleAt)
	if err != nil {
		r.index = nil
	}
	return err
}

// addStoredGaps adds the markers of earlier processes, which may have crashed without reporting them.
func (r *Recorder) addStoredGaps() {
	for _, stored := range r.index.recordings {
		for _, entry := range stored.entries {
			if entry.Gap != "" {
				r.gaps[getNumber(entry)] = entry.Gap
			}
		}
	}
}

// checkGaps returns an error that names the gaps.
func (r *Recorder) checkGaps() error {
	if len(r.gaps) == 0 {
		return nil
	}
	var ranges []string
	for _, number := range slices.Sorted(maps.Keys(r.gaps))[:min(len(r.gaps), maxReportedGapCount)] {
		ranges = append(ranges, r.gaps[number])
	}
	return fmt.Errorf("the recording may lack the segments %s; the count of its gaps is %d", strings.Join(ranges, ", "), len(r.gaps))
}

// checkUncopiedSegments returns an error that names the range of uncopiedNumbers. No marker may exist for them.
func (r *Recorder) checkUncopiedSegments() error {
	numbers := slices.Sorted(maps.Keys(r.uncopiedNumbers))
	if len(numbers) == 0 {
		return nil
	}
	return fmt.Errorf("listed segments in the range %d-%d were not copied; their count is %d", numbers[0], numbers[len(numbers)-1], len(numbers))
}

// hasNewestSegment reports whether no segment can have expired after the last entry. The archive has all segments of listing.
func (r *Recorder) hasNewestSegment(listing client.WindowListing) bool {
	if len(listing.Segments) == 0 {
		return r.tail.isIdle() && r.tail.listedNumber <= r.tail.newestNumber
	}
	// If listing has no content in Rendition, no entry has a marker for what has expired before it.
	return r.getPreviousContent(listing.Segments[0]) < max(getNumber(r.index.getLastEntry())+1, r.firstNumber)
}
