package hlsupload

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/timing"
)

// maxDurationDifference is how far the durations of aligned segments can be apart. Audio ends at another frame.
const maxDurationDifference = 500 * time.Millisecond

// errHasRenditions repeats the attempt of a file that has assumed one variant.
var errHasRenditions = errors.New("the run has several variants")

// assignRendition makes f a file of its rendition, and stores that rendition's declaration, if the run has renditions.
func (r *run) assignRendition(ctx context.Context, f *file, own *ticket) error {
	if f.rendition == "" && f.listing.playlist == "" {
		if err := r.storeUnlistedVariants(ctx, f); err != nil {
			return err
		}
	} else if f.rendition == "" && r.mayBeRendition(f.listing) && r.getRecord().Variant.Playlist != f.listing.playlist && !r.getRecord().HasRenditions() {
		if err := r.findRenditions(ctx, f); err != nil {
			return err
		}
	}
	if f.rendition != "" || !r.getRecord().HasRenditions() {
		return nil
	}
	r.updateReading(ctx, f)
	record := r.getRecord()
	variant, index, found := f.listing.describeVariant(record.Renditions), f.listing.getIndex(record.Renditions), f.listing.playlist != ""
	if !found {
		if r.readState(func() { variant, index, found = r.matchFileName(f.name) }); !found {
			return newUnlistedProblem(f.name)
		}
		if position := findRendition(record.Renditions, variant.Name); position >= 0 && isRecovered(record.Renditions[position]) {
			if err := r.checkRecoveredIndex(ctx, f, variant.Name, index); err != nil {
				return err
			}
		}
		f.listing.initSection = variant.InitSection
	}
	// The file leaves the queue of the others first, because its declaration waits for theirs.
	r.updateState(func() { own.rendition, own.rank = variant.Name, index+1 })
	r.waitForTurn(ctx, own, time.Now())
	if err := r.declareVariant(ctx, variant, f); err != nil {
		return err
	}
	variant.Name = chooseRenditionName(r.getRecord().Renditions, variant) // Another variant may have taken it meanwhile.
	r.updateState(func() { own.rendition = variant.Name })
	f.rendition, f.pattern, f.index, f.listing.unusedIndexCount, f.predecessor = variant.Name, "", index, 0, nil
	f.isFirst = index == 0 || (f.isFirst && f.needsInitSection())
	return nil
}

// findRenditions gives the record the other variants of the run of f, if it has any.
func (r *run) findRenditions(ctx context.Context, f *file) error {
	isFirst := f.isFirst || f.listing.isOnlyFile
	if !isFirst {
		if r.refreshRecord(ctx); r.getRecord().HasRenditions() {
			return nil
		} else if hasStarted, err := r.recoverRecord(ctx, f); r.getRecord().Variant.FilePattern != "" {
			return nil
		} else if hasStarted || err != nil {
			return err
		}
	}
	if err := r.storeOffers(ctx); err != nil {
		return err
	}
	// The other servers have not had variantTimeout with a working etcd if the run's first files are lost or have waited for it.
	if (!isFirst || r.getOutageEnd(f.receivedAt).After(f.receivedAt)) && !r.getRecord().HasRenditions() && timing.SleepFor(ctx, variantTimeout) {
		r.refreshRecord(ctx)
	}
	return nil
}

// declareRenditions completes the upload of f. The bitrates are measured, because ffmpeg sends the same headers with all variants.
func (r *run) declareRenditions(f *file, upload *ingest.Upload) (err error) {
	var declared []segment.Rendition
	r.updateState(func() {
		for _, variant := range r.record.Renditions {
			if variant.Name == f.rendition {
				estimator, isKnown := r.variants.bitrates[f.rendition]
				if !isKnown {
					estimator = media.NewBitrateEstimator(variant.BitrateBps)
				}
				if !f.isMeasured {
					f.upload.BitrateBps, f.isMeasured = estimator.AddSegment(len(upload.Body), upload.Duration), true
				}
				variant.BitrateBps, r.variants.bitrates[f.rendition] = f.upload.BitrateBps, estimator
			}
			if variant.BitrateBps = min(variant.BitrateBps, r.service.getOptions().MaxBitrateBps); variant.BitrateBps > 0 {
				declared = append(declared, variant.Rendition)
			}
		}
	})
	upload.Rendition, upload.BitrateBps = f.rendition, 0
	upload.Renditions, err = segment.NewRenditions(declared)
	return err
}

