package hlsupload

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// lateUploadTimeout is how long a skipped index means a late upload rather than a restart.
	lateUploadTimeout = 30 * time.Second
	// maxRepeatCount is how many consecutive files the cluster may already have, or have passed
	// over, before they mean a restart. A server that was paused repeats one or two.
	maxRepeatCount = 2
)

// encoder is what this server knows about the ffmpeg process that publishes one stream.
type encoder struct {
	service   *Service
	stream    string
	sequencer *sequencer
	usedAt    time.Time // Guarded by service.mu.
	listings  *listings
	losses    *lossDetector

	// Owned by the request that has the turn.
	broadcastID string      // Empty if it must be read from the stream record.
	previous    *fileRecord // The latest file of broadcastID, or nil.
	skipped     skippedRange
	repeatCount int
}

// fileRecord identifies a segment file.
type fileRecord struct {
	index          uint64
	digest         segment.Digest
	timing         media.Timing // Zero if the media cannot be parsed.
	initialization []byte       // Nil for MPEG-TS.
	isListed       bool         // The saved duration is that of the encoder's playlist.
}

// skippedRange is the latest indexes, from first to before end, that did not arrive in time.
type skippedRange struct {
	first, end uint64
	skippedAt  time.Time
}

// saveSegment waits for the turn of queued and saves upload, which lacks a broadcast and duration.
func (e *encoder) saveSegment(ctx context.Context, queued *ticket, upload ingest.Upload, needsInitialization bool) (ingest.Result, error) {
	arrivedAt := time.Now()
	initialization, err := e.sequencer.waitForTurn(ctx, queued, needsInitialization)
	if err != nil {
		return ingest.Result{}, err
	}
	if e.skipped.first <= upload.Index && upload.Index < e.skipped.end && time.Since(e.skipped.skippedAt) < lateUploadTimeout {
		return ingest.Result{}, api.NewProblem(http.StatusConflict, api.ProblemIndexPassed, "file %d arrived after file %d was saved", upload.Index, e.skipped.end)
	}
	if needsInitialization {
		if initialization == nil {
			if initialization, err = e.recoverInitialization(ctx); err != nil {
				return ingest.Result{}, err
			}
		}
		upload.Body = slices.Concat(initialization, upload.Body)
	}
	file := describeFile(upload)
	if upload.Duration, file.isListed = e.listings.waitForDuration(ctx, file.index, queued.startedAt, arrivedAt); !file.isListed {
		upload.Duration = cmp.Or(file.estimateDuration(e.previous), e.listings.getLastDuration())
	}

	isRestart := e.previous != nil && file.isRestartAfter(e.previous)
	result, err := e.submitUpload(ctx, upload, isRestart)
	if e.isRestartResponse(ctx, file, result, err) {
		result, err = e.submitUpload(ctx, upload, true)
	}
	if e.previous != nil && file.index > e.previous.index+1 {
		e.skipped = skippedRange{first: e.previous.index + 1, end: file.index, skippedAt: time.Now()}
	}
	if err == nil {
		e.losses.recordSave(file.index, result.Number)
	}
	e.previous = file
	e.sequencer.setNextIndex(file.index + 1)
	return result, err
}

func describeFile(upload ingest.Upload) *fileRecord {
	file := &fileRecord{index: upload.Index, digest: sha256.Sum256(upload.Body)}
	// Segment bodies are opaque to the cluster, so media that cannot be parsed is saved too.
	if initialization, fragments, isMP4 := media.SplitMP4(upload.Body); isMP4 {
		file.initialization = bytes.Clone(initialization)
		file.timing, _ = media.MeasureMP4(initialization, fragments)
	} else {
		file.timing, _ = media.MeasureMPEGTS(upload.Body)
	}
	return file
}

// isRestartAfter reports whether f needs a new broadcast. Equal bytes prove a retry only for the
// latest file, because an encoder that restarts on the same input repeats its output.
func (f *fileRecord) isRestartAfter(previous *fileRecord) bool {
	switch {
	case f.index <= previous.index:
		return f.index < previous.index || f.digest != previous.digest
	case f.index > previous.index+1:
		return false // The cluster marks the missing indexes as a discontinuity.
	case !bytes.Equal(f.initialization, previous.initialization):
		return true
	default:
		_, isContinuation := f.timing.MeasureGap(previous.timing)
		return f.timing.Duration != 0 && previous.timing.Duration != 0 && !isContinuation
	}
}

// estimateDuration returns the duration of the media, or 0 if it cannot be parsed. It adds what the
// estimate for previous, which may be nil, has left out, so that the sum follows the timestamps.
func (f *fileRecord) estimateDuration(previous *fileRecord) time.Duration {
	duration := f.timing.Duration
	if duration != 0 && previous != nil && previous.index+1 == f.index && previous.timing.Duration != 0 && !previous.isListed {
		if gap, isContinuation := f.timing.MeasureGap(previous.timing); isContinuation && duration+gap >= media.MinSegmentDuration {
			duration += gap
		}
	}
	return min(duration, media.MaxSegmentDuration)
}

// isRestartResponse reports whether the cluster's response to file shows a restart that this
// server could not see, because other servers received the earlier files.
func (e *encoder) isRestartResponse(ctx context.Context, file *fileRecord, result ingest.Result, err error) bool {
	if hasProblemType(err, api.ProblemContentConflict) {
		return true
	}
	isRepeat := hasProblemType(err, api.ProblemIndexPassed) || (err == nil && !result.Created)
	if !isRepeat {
		e.repeatCount = 0
		return false
	}
	if e.previous != nil && e.previous.index == file.index {
		return false
	}
	if err == nil && e.isNewestSegment(ctx, result.Number) {
		return false // A directory node or ingest has repeated the upload.
	}
	e.repeatCount++
	return file.index == 0 || e.repeatCount > maxRepeatCount
}

// isNewestSegment returns true unless the window is known to have a segment above number.
func (e *encoder) isNewestSegment(ctx context.Context, number uint64) bool {
	newestNumber, err := e.service.readNewestNumber(ctx, e.stream)
	return err != nil || newestNumber <= number
}

// recoverInitialization reads the initialization section, which ffmpeg sends only once, from the
// newest saved segment.
func (e *encoder) recoverInitialization(ctx context.Context) (initialization []byte, err error) {
	missing := api.NewInvalidRequest("the MP4 fragment arrived without an initialization section such as init.mp4")
	err = retryOperation(ctx, func() error {
		infos, err := e.service.options.Ingest.ListWindow(ctx, e.stream)
		if errors.Is(err, cluster.ErrStreamUnknown) || (err == nil && len(infos) == 0) {
			return missing
		} else if err != nil {
			return err
		}
		newest, err := e.service.options.Ingest.ReadSegment(ctx, e.stream, infos[len(infos)-1].Number)
		if err != nil {
			return err
		}
		if initialization, _, _ = media.SplitMP4(newest.Body); len(initialization) == 0 {
			return missing
		}
		initialization = bytes.Clone(initialization)
		e.sequencer.restoreInitialization(initialization)
		return nil
	})
	return initialization, err
}
