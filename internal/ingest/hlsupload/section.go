package hlsupload

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

// maxSectionRequestCount is the number of stored sections whose repetition is recognized.
const maxSectionRequestCount = 16

// sectionTimes is when this server has learned of the unclaimed initialization section.
type sectionTimes struct {
	requestID uint64
	seenAt    time.Time
	// receivedAt is the latest known arrival of its bytes, and newestNumber the stream's newest segment then.
	receivedAt   time.Time
	newestNumber uint64
	// hasFirstFile is true if the first file of a run has arrived with it.
	hasFirstFile bool
}

func (t sectionTimes) getArrivalTime() time.Time { return timing.GetEarlier(t.seenAt, t.receivedAt) }

// storeSection makes body the unclaimed section in etcd, where it outlasts this server and the window.
func (e *encoder) storeSection(ctx context.Context, body []byte, requestID uint64, startedAt time.Time) error {
	receivedAt := time.Now()
	e.storingCount.Add(1)
	defer e.storingCount.Add(-1)
	return e.repeatStep(ctx, func() error {
		if startedAt.Before(e.sectionStartedAt) {
			return nil // The section of a later run has overtaken it.
		}
		e.sectionStartedAt = startedAt
		if err := e.refreshHistory(ctx, receivedAt); err != nil {
			return err
		}
		if err := e.requireRecords(); err != nil {
			return err
		}
		record := e.history.buildRecord(nil)
		// -hls_fmp4_init_resend repeats the section with each file, also to the next server, so that needs no write.
		isResent := receivedAt.Sub(e.unclaimed.receivedAt) < arrivalDelay
		if unclaimed := e.getUnclaimed(); unclaimed != nil && bytes.Equal(unclaimed.Body, body) && (unclaimed.RequestID == requestID || isResent) {
			e.unclaimed.receivedAt, e.unclaimed.newestNumber = receivedAt, e.history.newestNumber
			return nil
		}
		if slices.Contains(record.SectionRequestIDs, requestID) {
			return nil
		}
		record.Unclaimed = &metadata.InitializationSection{RequestID: requestID, KeyDigest: e.keyDigest, Body: body, ReceivedAt: receivedAt, NewestNumber: e.history.newestNumber}
		record.SectionRequestIDs = append(slices.Clone(record.SectionRequestIDs[max(len(record.SectionRequestIDs)+1-maxSectionRequestCount, 0):]), requestID)
		// A revoked key must not replace the section of its successor.
		if err := e.service.verifyKey(ctx, e.stream, e.key); err != nil {
			return err
		}
		return e.swapRecord(ctx, record)
	})
}

// getUnclaimed returns the unclaimed section if the encoder's key has sent it, or else nil.
func (e *encoder) getUnclaimed() *metadata.InitializationSection {
	if unclaimed := e.history.record.Unclaimed; unclaimed != nil && bytes.Equal(unclaimed.KeyDigest, e.keyDigest) {
		return unclaimed
	}
	return nil
}

// selectSection returns the section for the run of f, or nil if that has not arrived. ffmpeg completes
// it together with the first file. A section that has arrived in another way first waits for a later one.
func (e *encoder) selectSection(decided decision, f *file) ([]byte, error) {
	unclaimed, waitTime := e.getUnclaimed(), time.Since(f.receivedAt)
	isOwn := unclaimed != nil && (f.isFirst() || decided.isRetryWithSection(f)) && f.sectionRequestID == unclaimed.RequestID
	if !isOwn && unclaimed != nil && waitTime >= reorderDelay && time.Since(e.unclaimed.getArrivalTime()) >= reorderDelay {
		isOwn = e.isUnclaimedSectionOf(decided, f) && (waitTime >= arrivalDelay || !e.mayBeRepeated(unclaimed))
	}
	switch {
	case e.storingCount.Load() > 0: // After an etcd outage, a file can get the turn before its section.
		return nil, errUndecided
	case isOwn && (waitTime >= arrivalDelay || !decided.backlog.isSectionArriving()):
		return unclaimed.Body, nil
	case waitTime < arrivalDelay:
		return nil, errUndecided
	}
	return nil, nil
}

