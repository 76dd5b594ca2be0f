package hlsupload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"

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

func newVariantProblem(fileName string) error {
	return api.NewInvalidRequest("file %.60q belongs to a second variant, expected names that differ only in their final number (no -strftime), "+
		"or a distinct variant name other than index and no -hls_playlist_type vod", fileName)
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
		attempt, cancel := context.WithTimeout(ctx, arrivalTimeout)
		err := r.updateInTurn(attempt, func(record *metadata.EncoderRecord) error { return addInitSection(record, fileName, initSection) })
		cancel()
		if delay, isTransient := getRetryDelay(err); err != nil && (!isTransient || !timing.SleepFor(ctx, delay)) {
			return err
		}
		if latest := r.service.getLatestService(); latest != r.service {
			r = latest.useEncoder(r.stream, r.key).openRun(r.name)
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

// admitFile checks that f belongs to the variant of the run, which the run's first file selects. It returns the section that f lacks, if any.
func (r *run) admitFile(ctx context.Context, f *file) (initSection []byte, err error) {
	record := r.getRecord()
	// A run that continues at this server needs no read. Before the first file, the swap is the read.
	if f.predecessor == nil && (!f.isFirst || f.hasMissedInitSection) {
		r.refreshRecord(ctx)
		record = r.getRecord()
	}
	if record.Variant.FilePattern == "" && !f.isFirst && !record.HasRenditions() {
		r.recoverVariant(ctx, f)
		record = r.getRecord()
	}
	if record.Variant.FilePattern == "" && record.Refusal == "" && !record.HasRenditions() {
		err := r.updateRecord(ctx, func(record *metadata.EncoderRecord) error { return selectVariant(record, f) })
		if f.hasMissedInitSection = errors.Is(err, errInitSectionMissing); err != nil {
			return nil, err
		}
		record = r.getRecord()
	}
	r.renewRecord(ctx)
	switch variant := record.Variant; {
	case record.Refusal != "":
		return nil, r.newRefusal(record.Refusal)
	case record.HasRenditions():
		return nil, errHasRenditions
	case f.pattern != variant.FilePattern, f.listing.playlist != "" && variant.Playlist != "" && f.listing.playlist != variant.Playlist:
		if lacksTrackOf(variant, f.upload.Body) {
			return nil, r.refuseRun(ctx, separateTracksCause)
		}
		return nil, newVariantProblem(f.name)
	case f.index < record.MinIndex:
		return nil, api.NewProblem(http.StatusConflict, api.ProblemIndexPassed, "file %d of run %d is late, expected at least file %d", f.index, r.name, record.MinIndex)
	case !f.needsInitSection():
		return nil, nil
	case record.GetInitSection(variant.InitSection) == nil:
		return nil, errInitSectionMissing
	}
	return record.GetInitSection(record.Variant.InitSection), nil
}

func selectVariant(record *metadata.EncoderRecord, f *file) error {
	if record.Variant.FilePattern != "" || record.HasRenditions() {
		return nil
	}
	variant, initSection := metadata.EncoderVariant{FilePattern: f.pattern, Playlist: f.listing.playlist}, []byte(nil)
	if f.needsInitSection() {
		if f.listing.initSection == "" && len(record.InitSections) > 1 {
			return newUnlistedProblem(f.name)
		}
		variant.InitSection = cmp.Or(slices.AppendSeq([]string{f.listing.initSection}, maps.Keys(record.InitSections))...)
		if initSection = record.GetInitSection(variant.InitSection); initSection == nil {
			return errInitSectionMissing
		}
	}
	variant.HasAudio, variant.HasVideo = inspectTracks(slices.Concat(initSection, f.upload.Body))
	record.Variant = variant
	return nil
}

// recoverVariant takes the variant and the section from the newest segment, if that is of the run and the variant of f. So
// a run continues at another server while etcd is down, or has lost the record.
func (r *run) recoverVariant(ctx context.Context, f *file) {
	uploads, _ := r.service.options.Ingest.ListUploads(ctx, r.stream) // Without a listing, the file needs etcd.
	if len(uploads) == 0 || !strings.HasPrefix(uploads[len(uploads)-1].BroadcastID, r.getRunID(f.pattern).GetBroadcastPrefix()) {
		return
	}
	var initSections map[string][]byte
	if f.needsInitSection() {
		newest, err := r.service.options.Ingest.ReadSegment(ctx, r.stream, uploads[len(uploads)-1].Number)
		if err != nil {
			return
		}
		initSection, _, _ := media.SplitMP4(newest.Body)
		initSections = map[string][]byte{"": bytes.Clone(initSection)}
	}
	r.updateState(func() {
		if r.record.Variant.FilePattern == "" && !r.listings.hasSeveralPlaylists() {
			r.record.Variant, r.record.InitSections = metadata.EncoderVariant{FilePattern: f.pattern, Playlist: f.listing.playlist}, initSections
		}
	})
}
