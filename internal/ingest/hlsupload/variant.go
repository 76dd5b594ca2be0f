package hlsupload

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
)

// errVariantUnknown repeats the attempt of a file whose assumed variant the owner has refused.
var errVariantUnknown = errors.New("neither etcd nor the window shows the variants of the run")

func newVariantProblem(fileName string) error {
	return api.NewInvalidRequest("file %.60q belongs to a second variant, expected names that differ only in a date and their final number, "+
		"or a playlist for each variant", fileName)
}

// admitFile checks that f belongs to the run, and returns the initialization section that f lacks, if any.
func (r *run) admitFile(ctx context.Context, f *file) (initSection []byte, err error) {
	if f.rendition == "" {
		if err := r.loadVariant(ctx, f); err != nil {
			return nil, err
		}
	}
	r.renewRecord(ctx)
	if record := r.getRecord(); record.Refusal != "" {
		return nil, r.newRefusal(record.Refusal)
	} else if f.rendition == "" && !f.isVariantAssumed {
		if err := r.checkOnlyVariant(ctx, record, f); err != nil {
			return nil, err
		}
	}
	if initSection, err = r.loadInitSection(ctx, f, f.rendition); err == nil && f.rendition == "" && f.listing.playlist == "" {
		r.declareFirstFile(f, initSection)
	}
	return initSection, err
}

// loadVariant gives the run's record its variant, which the run's first file selects.
func (r *run) loadVariant(ctx context.Context, f *file) error {
	lacksVariant := func() bool {
		record := r.getRecord()
		return record.Variant.FilePattern == "" && record.Refusal == "" && !record.HasRenditions()
	}
	// A run that continues at this server needs no read. Before the first file, the swap is the read.
	if f.predecessor == nil && (!f.isFirst || f.hasMissedInitSection) {
		r.refreshRecordFor(ctx, f)
	}
	if f.isVariantAssumed = false; lacksVariant() && !f.isFirst {
		switch _, err := r.recoverRecord(ctx, f); {
		case err == nil || !lacksVariant():
		case !f.needsInitSection():
			// The window may be unavailable until a file starts a broadcast. The variant is stored once the owner has accepted it.
			f.isVariantAssumed = true
			return nil
		case len(r.getRecord().InitSections) == 0:
			return err
		}
	}
	if !lacksVariant() {
		return nil
	}
	return r.updateRecord(ctx, func(record *metadata.EncoderRecord) error { return selectVariant(record, f) })
}

// checkOnlyVariant returns the reason why f is no file of the only variant of record, or nil.
// It gives f the variant's pattern if the variant's playlist has f.
func (r *run) checkOnlyVariant(ctx context.Context, record metadata.EncoderRecord, f *file) error {
	variant := record.Variant
	isListed := f.listing.playlist != "" && f.listing.playlist == variant.Playlist
	if isListed || f.pattern == maskTimes(variant.FilePattern) { // An earlier release has stored the times.
		f.pattern = variant.FilePattern
	}
	switch {
	case record.HasRenditions():
		return errHasRenditions
	case f.pattern != variant.FilePattern, f.listing.playlist != "" && variant.Playlist != "" && f.listing.playlist != variant.Playlist:
		if lacksTrackOf(variant, f.upload.Body) {
			return r.refuseRun(ctx, separateTracksCause)
		}
		return newVariantProblem(f.name)
	case r.hasWrappedIndex(f):
		return api.NewInvalidRequest("file %.60q has a later time but no higher final number than its predecessor; end -strftime names in %%s", f.name)
	case f.index < record.MinIndex:
		return api.NewProblem(http.StatusConflict, api.ProblemIndexPassed, "file %d of run %d is late, expected at least file %d", f.index, r.name, record.MinIndex)
	}
	return nil
}

// hasWrappedIndex reports whether the name of f has a later time than the last saved file, but no higher index. A late file has an earlier time.
func (r *run) hasWrappedIndex(f *file) (hasWrapped bool) {
	getPrefix := func(name string) string { return strings.TrimRight(getStem(name), decimalDigits) }
	r.readState(func() {
		lastSaved := r.lastSaved[f.rendition]
		hasWrapped = lastSaved != nil && f.index <= lastSaved.index && getPrefix(f.name) > getPrefix(lastSaved.name)
	})
	return hasWrapped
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
	if f.listing.playlist == singlePlaylist { // Another variant may follow, at any server.
		record.Renditions = mergeVariant(record.Renditions, describeFile(f.listing.describeVariant(nil), f, initSection))
	}
	return nil
}
