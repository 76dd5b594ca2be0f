package hlsupload

import (
	"context"
	"hash/crc32"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

// With -hls_playlist_type vod, ffmpeg sends its playlists only at the end. The variants then show in the run's first files, which
// have different contents, the same timestamps, and names that end in the same number.

// firstFiles has the first files of a run at this server, up to the first with other timestamps.
type firstFiles struct {
	timing     media.Timing
	stems      []string // The names without their extensions.
	checksums  []uint32
	isComplete bool
	// Until reorderDeadline, no unlisted file is saved, and the files with the earliest timestamps count as the first ones.
	// Files that have waited for their key check continue in any order.
	reorderDeadline   time.Time
	hasSeveralIndexes bool // Among the files before reorderDeadline.
	// declaration is that of the first file, if it was saved before the others arrived.
	declaration segment.Rendition
}

func (g *firstFiles) addFile(f *file) {
	if g.isComplete || slices.Contains(g.stems, getStem(f.name)) {
		return
	} else if len(g.stems) == 0 {
		g.timing, g.reorderDeadline = f.timing, f.receivedAt.Add(listingTimeout)
	} else if g.hasOtherTimestamps(f) && f.timing.Duration > 0 && f.receivedAt.Before(g.reorderDeadline) {
		if g.hasSeveralIndexes = true; media.IsLaterStart(f.timing.Start, g.timing.Start) {
			return
		}
		g.timing, g.stems, g.checksums = f.timing, nil, nil
	}
	stems, checksum := append(slices.Clone(g.stems), getStem(f.name)), crc32.ChecksumIEEE(f.upload.Body)
	g.isComplete = g.hasOtherTimestamps(f) ||
		slices.Contains(g.checksums, checksum) || findSharedNumber(stems) == "" || len(stems) > segment.MaxRenditionCount ||
		(len(stems) > 1 && slices.Contains(stems, findSharedNumber(stems))) // A name without a prefix shows no variant.
	if !g.isComplete {
		g.stems, g.checksums = stems, append(g.checksums, checksum)
	}
}

func (g *firstFiles) hasOtherTimestamps(f *file) bool {
	return 2*media.MeasureDistance(g.timing.Start, f.timing.Start) >= min(g.timing.Duration, f.timing.Duration)
}

// findSharedDigits returns the digits with which all stems end. isWhole is true if no stem has a digit before them.
func findSharedDigits(stems []string) (shared string, isWhole bool) {
	getDigits := func(stem string) string { return stem[len(strings.TrimRight(stem, decimalDigits)):] }
	shared, isWhole = getDigits(stems[0]), true
	for _, stem := range stems[1:] {
		for isWhole = isWhole && getDigits(stem) == shared; !strings.HasSuffix(stem, shared); {
			shared = shared[1:]
		}
	}
	return shared, isWhole
}

// frameRatePattern matches file 0 of a variant such as 720p30. Its rendition's name must show that prefix after a loss of the record.
var frameRatePattern = regexp.MustCompile(`\dp[2-9]\d0$`)

// findSharedNumber returns the index of the files with stems, or "". Digits before it count as part of the variants' names.
func findSharedNumber(stems []string) string {
	shared, isWhole := findSharedDigits(stems)
	if frameRatePattern.MatchString(stems[0]) && isWhole {
		return "0"
	}
	isTime := len(shared) >= len(strconv.Itoa(minTimestampIndex)) // -hls_start_number_source
	if !isWhole && !isTime && strings.HasSuffix(shared, "0") {    // The default start number, as in cam110 and cam210.
		return shared[len(strings.TrimRight(shared, "0")):]
	}
	return shared
}

// describeVariants returns the variants of the files, without their names.
func (g *firstFiles) describeVariants() (variants []metadata.EncoderRendition) {
	for _, stem := range g.stems {
		variants = append(variants, metadata.EncoderRendition{FilePrefix: strings.TrimSuffix(stem, findSharedNumber(g.stems)), FirstStem: stem})
	}
	if len(variants) > 0 {
		variants[0].Rendition = g.declaration
	}
	return variants
}

// declareFirstFile takes an unlisted file that is about to be saved as the only variant.
func (r *run) declareFirstFile(f *file, initSection []byte) {
	var isFirst bool
	if r.readState(func() { isFirst = slices.Index(r.firstFiles.stems, getStem(f.name)) == 0 }); isFirst {
		declaration := describeFile(metadata.EncoderRendition{}, f, initSection).Rendition
		r.updateState(func() { r.firstFiles.declaration = declaration })
	}
}

// assignInitSections gives each variant the only section that is in its directory, or whose name ends in the same word. It
// reports whether each has got another. The number in init_1.mp4 is a position in -var_stream_map, which names need not show.
func assignInitSections(variants []metadata.EncoderRendition, sectionNames []string) bool {
	getLastWord := func(name string) string {
		name = strings.TrimRight(name, "_-.")
		return name[strings.LastIndexAny(name, "_-./")+1:]
	}
	for _, isSectionOf := range []func(section string, variant metadata.EncoderRendition) bool{
		func(section string, variant metadata.EncoderRendition) bool {
			return path.Dir(section) == path.Dir(variant.FilePrefix)
		},
		func(section string, variant metadata.EncoderRendition) bool { // FilePrefix lacks the final zeros of a name such as 1080.
			return getLastWord(getStem(section)) == getLastWord(strings.TrimSuffix(variant.FirstStem, "0"))
		},
		func(section string, variant metadata.EncoderRendition) bool {
			return getLastWord(getStem(section)) == getLastWord(variant.FilePrefix)
		},
	} {
		assigned := make(map[string]bool)
		for index, variant := range variants {
			matches := slices.DeleteFunc(slices.Clone(sectionNames), func(section string) bool { return !isSectionOf(section, variant) })
			if len(matches) == 1 {
				variants[index].InitSection, assigned[matches[0]] = matches[0], true
			}
		}
		if len(assigned) == len(variants) {
			return true
		}
	}
	return false
}

// storeUnlistedVariants adds the variants of the run's first files to its record, if f is one of several.
func (r *run) storeUnlistedVariants(ctx context.Context, f *file) error {
	var variants []metadata.EncoderRendition
	r.readState(func() {
		if slices.Contains(r.firstFiles.stems, getStem(f.name)) {
			variants = r.firstFiles.describeVariants()
		}
	})
	if len(variants) < 2 {
		return nil
	}
	// The first files at this server may be later ones of the run.
	if !f.isFirst && !r.getRecord().HasRenditions() {
		if r.refreshRecord(ctx); !r.getRecord().HasRenditions() {
			_, _ = r.recoverRecord(ctx, f) // The window may be unavailable until these files start a broadcast.
		}
	}
	if r.hasRenditionForEach(variants) {
		return nil
	}
	if f.needsInitSection() {
		if len(r.getRecord().InitSections) < len(variants) {
			r.refreshRecordFor(ctx, f)
		}
		if sectionNames := slices.Collect(maps.Keys(r.getRecord().InitSections)); len(sectionNames) < len(variants) {
			return errInitSectionMissing
		} else if !assignInitSections(variants, sectionNames) {
			return newUnmatchedSectionProblem(f.name)
		}
	}
	for _, variant := range variants {
		r.offerVariant(variant)
	}
	return r.storeOffers(ctx)
}

// hasRenditionForEach reports whether the FirstStem of each of variants matches another rendition of the record.
func (r *run) hasRenditionForEach(variants []metadata.EncoderRendition) bool {
	names := make(map[string]bool)
	r.readState(func() {
		for _, variant := range variants {
			if matched, _, found := r.matchFileName(variant.FirstStem + ".ts"); found {
				names[matched.Name] = true
			}
		}
	})
	return len(names) == len(variants)
}

func newUnmatchedSectionProblem(fileName string) error {
	return api.NewInvalidRequest("no playlist or name shows the initialization section of file %.60q; add -hls_fmp4_init_filename init_%%v.mp4, or init_v%%v.mp4 for v%%v.m3u8", fileName)
}
