package hlsupload

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// pollInterval is the longest time between two decisions about a request that waits.
	pollInterval = 100 * time.Millisecond
	// The writes of one encoder to etcd are limited in bytes, of which each counts at least minRecordBytes.
	recordBytesPerSecond = 8 << 10
	recordBurstBytes     = 2 << 20
	minRecordBytes       = 4 << 10
	// waitingFileBytes is the charge for each waiting file beyond maxWaitingCount.
	waitingFileBytes = 512
)

var (
	// errUndecided indicates that a request must wait for other requests, or for time to pass.
	errUndecided = errors.New("the earlier uploads of the stream have not finished")
	// errChanged indicates that a step has changed the history, so that the decision must be repeated at once.
	errChanged = errors.New("the state of the stream keeps changing")
)

// encoder orders the requests with one key of one stream on this server. It only caches what the cluster knows.
type encoder struct {
	service     *Service
	stream, key string
	keyDigest   []byte
	usedAt      time.Time // Guarded by service.mu.
	queue       *queue
	listings    *listings
	losses      *lossDetector
	clocks      entryClocks
	turn        *semaphore.Weighted
	// delayedRecording is held during recordNamedFiles.
	delayedRecording *semaphore.Weighted
	recordWrites     *rate.Limiter
	// nextSwapAt is the time by which the turn can have repeated its latest swap, or nil. recordNamedFiles would make that fail too.
	nextSwapAt atomic.Pointer[time.Time]

	// Owned by the request that has the turn.
	history      *history
	decision     *decision
	senders      senderTracker
	needsRecords bool
	// recordLoadTime is the time that the next load can take, by the latest read of the records. It is 0 if that has failed.
	recordLoadTime time.Duration
	// closedBroadcastID names the latest broadcast that the cluster has reported as over.
	closedBroadcastID string
	// lastSave is what this server knows about the segment that it has saved last, or zero after a failure.
	lastSave savedFile
}

type savedFile struct {
	number uint64
	// isListed is true if the saved duration is that of the encoder's playlist.
	isListed bool
}

func newEncoder(service *Service, stream, key string) *encoder {
	keyDigest := sha256.Sum256([]byte(key))
	return &encoder{
		service: service, stream: stream, key: key, keyDigest: keyDigest[:], queue: newQueue(), listings: newListings(),
		losses: &lossDetector{service: service, stream: stream}, turn: semaphore.NewWeighted(1), delayedRecording: semaphore.NewWeighted(1),
		history: new(history), recordWrites: rate.NewLimiter(recordBytesPerSecond, recordBurstBytes),
	}
}

// repeatStep calls step with the turn until it succeeds, fails for good, or ctx ends.
func (e *encoder) repeatStep(ctx context.Context, step func() error) error {
	firstPollAt := time.Now().Add(pollInterval + time.Millisecond)
	for err := errUndecided; ; {
		changed := e.queue.getChanged()
		if e.turn.Acquire(ctx, 1) != nil {
			return err
		}
		err = step()
		e.turn.Release(1)
		switch delay, isTransient := getRetryDelay(err); {
		case !isTransient:
			return err
		case errors.Is(err, errUndecided):
			// Changes do not postpone the first poll. It records a file before another server starts the run of a later one.
			if delay = time.Until(firstPollAt); delay <= 0 {
				delay = pollInterval
			}
			_ = timing.WaitForChange(ctx, changed, delay) // Acquire reports the end of ctx.
		case !errors.Is(err, errChanged):
			timing.SleepFor(ctx, delay)
		}
	}
}

// saveFile saves f in its run, or returns the number that it already has.
func (e *encoder) saveFile(ctx context.Context, f *file) (result ingest.Result, err error) {
	if f.RunName != 0 {
		recordingCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		go e.recordIfDelayed(recordingCtx, f.arrived)
	}
	err = e.repeatStep(ctx, func() (err error) {
		result, err = e.advanceFile(ctx, f)
		return err
	})
	return result, err
}

