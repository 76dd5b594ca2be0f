package hlsupload

import (
	"cmp"
	"context"
	"crypto/rand"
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
	recordBurstBytes     = 512 << 10
	minRecordBytes       = 4 << 10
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
	turn        *semaphore.Weighted
	// storingCount is the number of complete sections that wait for etcd.
	storingCount atomic.Int32

	// Owned by the request that has the turn.
	history      *history
	needsRecords bool
	recordWrites *rate.Limiter
	unclaimed    sectionTimes
	// sectionStartedAt is the start of the latest request with a section.
	sectionStartedAt time.Time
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
		losses: &lossDetector{service: service, stream: stream}, turn: semaphore.NewWeighted(1),
		history: new(history), recordWrites: rate.NewLimiter(recordBytesPerSecond, recordBurstBytes),
	}
}

// repeatStep calls step with the turn until it succeeds, fails for good, or ctx ends.
func (e *encoder) repeatStep(ctx context.Context, step func() error) error {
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
			_ = timing.WaitForChange(ctx, changed, pollInterval) // Acquire reports the end of ctx.
		case !errors.Is(err, errChanged):
			timing.SleepFor(ctx, delay)
		}
	}
}

func (e *encoder) newDecision() decision {
	return decision{history: e.history, backlog: e.queue.copyBacklog(), openPlaylist: e.listings.getOpenPlaylist()}
}

// saveFile saves f in its run, or returns the number that it already has.
func (e *encoder) saveFile(ctx context.Context, f *file) (result ingest.Result, err error) {
	err = e.repeatStep(ctx, func() (err error) {
		result, err = e.advanceFile(ctx, f)
		return err
	})
	return result, err
}

func (e *encoder) advanceFile(ctx context.Context, f *file) (ingest.Result, error) {
	if !e.isRoutine(f) {
		if err := e.refreshHistory(ctx, f.receivedAt); err != nil {
			return ingest.Result{}, err
		}
		if saved, isSaved := e.history.findRequest(f.Index, f.upload.RequestID); isSaved {
			return ingest.Result{Number: saved.Number, Created: true}, nil
		}
	}
	decided, current := e.newDecision(), e.history.current
	for _, waiting := range decided.backlog.files {
		waiting.measureInRun(current)
		e.listings.markFile(waiting)
		if waiting.receivedAt.Sub(e.unclaimed.receivedAt).Abs() <= paceTolerance {
			waiting.sectionRequestID, e.unclaimed.hasFirstFile = e.unclaimed.requestID, e.unclaimed.hasFirstFile || waiting.FragmentNumber == 1
		}
	}
	switch decided.judgeFile(f) {
	case verdictWait:
		return ingest.Result{}, e.recordWaitingFile(ctx, decided, f)
	case verdictDrop:
		return e.dropFile(f)
	case verdictStart:
		return ingest.Result{}, e.startRun(ctx, decided, f)
	}
	if f.needsSection() && current.Section == nil {
		return ingest.Result{}, e.claimSection(ctx, decided, f)
	}
	return e.submitFile(ctx, f)
}

// isRoutine reports whether f comes in time after the file that this server has saved last. It then needs no
// new history: if another server has acted since, the stream's owner refuses the upload.
func (e *encoder) isRoutine(f *file) bool {
	current := e.history.current
	if current == nil || e.lastSave.number == 0 || e.lastSave.number != current.newest.Number || current.hasEnded() {
		return false
	}
	f.measureInRun(current)
	return e.history.isContinuation(f) && current.countMissing(f.Index) == 0 && current.measureLag(f) <= paceTolerance && !e.history.isInFlightOfEarlierRun(f)
}

func (e *encoder) dropFile(f *file) (ingest.Result, error) {
	for _, source := range slices.Backward(e.history.listRuns()) {
		if source.hasCopyOf(f) {
			return ingest.Result{Number: source.inWindow[f.Index].Number}, nil
		}
	}
	return ingest.Result{}, api.NewProblem(http.StatusConflict, api.ProblemIndexPassed, "file %d is late, or comes from another encoder than the current one", f.Index)
}

