package hlsupload

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
)

const (
	// optionalRecordTimeout bounds a call to etcd without which a request can continue, and requiredRecordTimeout any other read.
	optionalRecordTimeout = time.Second
	requiredRecordTimeout = 5 * time.Second
)

func (r *run) isSubjectOf(record metadata.EncoderRecord) bool {
	return record.RunName == r.name && bytes.Equal(record.KeyDigest, r.keyDigest[:])
}

func (r *run) adoptRecord(stored metadata.EncoderRecord) {
	r.updateState(func() {
		if stored.Revision >= r.stored.Revision || stored.Revision == 0 {
			r.stored = stored
		}
		if r.isSubjectOf(stored) && stored.Revision >= r.record.Revision {
			if countStartSteps(stored) > countStartSteps(r.record) {
				r.steppedAt = time.Now()
			}
			r.record = stored
		}
	})
}

func (r *run) getRecord() (record metadata.EncoderRecord) {
	r.readState(func() { record = r.record })
	return record
}

// refreshRecord keeps the cached record if etcd does not answer.
func (r *run) refreshRecord(ctx context.Context) { r.readRecord(ctx, optionalRecordTimeout) }

// refreshRecordFor is refreshRecord for f, which waits longer once only etcd can have its initialization section.
func (r *run) refreshRecordFor(ctx context.Context, f *file) {
	if f.hasMissedInitSection {
		r.readRecord(ctx, requiredRecordTimeout)
	} else {
		r.refreshRecord(ctx)
	}
}

func (r *run) readRecord(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stored, err := r.service.getOptions().Metadata.GetEncoder(ctx, r.stream)
	if r.recordFailure(err); err == nil {
		r.adoptRecord(stored)
	}
}

// updateRecord stores the run's record with change applied, unless a later run has the stream. It may call change repeatedly.
func (r *run) updateRecord(ctx context.Context, change func(*metadata.EncoderRecord) error) error {
	for {
		var stored, next metadata.EncoderRecord
		r.readState(func() { stored, next = r.stored, r.record })
		if stored.RunName > r.name && bytes.Equal(stored.KeyDigest, r.keyDigest[:]) {
			return api.NewSupersededRunProblem(r.name, stored.RunName)
		} else if r.isSubjectOf(stored) {
			r.adoptRecord(stored)
			next = stored
		} else if bytes.Equal(stored.KeyDigest, r.keyDigest[:]) {
			next.WaitingRuns = slices.DeleteFunc(slices.Clone(stored.WaitingRuns), func(name uint64) bool { return name <= r.name })
		}
		next.Revision, next.InitSections, next.Renditions = stored.Revision, maps.Clone(next.InitSections), slices.Clone(next.Renditions)
		if err := change(&next); err != nil || (reflect.DeepEqual(next, stored) && !stored.NeedsRenewal()) {
			return err
		}
		current, err := r.swapRecord(ctx, next)
		if r.recordFailure(err); err != nil {
			return err
		}
		r.adoptRecord(current)
	}
}

// swapRecord returns the stored record, which is next unless another write has preceded it.
func (r *run) swapRecord(ctx context.Context, next metadata.EncoderRecord) (metadata.EncoderRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	// A revoked key must not displace the record of its successor.
	if err := r.service.verifyStoredKey(ctx, r.stream, r.key); err != nil {
		return metadata.EncoderRecord{}, err
	}
	byteCount := max(countRecordBytes(next), minRecordBytes)
	if err := r.waitForWriteRate(ctx, byteCount); err != nil {
		return metadata.EncoderRecord{}, err
	}
	stored, err := r.service.getOptions().Metadata.SwapEncoder(ctx, r.stream, next)
	// A refused write does not count against recordWrites. One that has timed out does, because a slow etcd may still apply it.
	if err != nil && ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded) {
		r.recordWrites.ReserveN(time.Now(), -byteCount) // Reservation.Cancel returns no tokens after the reserved time.
	}
	return stored, err
}

// countRecordBytes returns the encoded size of record, in which a character of a file name can take six bytes. The
// initialization sections count without their encoding.
func countRecordBytes(record metadata.EncoderRecord) int {
	sectionBytes, names := countInitSectionBytes(record), slices.Collect(maps.Keys(record.InitSections))
	record.InitSections = nil
	encoded, _ := json.Marshal([]any{record, names}) // No field can fail.
	return sectionBytes + len(encoded)
}

// waitForWriteRate takes byteCount from recordWrites. It answers 429 only if those lack the bytes, and not because ctx has ended.
func (r *run) waitForWriteRate(ctx context.Context, byteCount int) error {
	if ctx.Err() != nil {
		return fmt.Errorf("swap the encoder of stream %q: %w", r.stream, context.Cause(ctx))
	} else if !r.recordWrites.AllowN(time.Now(), byteCount) && r.recordWrites.WaitN(ctx, byteCount) != nil {
		return api.NewProblem(http.StatusTooManyRequests, api.ProblemRateExceeded, "the encoder of stream %q restarts too often", r.stream)
	}
	return nil
}

// renewRecord keeps the record from expiring, and stores it again after a restore of etcd, which omits it. It does not block.
// After a failure, the next file tries again.
func (r *run) renewRecord(ctx context.Context) {
	record := r.getRecord()
	predatesRestore := record.Revision == 0 && !record.StoredAt.IsZero() // See forgetRevisions.
	if predatesRestore || record.NeedsRenewal() {
		r.updateInBackground(ctx, func(*metadata.EncoderRecord) error { return nil })
	}
}

// updateInBackground starts updateRecord, unless another change has the turn. It ignores a failure.
func (r *run) updateInBackground(ctx context.Context, change func(*metadata.EncoderRecord) error) {
	if r.variants.turn.TryAcquire(1) {
		go func() {
			defer r.variants.turn.Release(1)
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requiredRecordTimeout)
			defer cancel()
			_ = r.updateRecord(ctx, change)
		}()
	}
}

// updateInTurn is updateRecord for the changes that all variants make at once, which would otherwise conflict repeatedly.
func (r *run) updateInTurn(ctx context.Context, change func(*metadata.EncoderRecord) error) error {
	if err := r.variants.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.variants.turn.Release(1)
	return r.updateRecord(ctx, change)
}

// refuseRun stores a cause for which all later files of the run are refused, and returns that refusal.
func (r *run) refuseRun(ctx context.Context, cause string) error {
	if r.getRecord().Refusal == "" {
		// If the write fails, this server still refuses the run.
		_ = r.updateRecord(ctx, func(record *metadata.EncoderRecord) error { record.Refusal = cause; return nil })
		r.updateState(func() { r.record.Refusal = cause })
	}
	return r.newRefusal(cause)
}

func (r *run) newRefusal(cause string) error {
	return api.NewInvalidRequest("run %d is refused: %s", r.name, cause)
}

func describeReuse(fileName string) string {
	return fmt.Sprintf("file %.60q has arrived with two contents, so two processes have this run name; restart ffmpeg with a higher run name in its URL", fileName)
}