// advanceFile takes one step toward the answer for f. That may be the save of a file without a request.
func (e *encoder) advanceFile(ctx context.Context, f *file) (ingest.Result, error) {
	isRoutine := e.isRoutine(f)
	if !isRoutine {
		if err := e.refreshHistory(ctx, f.receivedAt); err != nil {
			return ingest.Result{}, err
		}
	}
	if saved, isSaved := e.history.findRequest(f); isSaved {
		return ingest.Result{Number: saved.Number, Created: true}, nil
	}
	decided := e.getDecision()
	own, next := decided.findCandidate(func(c *candidate) bool { return c.file == f }), decided.selectNext()
	switch {
	case own == nil: // Over maxCandidateCount files are ahead of it.
	case own.isPending && time.Since(f.receivedAt) < pollInterval: // It stays routine, so it needs no read of etcd.
	case next == own && (own.isContinuation || !isRoutine):
		return e.applyFile(ctx, decided, own, isRoutine)
	case next != nil && !next.isLocal && next.precedes(f) && !isRoutine:
		if err := e.restoreFile(ctx, decided, next, f); errors.Is(err, errChanged) {
			return ingest.Result{}, err
		}
	case isRoutine:
		e.lastSave = savedFile{} // The next step reads the cluster's state.
	case decided.isExpired(own):
		return e.dropFile(decided, own)
	case next == nil:
		e.recordWaitingFiles(ctx, decided)
	}
	return ingest.Result{}, errUndecided
}

// applyFile starts the run of c, gives it its section, or saves c.
func (e *encoder) applyFile(ctx context.Context, decided *decision, c *candidate, isRoutine bool) (result ingest.Result, err error) {
	switch {
	case !c.isContinuation:
		err = e.startRun(ctx, decided, c)
	case c.needsSection() && e.history.current.Section == nil:
		err = e.completeRun(ctx, decided, c)
	default:
		return e.submitFile(ctx, c.file, isRoutine)
	}
	if errors.Is(err, errUndecided) {
		e.recordWaitingFiles(ctx, decided)
	}
	return result, err
}

// restoreFile is applyFile for a copy of a segment whose request has been answered. successor is a later
// file of its encoder. It returns errChanged after any progress.
func (e *encoder) restoreFile(ctx context.Context, decided *decision, c *candidate, successor *file) error {
	original, _ := e.history.findOriginal(c.file)
	saved, err := e.service.options.Ingest.ReadSegment(ctx, e.stream, original.Number)
	if err != nil {
		return err
	}
	body := saved.Body
	if successor.needsSection() {
		_, body, _ = media.SplitMP4(body)
	}
	e.decision, c.file = nil, newFile(c.EncoderRequest, c.Index, body)
	c.bitrateBps, c.receivedAt = successor.bitrateBps, successor.receivedAt
	_, err = e.applyFile(ctx, decided, c, false)
	return cmp.Or(err, errChanged)
}

// isRoutine reports whether f comes in time after the file that this server has saved last. It then needs no
// new history: if another server has acted since, the stream's owner refuses the upload.
func (e *encoder) isRoutine(f *file) bool {
	current := e.history.current
	return current != nil && e.lastSave.number != 0 && e.lastSave.number == current.newest.Number && !current.hasEnded() &&
		current.leadsTo(f) && current.countMissing(f.Index) == 0 && current.measureLag(f) <= paceTolerance
}

func (e *encoder) dropFile(decided *decision, c *candidate) (ingest.Result, error) {
	if original, isSaved := e.history.findOriginal(c.file); isSaved {
		return ingest.Result{Number: original.Number}, nil
	}
	if c.isContinuation && !c.isSuspect && decided.mayNeedLostSection(c.file) {
		return ingest.Result{}, newSectionProblem(c.file)
	} else if c.attribution.isInseparable {
		return ingest.Result{}, api.NewProblem(http.StatusConflict, api.ProblemIndexPassed,
			"file %d can come from either of two encoders whose first files have arrived together; stop every encoder with this key, and start one", c.Index)
	}
	return ingest.Result{}, api.NewProblem(http.StatusConflict, api.ProblemIndexPassed, "file %d is late, or comes from another encoder than the current one", c.Index)
}

