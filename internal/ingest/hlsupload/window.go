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

// recoverRenditions takes the renditions from the newest segment, if that is of the run.
func (r *run) recoverRenditions(ctx context.Context) error {
	newest, found, err := r.findNewestUpload(ctx, r.getRunID(""), "")
	if r.recordFailure(err); found {
		r.updateState(func() {
			r.record.Renditions = nil
			for _, declared := range newest.Renditions.ListRenditions() {
				r.record.Renditions = append(r.record.Renditions, metadata.EncoderRendition{Rendition: declared})
			}
		})
	}
	return err
}

// recoverVariant takes the only variant and its initialization section from the newest segment, if that is of the run and the variant of f.
func (r *run) recoverVariant(ctx context.Context, f *file) error {
	newest, found, err := r.findNewestUpload(ctx, r.getRunID(f.pattern), "")
	if r.recordFailure(err); !found {
		return err
	}
	var initSections map[string][]byte
	if f.needsInitSection() {
		initSection, err := r.readSavedInitSection(ctx, "", newest.Number)
		if err != nil {
			return err
		}
		initSections = map[string][]byte{"": initSection}
	}
	r.updateState(func() {
		if r.record.Variant.FilePattern == "" && !r.listings.hasSeveralPlaylists() {
			r.record.Variant, r.record.InitSections = metadata.EncoderVariant{FilePattern: f.pattern, Playlist: f.listing.playlist}, initSections
		}
	})
	return nil
}
