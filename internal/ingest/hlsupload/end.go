package hlsupload

import (
	"context"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/metadata"
)

// maxInFlightCount is how many files after its newest saved one a run may have sent before it stopped.
const maxInFlightCount = 2

// playlistEnd is a playlist with EXT-X-ENDLIST.
type playlistEnd struct {
	metadata.EncoderRequest
	lastIndex  uint64
	receivedAt time.Time
}

// endRun ends the current run after the last file of end, which may still be arriving. It ignores
// the playlist of an earlier run.
func (e *encoder) endRun(ctx context.Context, end playlistEnd) error {
	var endedRunID string
	var lostCount uint64
	err := e.repeatStep(ctx, func() error {
		if err := e.refreshHistory(ctx, end.receivedAt); err != nil {
			return err
		}
		current := e.history.current
		if current == nil || current.ID != endedRunID || !current.hasEnded() {
			if isOwn, err := e.getDecision().isEndOfCurrentRun(end); !isOwn {
				return err
			}
		}
		if err := e.requireRecords(); err != nil {
			return err
		}
		if !current.hasEnded() {
			if endedRunID = current.ID; end.lastIndex >= current.getNextIndex() {
				lostCount = current.countMissing(end.lastIndex) + 1
			}
			record := e.history.buildRecord(nil)
			record.Runs[len(record.Runs)-1].EndIndex = &end.lastIndex
			return e.swapRecord(ctx, record)
		}
		if !e.history.stream.Live || parseRunID(e.history.stream.BroadcastID) == "" {
			return nil
		}
		return e.endLiveBroadcast(ctx)
	})
	if err == nil && lostCount > 0 {
		e.losses.reportLoss(end.lastIndex, lostCount)
	}
	return err
}

// isEndOfCurrentRun returns errUndecided while end must wait. The rule is that for a file: unless only
// the current run can have sent it, it must arrive at the right time, and that run must be silent.
func (d *decision) isEndOfCurrentRun(end playlistEnd) (bool, error) {
	current, waitTime := d.current, time.Since(end.receivedAt)
	mayPrecede := func(c *candidate) bool {
		isAtOtherServer := !c.isObsolete && end.StartedAt.Sub(c.StartedAt) < reorderDelay && waitTime < saveTimeout-reorderDelay
		return (c.isLocal || isAtOtherServer) && c.RunName == end.RunName && c.Index <= end.lastIndex &&
			(c.isContinuation || !c.StartedAt.After(end.StartedAt) || c.Index == end.lastIndex) && c.StartedAt.Before(end.StartedAt.Add(reorderDelay))
	}
	if d.findCandidate(mayPrecede) != nil || d.backlog.omitsFileBefore(end.StartedAt) || (waitTime < arrivalDelay && d.backlog.isArriving(0, end.lastIndex+1)) {
		return false, errUndecided
	}
	disprovesEnd := func(c *candidate) bool { // The run has started after end, and has more files.
		return c.isContinuation && c.Index > end.lastIndex && end.StartedAt.Before(current.First.StartedAt)
	}
	isPossible := current != nil && current.First.RunName == end.RunName && current.getNextIndex() <= end.lastIndex+1 && d.findCandidate(disprovesEnd) == nil &&
		!current.hasSentSince(end.StartedAt.Add(paceTolerance)) && (!current.hasEnded() || *current.EndIndex == end.lastIndex)
	isSuspect := slices.ContainsFunc(d.earlier, func(other *run) bool {
		return other.isRecent() && other.First.RunName == end.RunName && other.mayEndWith(end.lastIndex)
	})
	namesLaterRun := end.RunName != 0 && (current == nil || end.RunName > current.First.RunName)
	switch {
	case isPossible && !isSuspect && current.newest.Index == end.lastIndex && current.hasSaved() && !current.hasEnded():
		if end.RunName == 0 && end.StartedAt.Sub(current.newestAt) > paceTolerance && waitTime < listingTimeout { // It may have overtaken the files of a later run.
			return false, errUndecided
		}
		return true, nil
	case waitTime < reorderDelay: // The playlist may have overtaken the only file of a run.
		return false, errUndecided
	case namesLaterRun && waitTime < arrivalDelay: // A server that is saving a backlog does not record the files behind it.
		return false, errUndecided
	case !isPossible, isSuspect && !current.mayEndAt(end, d.open):
		return false, nil
	case !current.isSilent() && waitTime < arrivalDelay:
		return false, errUndecided
	}
	return true, nil
}

// mayEndWith reports whether index can be the run's last file.
func (r *run) mayEndWith(index uint64) bool {
	if r.hasEnded() {
		return index == *r.EndIndex
	}
	return index+1 == r.getNextIndex() || (index >= r.getNextIndex() && r.countMissing(index) < maxInFlightCount)
}

// mayEndAt reports whether the run can have sent end at its time. open is the latest other playlist.
func (r *run) mayEndAt(end playlistEnd, open openPlaylist) bool {
	isEarly := end.lastIndex >= r.getNextIndex() && (r.newestAt.After(end.StartedAt.Add(paceTolerance)) ||
		end.StartedAt.Before(r.dueAt.Add(multiplyDuration(r.newest.Duration, r.countMissing(end.lastIndex)))))
	isEarly = isEarly || end.StartedAt.Before(r.First.StartedAt)
	// ffmpeg sends one playlist for each file, and none after the last.
	isRefuted := open.startedAt.After(end.StartedAt.Add(paceTolerance)) || (open.lastIndex == end.lastIndex && open.startedAt.After(r.dueAt.Add(-paceTolerance)))
	return r.mayEndWith(end.lastIndex) && !isEarly && !isRefuted
}