// recordWaitingFiles shows the other servers, which may get their successors, the files that wait for proof or for
// their run. It leaves half of the encoder's writes to starts, ends and sections.
func (e *encoder) recordWaitingFiles(ctx context.Context, decided *decision) {
	if !e.history.hasRecords || e.history.loadedAt.IsZero() || e.recordWrites.Tokens() <= recordBurstBytes/2 {
		return
	}
	waiting := slices.DeleteFunc(slices.Clone(decided.candidates), func(c *candidate) bool {
		isRoutineGap := c.isProved && c.isContinuation && decided.current.measureLag(c.file) >= -paceTolerance
		return !c.isLocal || c.isObsolete || isRoutineGap || time.Since(c.receivedAt) <= pollInterval
	})
	if waiting = slices.DeleteFunc(waiting, decided.isRecorded); len(waiting) == 0 {
		return
	}
	record := e.history.buildRecord(nil)
	for _, c := range waiting {
		record.Waiting = append(record.Waiting, c.EncoderFile)
	}
	record.Waiting = trimWaitingFiles(record.Waiting)
	if slices.ContainsFunc(waiting, func(c *candidate) bool { return slices.ContainsFunc(record.Waiting, c.isRequest) }) {
		_ = e.swapRecord(ctx, record) // The next step repeats it.
	}
}

// startRun records a run that begins with c, and returns errChanged. Of two servers only one succeeds.
func (e *encoder) startRun(ctx context.Context, decided *decision, c *candidate) error {
	if err := e.requireRecords(); err != nil {
		return err
	}
	started := &metadata.EncoderRun{
		ID: newRunID(c.RunName), KeyDigest: e.keyDigest, BitrateBps: c.bitrateBps, NumberFloor: e.history.record.NumberFloor,
		First: c.EncoderFile, Last: c.EncoderFile,
	}
	setSection(started, c.section)
	if displaced := decided.findDisplacedRun(c.file); displaced != nil { // ffmpeg does not send its section again.
		described := *displaced
		e.describeNewestFile(ctx, &described, nil)
		setSection(started, described.Section)
	}
	record := e.history.buildRecord(started)
	if c.needsSection() && started.Section == nil {
		switch section, err := decided.selectSection(c, arrivalDelay); {
		case err != nil:
			return err
		case section != nil:
			claimSection(&record, section)
		case c.isSuspect && !e.history.current.lacksSection(): // A run that can save nothing must not displace one that may be sending.
			return newSectionProblem(c.file)
		}
	}
	return e.swapRecord(ctx, record)
}

// swapRecord returns errChanged unless it fails. The next history shows whether the swap has won.
func (e *encoder) swapRecord(ctx context.Context, record metadata.EncoderRecord) error {
	e.invalidateHistory()
	reserveRecord := func() { e.nextSwapAt.Store(new(time.Now().Add(e.recordLoadTime))) }
	reserveRecord()
	defer reserveRecord()
	stream, swapped, err := e.writeRecord(ctx, record)
	if err == nil {
		e.reuseWindow(ctx, stream, swapped)
	}
	return cmp.Or(err, errChanged)
}

// writeRecord attempts the swap of record within the encoder's limit. It needs no turn.
func (e *encoder) writeRecord(ctx context.Context, record metadata.EncoderRecord) (metadata.StreamRecord, metadata.EncoderRecord, error) {
	byteCount := minRecordBytes + max(len(record.Waiting)-maxWaitingCount, 0)*waitingFileBytes
	for _, section := range record.Sections {
		byteCount += len(section.Body)
	}
	for _, recorded := range record.Runs {
		byteCount += len(recorded.Section)
	}
	if !e.recordWrites.AllowN(time.Now(), byteCount) {
		return metadata.StreamRecord{}, metadata.EncoderRecord{}, api.NewProblem(http.StatusTooManyRequests, api.ProblemRateExceeded,
			"the restarts and initialization sections of the stream exceed %d bytes/s", recordBytesPerSecond).WithRetryAfter(time.Second)
	}
	ctx, cancel := context.WithTimeout(ctx, requiredRecordTimeout)
	defer cancel()
	return e.service.options.Metadata.SwapEncoder(ctx, e.stream, record)
}