// startRun records a run that begins with f, and returns errChanged. Of two servers only one succeeds.
func (e *encoder) startRun(ctx context.Context, decided decision, f *file) error {
	if err := e.requireRecords(); err != nil {
		return err
	}
	section, isClaim := f.section, false
	if f.needsSection() {
		if section = e.findDisplacedSection(ctx, f); section == nil {
			var err error
			if section, err = e.selectSection(decided, f); err != nil {
				return err
			}
			if current := e.history.current; section == nil && current != nil && !current.lacksSection() && current.mayHaveSent(f) {
				return newSectionProblem(f) // A run that can save nothing must not displace the one that may have sent f.
			}
			isClaim = section != nil
		}
		f.measureFragments(section)
		f.measuredRunID = ""
	}
	started := &metadata.EncoderRun{
		ID: broadcastPrefix + rand.Text(), KeyDigest: e.keyDigest, IsMP4: f.isMP4, BitrateBps: f.upload.BitrateBps, First: f.EncoderFile, Last: f.EncoderFile,
	}
	setSection(started, section)
	record := e.history.buildRecord(started)
	if decided.isRetryWithSection(f) { // It is the same run, so the rejected one cannot have sent late files.
		record.Runs = slices.Delete(record.Runs, len(record.Runs)-2, len(record.Runs)-1)
	}
	if isClaim {
		record.Unclaimed = nil
	}
	return e.swapRecord(ctx, record)
}

// swapRecord returns errChanged unless it fails. The next history shows whether the swap has won.
func (e *encoder) swapRecord(ctx context.Context, record metadata.EncoderRecord) error {
	byteCount := minRecordBytes
	if record.Unclaimed != nil {
		byteCount += len(record.Unclaimed.Body)
	}
	for _, recorded := range record.Runs {
		byteCount += len(recorded.Section)
	}
	if !e.recordWrites.AllowN(time.Now(), byteCount) {
		return api.NewProblem(http.StatusTooManyRequests, api.ProblemRateExceeded,
			"the restarts and initialization sections of the stream exceed %d bytes/s", recordBytesPerSecond).WithRetryAfter(time.Second)
	}
	e.history.loadedAt, e.lastSave = time.Time{}, savedFile{}
	ctx, cancel := context.WithTimeout(ctx, requiredRecordTimeout)
	defer cancel()
	return cmp.Or(e.service.options.Metadata.SwapEncoder(ctx, e.stream, record), errChanged)
}

// submitFile makes one attempt to save f in the current run.
func (e *encoder) submitFile(ctx context.Context, f *file) (ingest.Result, error) {
	current, upload := e.history.current, f.upload
	var err error
	if upload.BroadcastID, err = e.selectBroadcast(ctx); err != nil {
		return ingest.Result{}, err
	}
	if f.needsSection() {
		upload.Body = slices.Concat(current.Section, upload.Body)
	}
	missingCount := current.countMissing(f.Index)
	if current.hasSaved() && missingCount == 0 {
		upload.UnusedIndexCount = f.Index - current.getNextIndex()
	}
	var isListed bool
	if upload.Duration, isListed = e.listings.waitForDuration(ctx, f.Index, f.startedAt, f.receivedAt); !isListed {
		upload.Duration = cmp.Or(e.estimateDuration(f), e.listings.getLastDuration())
	}
	e.listings.markFile(f)
	result, err := e.service.options.Ingest.UploadSegment(ctx, upload)
	wasRoutine := e.isRoutine(f)
	e.history.loadedAt, e.lastSave = time.Time{}, savedFile{}
	switch {
	case hasProblemType(err, api.ProblemBroadcastEnded), hasProblemType(err, api.ProblemBroadcastInterrupted):
		e.closedBroadcastID = upload.BroadcastID
	case wasRoutine && (hasProblemType(err, api.ProblemIndexPassed) || hasProblemType(err, api.ProblemContentConflict)):
		return ingest.Result{}, fmt.Errorf("%w: %v", errChanged, err) //nolint:errorlint // The problem must not end the retries.
	case err == nil:
		if result.Created {
			e.recordProgress(f, missingCount)
		}
		saved := metadata.SegmentRecord{BroadcastID: upload.BroadcastID, Index: f.Index}
		saved.Number, saved.Duration, saved.Digest = result.Number, upload.Duration, f.computeSavedDigest(current)
		current.advanceTo(f)
		current.addSegment(saved)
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
			missingCount = max(missingCount, e.listings.countListedBefore(f.Index, f.startedAt))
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
	if duration != 0 && e.lastSave.number != 0 && e.lastSave.number == current.newest.Number && !e.lastSave.isListed && current.countMissing(f.Index) == 0 {
		if gap, isContinuation := measureGap(current.Last, f.EncoderFile); current.Last.Duration != 0 && isContinuation && duration+gap >= media.MinSegmentDuration {
			duration += gap
		}
	}
	return min(duration, media.MaxSegmentDuration)
}