// isUnclaimedSectionOf reports whether the unclaimed section, which has not arrived with f, belongs to
// its run. The previous run must have stopped when it arrived, and the run of f must have been sending.
func (e *encoder) isUnclaimedSectionOf(decided decision, f *file) bool {
	if e.history.newestNumber > max(e.history.record.Unclaimed.NewestNumber, e.unclaimed.newestNumber)+maxInFlightCount && !e.unclaimed.hasFirstFile {
		return false
	}
	arrivedAt := e.unclaimed.getArrivalTime()
	isOfLaterRun := func(other *file) bool {
		return other.FragmentNumber != 0 && other.Digest != f.Digest && other.FragmentNumber <= f.FragmentNumber && other.startedAt.After(f.startedAt.Add(paceTolerance)) && !decided.mayBeStale(other)
	}
	if f.startedAt.Before(arrivedAt.Add(paceTolerance)) && decided.backlog.findFile(isOfLaterRun) != nil {
		return false
	}
	return (f.isFirst() && arrivedAt.Before(f.receivedAt.Add(paceTolerance))) || decided.backlog.findFile(func(other *file) bool {
		return (other == f || f.precedes(other)) && other.startedAt.After(arrivedAt.Add(paceTolerance))
	}) != nil
}

// findDisplacedSection returns the section of an earlier run that f continues at the right time, or nil.
// Such a run has been displaced by stray files during a pause, and ffmpeg will not send its section again.
func (e *encoder) findDisplacedSection(ctx context.Context, f *file) []byte {
	if e.getUnclaimed() != nil && e.unclaimed.hasFirstFile { // The run of that file may have the same timeline.
		return nil
	}
	for _, earlier := range slices.Backward(e.history.earlier) {
		if len(earlier.inWindow) == 0 || earlier.hasEnded() || !earlier.leadsTo(f) {
			continue
		}
		displaced := *earlier
		e.describeNewestFile(ctx, &displaced, nil)
		if f.measureInRun(&displaced); displaced.measureLag(f).Abs() <= paceTolerance {
			return displaced.Section
		}
	}
	return nil
}

// mayBeRepeated reports whether unclaimed equals the section of a known run.
func (e *encoder) mayBeRepeated(unclaimed *metadata.InitializationSection) bool {
	var hashed metadata.EncoderRun
	setSection(&hashed, unclaimed.Body)
	return slices.ContainsFunc(e.history.listRuns(), func(source *run) bool { return bytes.Equal(source.SectionHash, hashed.SectionHash) })
}

// claimSection gives the current run, which has started without a section, the unclaimed one. It returns
// errChanged if it has done so.
func (e *encoder) claimSection(ctx context.Context, decided decision, f *file) error {
	if err := e.requireRecords(); err != nil {
		return err
	}
	current := e.history.current
	if len(current.inWindow) > 0 && current.newestAt.IsZero() {
		return errors.New("the newest segment, which has the initialization section, cannot be read")
	}
	section, err := e.selectSection(decided, f)
	if current.HasRejected && !current.newestAt.IsZero() && current.measureLag(f) > paceTolerance {
		section, err = nil, nil // A late file does not show that its run was sending when the section arrived.
	}
	if err != nil && (!current.HasRejected || (e.getUnclaimed() != nil && e.isUnclaimedSectionOf(decided, f))) {
		return err
	}
	if section != nil {
		record := e.history.buildRecord(nil)
		setSection(&record.Runs[len(record.Runs)-1], section)
		record.Unclaimed = nil
		return e.swapRecord(ctx, record)
	}
	if err := e.endOtherBroadcast(ctx); err != nil {
		return err
	}
	// The progress keeps the files of the next run from continuing this one. A failure only delays it.
	current.advanceTo(f)
	current.HasRejected = true
	_ = e.swapRecord(ctx, e.history.buildRecord(nil))
	return newSectionProblem(f)
}

func newSectionProblem(f *file) error {
	return api.NewInvalidRequest("the initialization section of MP4 fragment %d, such as init.mp4, has not arrived; restart the encoder", f.Index)
}