// submitFile makes one attempt to save f in the current run.
func (e *encoder) submitFile(ctx context.Context, f *file, isRoutine bool) (ingest.Result, error) {
	current := e.history.current
	upload := ingest.Upload{
		Stream: e.stream, Key: e.key, Index: f.Index, BitrateBps: f.bitrateBps, ContentType: media.ContentTypeMPEGTS, RequestID: f.RequestID, Body: f.body,
	}
	if f.IsMP4 {
		upload.ContentType = media.ContentTypeMP4
	}
	var err error
	if upload.BroadcastID, err = e.selectBroadcast(ctx); err != nil {
		return ingest.Result{}, err
	}
	if f.needsSection() {
		upload.Body = slices.Concat(current.Section, upload.Body)
	}
	missingCount := current.countMissing(f.Index)
	if previousIndex := current.newest.Index + missingCount; current.hasSaved() && countSteps(previousIndex, f.Index) == 1 {
		upload.UnusedIndexCount = f.Index - previousIndex - 1 // Another server may be saving the missing files.
	}
	var isListed bool
	if upload.Duration, isListed = e.listings.waitForDuration(ctx, f.Index, f.StartedAt, f.receivedAt); !isListed {
		upload.Duration = cmp.Or(e.estimateDuration(f), e.listings.getLastDuration())
	}
	result, err := e.service.options.Ingest.UploadSegment(ctx, upload)
	e.invalidateHistory()
	switch {
	case hasProblemType(err, api.ProblemBroadcastEnded), hasProblemType(err, api.ProblemBroadcastInterrupted):
		e.closedBroadcastID = upload.BroadcastID
	case isRoutine && (hasProblemType(err, api.ProblemIndexPassed) || hasProblemType(err, api.ProblemContentConflict)):
		return ingest.Result{}, fmt.Errorf("%w: %v", errChanged, err) //nolint:errorlint // The problem must not end the retries.
	case err == nil:
		if result.Created {
			e.recordProgress(f, missingCount)
		}
		saved := metadata.SegmentRecord{BroadcastID: upload.BroadcastID, Index: f.Index, RequestID: f.RequestID}
		saved.Number, saved.Duration, saved.Digest = result.Number, upload.Duration, f.computeSavedDigest(current)
		e.listings.markFile(f)
		current.Last, current.isEnding = f.EncoderFile, f.isListedLast
		current.addSegment(saved)
		e.history.record.Waiting = slices.DeleteFunc(slices.Clone(e.history.record.Waiting), f.isRequest)
		e.history.advancedAt = time.Now()
		if result.Created { // Another server may be ahead otherwise.
			e.lastSave = savedFile{number: result.Number, isListed: isListed}
		}
	}
	return result, err
}

// recordProgress counts the restart and the lost files that the save of f shows.
func (e *encoder) recordProgress(f *file, missingCount uint64) {
	if current := e.history.current; !current.hasSaved() {
		var previous *run
		if len(e.history.earlier) > 0 {
			previous = e.history.earlier[len(e.history.earlier)-1]
		}
		if previous != nil && !previous.hasEnded() && len(previous.inWindow) > 0 {
			e.service.restartCount.Inc()
		}
		// After a jump of the timestamps, the previous run has the earlier files.
		if previous == nil || previous.getNextIndex() != current.First.Index {
			missingCount = max(missingCount, e.listings.countListedBefore(f.Index, f.StartedAt))
		}
	}
	if missingCount > 0 {
		e.losses.reportLoss(f.Index-1, missingCount)
	}
}

// estimateDuration returns the duration of the media, or 0 if it cannot be parsed. It adds what this
// server's estimate for the previous file has left out, so that the sum follows the timestamps.
func (e *encoder) estimateDuration(f *file) time.Duration {
	duration, current := f.Duration, e.history.current
	if f.IsMP4 {
		timing, _ := media.MeasureMP4(current.Section, f.body[len(f.section):])
		duration = timing.Duration
	}
	if duration != 0 && e.lastSave.number != 0 && e.lastSave.number == current.newest.Number && !e.lastSave.isListed && current.countMissing(f.Index) == 0 {
		if gap, isContinuation := measureGap(current.Last, f.EncoderFile); current.Last.Duration != 0 && isContinuation && duration+gap >= media.MinSegmentDuration {
			duration += gap
		}
	}
	return min(duration, media.MaxSegmentDuration)
}
