package hlsupload

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

// ffmpeg announces no variant: its master playlist is optional, and version 9 sends it only at the end. A broadcast's renditions are
// fixed, so the first files wait for each other. A variant that is later than that costs a discontinuity.

const (
	// variantTimeout is how long the first file waits for other playlists. They follow within the encoders' difference in delay.
	variantTimeout = time.Second
	// declarationTimeout is how long it waits for the first files of those playlists.
	declarationTimeout = 5 * time.Second
)

// variantOffers is a server's state of the variants of one run.
type variantOffers struct {
	turn *semaphore.Weighted // Immutable.
	// offered has the variants that this server has seen, which one write adds to the record.
	offered               []metadata.EncoderRendition
	bitrates              map[string]media.BitrateEstimator
	recoveredInitSections map[string][]byte
	// endIndexes has the EndIndex of each rendition whose playlist has ended at this server. Each read of etcd replaces run.record.
	endIndexes map[string]uint64
	// minDigitCount is the MinDigitCount that the names at this server have shown.
	minDigitCount int
}

func newVariantOffers() variantOffers {
	return variantOffers{
		turn: semaphore.NewWeighted(1), bitrates: make(map[string]media.BitrateEstimator),
		recoveredInitSections: make(map[string][]byte), endIndexes: make(map[string]uint64),
	}
}

// mergeVariant adds variant to variants, or completes its element. It ignores a variant beyond the limit.
func mergeVariant(variants []metadata.EncoderRendition, variant metadata.EncoderRendition) []metadata.EncoderRendition {
	variant.Name = chooseRenditionName(variants, variant)
	if index := findRendition(variants, variant.Name); index < 0 && len(variants) < segment.MaxRenditionCount {
		if startDigits := findStartDigits(variants); startDigits != "" && !strings.HasSuffix(startDigits, strings.TrimPrefix(variant.FirstStem, variant.FilePrefix)) {
			variant.FirstStem = "" // It is a later file of the run.
		}
		return append(variants, variant)
	} else if index >= 0 && variants[index].BitrateBps == 0 {
		variants[index].Rendition = variant.Rendition
	}
	return variants
}

func (r *run) offerVariant(variant metadata.EncoderRendition) {
	r.updateState(func() { r.variants.offered = mergeVariant(r.variants.offered, variant) })
}

func (r *run) storeOffers(ctx context.Context) error {
	return r.updateInTurn(ctx, func(record *metadata.EncoderRecord) error {
		r.readState(func() {
			for _, variant := range r.variants.offered {
				record.Renditions = mergeVariant(record.Renditions, variant)
			}
		})
		if hasSeparateTracks(record.Renditions) {
			record.Refusal = cmp.Or(record.Refusal, separateTracksCause)
		}
		return nil
	})
}

// checkVariant returns the reason why variant cannot be a rendition of record, or nil.
func checkVariant(record metadata.EncoderRecord, variant metadata.EncoderRendition) error {
	if findRendition(record.Renditions, chooseRenditionName(record.Renditions, variant)) < 0 && len(record.Renditions) == segment.MaxRenditionCount {
		return api.NewInvalidRequest("variant %.60q is not saved, because a broadcast has at most %d renditions; shorten -var_stream_map", variant.Playlist, segment.MaxRenditionCount)
	}
	return nil
}

// offerPlaylist tells the other servers of the variant of last. The variant's file repeats a write that fails.
func (r *run) offerPlaylist(ctx context.Context, last listing) error {
	if !r.mayBeRendition(last) {
		return nil
	}
	record := r.getRecord()
	variant := last.describeVariant(record.Renditions)
	if err := checkVariant(record, variant); err != nil || findRendition(record.Renditions, variant.Name) >= 0 {
		return err
	}
	r.offerVariant(variant)
	r.waitForEarlierRuns(ctx)
	ctx, cancel := context.WithTimeout(ctx, optionalRecordTimeout)
	defer cancel()
	if last.isOnlyFile {
		_ = r.storeOffers(ctx)
	} else if r.refreshRecord(ctx); r.getRecord().Revision != 0 { // After a loss of the record, the files recover it.
		_ = r.storeOffers(ctx)
	}
	return checkVariant(r.getRecord(), variant)
}

// describeFile returns variant with the declaration that follows from f and section.
func describeFile(variant metadata.EncoderRendition, f *file, initSection []byte) metadata.EncoderRendition {
	name, body := variant.Name, slices.Concat(initSection, f.upload.Body)
	variant.Rendition = media.DescribeRendition(media.Segment{Body: body, Duration: cmp.Or(f.listing.duration, f.estimateDuration(body, 0))})
	variant.Name = name
	return variant
}

// offerFile lets a variant's first file wait for those of the others, so that one write declares them all.
func (r *run) offerFile(ctx context.Context, f *file, own *ticket) {
	if !r.mayBeRendition(f.listing) {
		return
	}
	joinQueue := func() {
		r.updateState(func() {
			if r.record.HasRenditions() {
				own.rendition, own.rank = f.listing.describeVariant(r.record.Renditions).Name, f.listing.getIndex(r.record.Renditions)+1
			}
		})
	}
	joinQueue()
	var hasSaved bool
	if r.readState(func() { hasSaved = len(r.lastSaved) > 0 }); hasSaved || (!f.isFirst && !f.listing.isOnlyFile) {
		return
	}
	timing.SleepFor(ctx, time.Until(f.receivedAt.Add(variantTimeout/2))) // The section arrives with the file.
	if initSection := r.getRecord().InitSections[f.listing.initSection]; initSection != nil || !f.needsInitSection() {
		r.offerVariant(describeFile(f.listing.describeVariant(nil), f, initSection))
	}
	timing.SleepFor(ctx, time.Until(f.receivedAt.Add(variantTimeout)))
	joinQueue()
}

// declareVariant stores the declaration of variant, if f is its first file. That file then waits for the other declarations.
func (r *run) declareVariant(ctx context.Context, variant metadata.EncoderRendition, f *file) error {
	isUndeclared := func(rendition metadata.EncoderRendition) bool { return rendition.BitrateBps == 0 }
	record := r.getRecord()
	if err := checkVariant(record, variant); err != nil {
		return err
	}
	if index := findRendition(record.Renditions, variant.Name); index < 0 || isUndeclared(record.Renditions[index]) {
		initSection, err := r.loadInitSection(ctx, f, variant.Name)
		if err != nil {
			return err
		}
		r.offerVariant(describeFile(variant, f, initSection))
		if err := cmp.Or(r.storeOffers(ctx), checkVariant(r.getRecord(), variant)); err != nil {
			return err
		}
	}
	var hasSaved bool
	r.readState(func() { hasSaved = len(r.lastSaved) > 0 })
	deadline := r.getOutageEnd(f.receivedAt).Add(declarationTimeout)
	for !hasSaved && slices.ContainsFunc(r.getRecord().Renditions, isUndeclared) && time.Now().Before(deadline) && timing.SleepFor(ctx, predecessorPollInterval) {
		r.refreshRecord(ctx)
	}
	return nil
}
