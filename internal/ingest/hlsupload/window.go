package hlsupload

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
)

// The window repeats what the record says about a run. So a run continues at another server while etcd is down, or has lost the record.
// Each request that finds no variant in the record of a started run calls recoverRecord before it selects one.

// findNewestUpload returns the newest segment of a rendition, or of the only one for "". found is true if that is of the run with id.
// After an error it is unknown whether the run has started.
func (r *run) findNewestUpload(
	ctx context.Context, id metadata.RunID, rendition string,
) (newest metadata.EntryHeader, found bool, err error) {
	uploads, err := r.service.getOptions().Ingest.ListRenditionUploads(ctx, r.stream, rendition)
	if err != nil && !errors.Is(err, cluster.ErrStreamUnknown) {
		return newest, false, err
	}
	for _, newest := range slices.Backward(uploads) {
		if !newest.IsGap {
			isOfRun := strings.HasPrefix(newest.BroadcastID, id.GetBroadcastPrefix())
			return newest, isOfRun && (rendition == "" || newest.GetRenditionName() == rendition), nil
		}
	}
	return newest, false, nil
}

// readSavedInitSection returns the initialization section with which a segment was saved.
func (r *run) readSavedInitSection(ctx context.Context, rendition string, number uint64) ([]byte, error) {
	saved, err := r.service.getOptions().Ingest.ReadRenditionSegment(ctx, r.stream, rendition, number)
	if r.recordFailure(err); err != nil {
		return nil, err
	}
	initSection, _, _ := media.SplitMP4(saved.Body)
	return bytes.Clone(initSection), nil
}

// recoverRecord takes the run's variants from its newest segment: all renditions, or else the only variant with its initialization
// section, if that is the variant of f. hasStarted is true in both cases.
func (r *run) recoverRecord(ctx context.Context, f *file) (hasStarted bool, err error) {
	newest, hasRenditions, err := r.findNewestUpload(ctx, r.getRunID(""), "")
	if r.recordFailure(err); hasRenditions {
		r.updateState(func() {
			if !r.record.HasRenditions() { // Another file may have read or recovered them meanwhile.
				r.record.Renditions = nil
				for _, declared := range newest.Renditions.ListRenditions() {
					r.record.Renditions = append(r.record.Renditions, metadata.EncoderRendition{Rendition: declared})
				}
			}
		})
		return true, nil
	}
	for _, pattern := range []string{f.pattern, f.getPatternWithTimes()} {
		if strings.HasPrefix(newest.BroadcastID, r.getRunID(pattern).GetBroadcastPrefix()) {
			return true, r.recoverVariant(ctx, f, pattern, newest.Number)
		}
	}
	return false, err
}

// recoverVariant gives the record the variant with pattern, and the initialization section of its segment with number.
func (r *run) recoverVariant(ctx context.Context, f *file, pattern string, number uint64) error {
	var initSections map[string][]byte
	if f.needsInitSection() {
		initSection, err := r.readSavedInitSection(ctx, "", number)
		if err != nil {
			return err
		}
		initSections = map[string][]byte{"": initSection}
	}
	r.updateState(func() {
		if r.record.Variant.FilePattern == "" && !r.listings.hasSeveralPlaylists() {
			r.record.Variant, r.record.InitSections = metadata.EncoderVariant{FilePattern: pattern, Playlist: f.listing.playlist}, initSections
		}
	})
	return nil
}

// checkRecoveredIndex refuses the unlisted file f of a recovered rendition if index, which is the final number of its name, is far above
// the run's newest. That number may be a time, where the run's indexes are media sequence numbers.
func (r *run) checkRecoveredIndex(ctx context.Context, f *file, rendition string, index uint64) error {
	const maxSkipCount = 1000
	var lastSaved *file
	if r.readState(func() { lastSaved = r.lastSaved[rendition] }); lastSaved != nil && index <= lastSaved.index+maxSkipCount {
		return nil
	}
	newest, found, err := r.findNewestUpload(ctx, r.getRunID(""), "")
	if r.recordFailure(err); found && index > newest.Index+maxSkipCount {
		return newUnlistedProblem(f.name)
	}
	return err
}
