package hlsupload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

const (
	maxInitSectionCount = 16
	maxInitSectionBytes = 2 * media.MaxInitializationBytes
)

var errInitSectionMissing = errors.New("the initialization section has not arrived")

// acceptInitSection stores an initialization section in the turn of own.
func (r *run) acceptInitSection(ctx context.Context, fileName string, initSection []byte, own *ticket) error {
	ctx, cancel := context.WithTimeout(ctx, api.InitializationSectionTimeout)
	defer cancel()
	r.updateState(func() { own.rank = 0; r.pendingInitSectionCount++ })
	defer r.updateState(func() { r.pendingInitSectionCount-- })
	r.waitForEarlierRuns(ctx)
	r.waitForTurn(ctx, own, time.Now()) // The files of the previous run still need their record.
	r.removeTicket(own)
	return r.storeInitSection(ctx, fileName, bytes.Clone(initSection))
}

// isInitSectionOverdue reports whether a file that has waited since startedAt can expect no initialization section.
func (r *run) isInitSectionOverdue(startedAt time.Time) (isOverdue bool) {
	r.readState(func() {
		isOverdue = r.pendingInitSectionCount == 0 && time.Since(r.getWaitStart(startedAt)) >= arrivalTimeout
	})
	return isOverdue
}

// hasLostInitSection reports whether the run with runName has timed out without any initialization section. Its files then
// delay no later run. It requires e.mu.
func (e *encoder) hasLostInitSection(runName uint64) bool {
	r := e.runs[runName]
	return r != nil && r.hasInitSectionTimedOut && r.pendingInitSectionCount == 0 && len(r.record.InitSections) == 0 && len(r.lastSaved) == 0
}

func countInitSectionBytes(record metadata.EncoderRecord) (byteCount int) {
	for _, initSection := range record.InitSections {
		byteCount += len(initSection)
	}
	return byteCount
}

// storeInitSection adds the initialization section with fileName to the run's record. It retries until ctx ends, also across a restore of etcd.
func (r *run) storeInitSection(ctx context.Context, fileName string, initSection []byte) error {
	for {
		if record := r.getRecord(); record.Refusal != "" {
			return r.newRefusal(record.Refusal)
		} else if bytes.Equal(record.GetInitSection(fileName), initSection) { // -hls_fmp4_init_resend repeats the section with each file.
			return nil
		}
		attempt, cancel := context.WithTimeout(ctx, saveTimeout)
		err := r.updateInTurn(attempt, func(record *metadata.EncoderRecord) error { return addInitSection(record, fileName, initSection) })
		cancel()
		if delay, isTransient := getRetryDelay(err); err != nil && (!isTransient || !timing.SleepFor(ctx, delay)) {
			return err
		}
	}
}

func addInitSection(record *metadata.EncoderRecord, fileName string, initSection []byte) error {
	switch known := record.GetInitSection(fileName); {
	case bytes.Equal(known, initSection):
	case known != nil:
		record.Refusal = describeReuse(fileName)
	case len(record.InitSections) >= maxInitSectionCount || countInitSectionBytes(*record)+len(initSection) > maxInitSectionBytes:
		return api.NewInvalidRequest("file %.60q exceeds the limit of %d initialization sections with %d bytes in all", fileName, maxInitSectionCount, maxInitSectionBytes)
	case record.InitSections == nil:
		record.InitSections = map[string][]byte{fileName: initSection}
	default:
		record.InitSections[fileName] = initSection
	}
	return nil
}

// loadInitSection returns the initialization section that f lacks, if any. rendition is empty if the run has one variant.
func (r *run) loadInitSection(ctx context.Context, f *file, rendition string) ([]byte, error) {
	getInitSection := func() (initSection []byte) {
		r.readState(func() {
			if rendition == "" && !r.record.HasRenditions() {
				initSection = r.record.GetInitSection(r.record.Variant.InitSection)
			} else if initSection = r.record.InitSections[f.listing.initSection]; initSection == nil {
				initSection = r.variants.recoveredInitSections[rendition]
			}
		})
		return initSection
	}
	if !f.needsInitSection() {
		return nil, nil
	} else if getInitSection() == nil {
		r.refreshRecordFor(ctx, f)
	}
	if initSection := getInitSection(); initSection != nil {
		return initSection, nil
	} else if rendition == "" {
		return nil, errInitSectionMissing
	}
	newest, found, err := r.findNewestUpload(ctx, r.getRunID(""), rendition)
	if r.recordFailure(err); !found {
		return nil, cmp.Or(err, errInitSectionMissing)
	}
	initSection, err := r.readSavedInitSection(ctx, rendition, newest.Number)
	if err == nil {
		r.updateState(func() { r.variants.recoveredInitSections[rendition] = initSection })
	}
	return initSection, err
}