// applyRenditionPlaylist takes the last entry of a playlist. It ends the broadcast once every variant has ended.
func (r *run) applyRenditionPlaylist(ctx context.Context, last listing, hasEnded bool) error {
	if !hasEnded {
		return r.checkAlignment(last)
	}
	known := r.getRecord().Renditions
	name, lastIndex := last.describeVariant(known).Name, last.getIndex(known)
	own := &ticket{runName: r.name, rendition: name, rank: lastIndex + 2, receivedAt: time.Now()}
	if err := r.addTicket(own); err != nil {
		return err
	}
	defer r.removeTicket(own)
	// The last file may be at another server, or have no rendition yet.
	wait := predecessorWait{run: r, own: own}
	for startedAt := time.Now(); timing.SleepFor(ctx, predecessorPollInterval); {
		r.waitForTurn(ctx, own, startedAt)
		isPending := false
		r.readState(func() {
			isPending = slices.ContainsFunc(r.tickets, func(other *ticket) bool { return other.runName == r.name && other.rendition == "" && !other.isArriving })
		})
		if newest, found, _ := r.findNewestUpload(ctx, r.getRunID(""), name); found && newest.Index >= lastIndex {
			break
		}
		if wait.recordMiss(ctx); !wait.mayHaveBacklog(ctx) && !isPending && time.Since(startedAt) > 2*reorderTimeout {
			break
		}
	}
	r.updateState(func() {
		if findRendition(r.record.Renditions, name) >= 0 {
			r.variants.endIndexes[name] = lastIndex + 1
		}
	})
	update, cancel := context.WithTimeout(ctx, reorderTimeout)
	defer cancel()
	// If etcd is slow or down, the run ends if all of its playlists reach this server.
	_ = r.updateInTurn(update, func(record *metadata.EncoderRecord) error { *record = r.addEndIndexes(*record); return nil })
	var endIndex uint64
	for _, variant := range r.addEndIndexes(r.getRecord()).Renditions {
		if endIndex = max(endIndex, variant.EndIndex); variant.EndIndex == 0 {
			return nil
		}
	}
	err := r.submitInOrder(ctx, own, func(bool) error {
		return r.endRun(ctx, ownership.RunFile{RunID: r.getRunID("")}, endIndex-1)
	})
	if err == nil {
		r.updateHints(ctx, func(record *metadata.EncoderRecord) { record.HasEnded = true })
	}
	return err
}

// addEndIndexes returns record with the ends of the playlists that have reached this server.
func (r *run) addEndIndexes(record metadata.EncoderRecord) metadata.EncoderRecord {
	record.Renditions = slices.Clone(record.Renditions)
	r.readState(func() {
		for index, variant := range record.Renditions {
			record.Renditions[index].EndIndex = cmp.Or(r.variants.endIndexes[variant.Name], variant.EndIndex)
		}
	})
	return record
}

// checkAlignment reports an entry whose duration differs in another playlist.
func (r *run) checkAlignment(last listing) (err error) {
	r.readState(func() {
		for _, entries := range r.listings.byPlaylist {
			for _, other := range entries {
				if other.sequence == last.sequence && !other.isFinal && min(other.duration, last.duration) > 0 && (other.duration-last.duration).Abs() > maxDurationDifference {
					err = cmp.Or(err, error(api.NewInvalidRequest("keyframes are not aligned: segment %d lasts %v in %.40q and %v in %.40q; %s",
						last.sequence, last.duration, last.playlist, other.duration, other.playlist, api.AlignmentAdvice)))
				}
			}
		}
	})
	return err
}
