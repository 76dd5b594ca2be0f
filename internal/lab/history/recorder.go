package history

import (
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

// Options configures a Recorder.
type Options struct {
	// Log, if set, receives every event as a JSON line that Checker.ReplayLog reads.
	Log io.Writer
	// Now is the clock of the wrapped transports and of Viewer.Close. The default is time.Now.
	Now func() time.Time
}

// Recorder checks and summarizes the events of one process. It is safe for concurrent use.
type Recorder struct {
	readClock func() time.Time
	log       *eventLog // Nil without Options.Log.

	mu    sync.Mutex // Guards state, saves and every Viewer.
	state *state
	// saves has the newest upload of each stream.
	saves map[string]*save
}

// NewRecorder returns an empty Recorder.
func NewRecorder(options Options) *Recorder {
	recorder := &Recorder{readClock: options.Now, log: newEventLog(options.Log), state: newState(), saves: make(map[string]*save)}
	if recorder.readClock == nil {
		recorder.readClock = time.Now
	}
	return recorder
}

// RecordUpload checks one upload attempt.
func (r *Recorder) RecordUpload(upload Upload) {
	r.log.writeEntry(logEntry{Upload: &upload})
	r.mu.Lock()
	defer r.mu.Unlock()
	id := uploadID{broadcastHash: uint32(xxh3.HashString(upload.BroadcastID)), index: upload.Index}
	isAcknowledged := upload.Status == http.StatusOK || upload.Status == http.StatusCreated
	if _, _, isPart := upload.Content.splitContent(); isPart && isAcknowledged {
		r.state.mergeSegment(upload.Stream, upload.Number, segmentRecord{partContent: upload.Content, partAt: newInstant(upload.FinishedAt)})
	}
	switch {
	case isAcknowledged && !upload.IsInnerPart:
		r.state.Totals.AcknowledgementCount++
		r.state.mergeSegment(upload.Stream, upload.Number, segmentRecord{
			flags:       flagHasContent | flagAcknowledged,
			content:     upload.Content,
			upload:      id,
			availableAt: newInstant(upload.FinishedAt),
		})
	case upload.Status == http.StatusServiceUnavailable && !upload.HasRetryHint:
		r.state.reportViolation(Violation{Clause: ClauseMissingRetryHint, At: upload.FinishedAt.UTC(), Stream: upload.Stream},
			"503 for the upload of index %d has no Retry-After", upload.Index)
	}
	if !upload.IsInnerPart {
		r.validateSaveTime(upload, id)
	}
}

// RecordEncoding notes when the encoder had the segment that was saved as number.
func (r *Recorder) RecordEncoding(stream string, number uint64, completedAt time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.state.mergeSegment(stream, number, segmentRecord{encodedAt: newInstant(completedAt)})
}

// RecordFetch checks one window fetch.
func (r *Recorder) RecordFetch(fetch Fetch) {
	r.log.writeEntry(logEntry{Fetch: &fetch})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.state.Totals.FetchCount++
	if fetch.Status == http.StatusOK && fetch.IsPart {
		r.state.recordPartFetch(fetch)
		return
	} else if fetch.Status == http.StatusOK {
		r.state.mergeSegment(fetch.Stream, fetch.Number, segmentRecord{flags: flagHasContent, content: fetch.Content})
		return
	}
	r.state.addFailedFetch(fetch)
}

// GetAvailableAt returns the earliest acknowledgement or delivery of a segment in this process.
func (r *Recorder) GetAvailableAt(stream string, number uint64) (time.Time, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if streamRecord := r.state.streams[stream]; streamRecord != nil {
		if record := streamRecord.segments[number]; record != nil && record.availableAt != 0 {
			return record.availableAt.toTime(), true
		}
	}
	return time.Time{}, false
}

// TakeSuspectCounts counts the events since the last call that look like violations from this process
// alone. It knows no faults, and has no effect on the verdict.
func (r *Recorder) TakeSuspectCounts() map[Clause]int {
	r.mu.Lock()
	defer r.mu.Unlock()
	counts := r.state.suspectCounts
	r.state.suspectCounts = make(map[Clause]int)
	return counts
}

// WriteSummary writes the compressed summary that Checker.ReadSummary reads. Close all viewers
// first. isLocal, which may be nil, names the streams whose publishers, viewers and fetchers all
// ran in this process: those are decided now, and only the result is written.
func (r *Recorder) WriteSummary(writer io.Writer, isLocal func(stream string) bool) error {
	r.mu.Lock()
	summary := r.state.buildSummary(isLocal)
	r.mu.Unlock()
	return summary.encodeTo(writer)
}

// FlushLog writes the buffered part of the log, and returns the first error of any log write.
func (r *Recorder) FlushLog() error { return r.log.flushEntries() }
