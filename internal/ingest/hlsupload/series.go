package hlsupload

import (
	"context"
	"slices"

	"bitlark.example/bitlark/internal/metadata"
)

const (
	// provingFileCount consecutive files prove that their encoder runs, unless they come in one burst.
	provingFileCount = 3
	// maxWaitingCount bounds the files of metadata.EncoderRecord.Waiting.
	maxWaitingCount = 2 * provingFileCount
)

// series is a sequence of consecutive files, on any server, that have not continued the current run.
type series struct {
	fileCount int
	// hasFirst is true if the series begins where a run does.
	hasFirst bool
	// isPaced is true if two of the files have arrived about as far apart as in real time.
	isPaced bool
}

// provesEncoder reports whether the files are too many to be late or repeated requests.
func (s series) provesEncoder() bool {
	return (s.hasFirst && s.isPaced) || ((s.hasFirst || s.isPaced) && s.fileCount >= provingFileCount)
}

// collectSeries returns the series of f.
func (d decision) collectSeries(f *file) series {
	var recorded backlog
	for _, waiting := range d.record.Waiting {
		isLocal := d.backlog.findFile(func(local *file) bool { return local.upload.RequestID == waiting.RequestID }) != nil
		if !isLocal && waiting.StartedAt.Sub(f.startedAt).Abs() < provingFileCount*f.getDuration()+maxDecisionDelay && !d.current.hasSentSince(waiting.StartedAt) {
			recorded.files = append(recorded.files, &file{EncoderFile: waiting.EncoderFile, isMP4: f.isMP4, startedAt: waiting.StartedAt})
		}
	}
	collected, first := series{fileCount: 1}, f
	addLink := func(earlier, later *file) {
		collected.fileCount++
		collected.isPaced = collected.isPaced || later.startedAt.Sub(earlier.startedAt) >= later.getDuration()/2
	}
	for {
		previous := recorded.findFile(func(other *file) bool { return other.directlyPrecedes(first) })
		if previous == nil {
			break
		}
		addLink(previous, first)
		first = previous
	}
	for last := f; ; {
		next := d.backlog.findFile(func(other *file) bool {
			return last.directlyPrecedes(other) && (last.upload.Body == nil || d.leadsTo(last, other)) && !d.isTimely(other)
		})
		if next == nil {
			next = recorded.findFile(last.directlyPrecedes)
		}
		if next == nil {
			break
		}
		addLink(last, next)
		last = next
	}
	collected.hasFirst = first.isFirst() || slices.ContainsFunc(d.listRuns(), func(source *run) bool { return source.First.Index == first.Index })
	return collected
}

// recordWaitingFile shows f to the other servers if it may begin or extend a series that replaces the
// current run. The encoder's next files may go to any of them. It returns errUndecided.
func (e *encoder) recordWaitingFile(ctx context.Context, decided decision, f *file) error {
	isRecorded := slices.ContainsFunc(e.history.record.Waiting, func(waiting metadata.WaitingFile) bool { return waiting.RequestID == f.upload.RequestID })
	f.isRecorded = f.isRecorded || isRecorded
	if f.isRecorded || !e.history.hasRecords || e.history.current == nil || !e.history.current.isSilent(maxAdvance) || decided.isTimely(f) ||
		decided.backlog.findFile(func(other *file) bool { return other.directlyPrecedes(f) }) != nil {
		return errUndecided
	}
	record := e.history.buildRecord(nil)
	record.Waiting = append(slices.Clone(record.Waiting[max(len(record.Waiting)+1-maxWaitingCount, 0):]),
		metadata.WaitingFile{EncoderFile: f.EncoderFile, RequestID: f.upload.RequestID, StartedAt: f.startedAt})
	_ = e.swapRecord(ctx, record) // The next step repeats it.
	return errUndecided
}
