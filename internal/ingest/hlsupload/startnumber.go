package hlsupload

import (
	"context"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
)

// out_010 and out_110 are either file 0 of out_01 and out_11, or file 10 of out_0 and out_1. Each count of the start number's digits
// is a reading of the names. A run uses the lowest count that no name has excluded, as out_020 excludes 1. Its record has that
// count, so all servers read out_0110 alike. With the default start number the count stays 1.

// maxAbsenceFileCount is the number of files after which a server reads the count again. Between a name that excludes a
// reading and the next one that matches it are at least 80 files.
const maxAbsenceFileCount = 20

// findStartDigits returns the digits with which the first files of variants end.
func findStartDigits(variants []metadata.EncoderRendition) string {
	var stems []string
	for _, variant := range variants {
		if variant.FirstStem != "" {
			stems = append(stems, variant.FirstStem)
		}
	}
	if len(stems) == 0 {
		return ""
	}
	shared, _ := findSharedDigits(stems)
	return shared
}

// listFilePrefixes returns the FilePrefix of variant, which is one of known, and then that of each reading.
func listFilePrefixes(known []metadata.EncoderRendition, variant metadata.EncoderRendition) []string {
	prefixes := []string{variant.FilePrefix}
	for digitCount := len(findStartDigits(known)); digitCount > 0 && variant.FirstStem != ""; digitCount-- {
		prefixes = append(prefixes, variant.FirstStem[:len(variant.FirstStem)-digitCount])
	}
	return prefixes
}

// computeIndex returns the index of the file whose name has number after the FilePrefix of variant. With each prefix of
// listFilePrefixes, the indexes count from that of the first file. isValid is false for a number below that file's.
func computeIndex(known []metadata.EncoderRendition, variant metadata.EncoderRendition, number uint64) (index uint64, isValid bool) {
	position := findRendition(known, variant.Name)
	if position < 0 || known[position].FilePrefix == variant.FilePrefix {
		return number, true
	}
	firstIndex, hasIndex := parseNumberAfter(known[position].FirstStem, known[position].FilePrefix)
	firstNumber, hasNumber := parseNumberAfter(known[position].FirstStem, variant.FilePrefix)
	if !hasIndex || !hasNumber || number < firstNumber {
		return number, !hasIndex || !hasNumber
	}
	return firstIndex + number - firstNumber, true
}

// getMinDigitCount returns the highest MinDigitCount of variants, and at least 1.
func getMinDigitCount(variants []metadata.EncoderRendition) int {
	digitCount := 1
	for _, variant := range variants {
		digitCount = max(digitCount, variant.MinDigitCount)
	}
	return digitCount
}

// selectReadings returns the lowest remaining digitCount with which stem is a file of a variant that has a FirstStem, and those
// variants with the FilePrefix of that reading. digitCount is 0 without one. It requires r.mu.
func (r *run) selectReadings(stem string) (variants []metadata.EncoderRendition, digitCount int) {
	known := r.record.Renditions
	maxCount := len(findStartDigits(known))
	for digitCount = min(max(getMinDigitCount(known), r.variants.minDigitCount), maxCount); digitCount <= maxCount; digitCount++ {
		for _, variant := range known {
			if variant.FirstStem == "" {
				continue
			} else if digitCount > 0 {
				variant.FilePrefix = variant.FirstStem[:len(variant.FirstStem)-digitCount]
			}
			number, hasPrefix := parseNumberAfter(stem, variant.FilePrefix)
			if _, isValid := computeIndex(known, variant, number); hasPrefix && isValid {
				variants = append(variants, variant)
			}
		}
		if len(variants) > 0 {
			return variants, digitCount
		}
	}
	return nil, 0
}

// updateReading reads the run's record if this server has missed the files before f, and then stores the readings that the name of f
// excludes. It does not wait for that write, which the next file repeats after a failure.
func (r *run) updateReading(ctx context.Context, f *file) {
	if len(findStartDigits(r.getRecord().Renditions)) < 2 {
		return
	}
	isCurrent := f.isFirst || f.listing.playlist != ""
	r.readState(func() {
		for _, saved := range r.lastSaved {
			isCurrent = isCurrent || media.MeasureDistance(saved.timing.Start, f.timing.Start) < maxAbsenceFileCount*f.timing.Duration
		}
	})
	if !isCurrent {
		r.refreshRecord(ctx)
	}
	var digitCount int
	r.updateState(func() {
		_, digitCount = r.selectReadings(getStem(f.name))
		r.variants.minDigitCount = max(r.variants.minDigitCount, digitCount)
	})
	if digitCount > getMinDigitCount(r.getRecord().Renditions) {
		r.updateInBackground(ctx, func(record *metadata.EncoderRecord) error {
			for index, variant := range record.Renditions {
				record.Renditions[index].MinDigitCount = max(variant.MinDigitCount, digitCount)
			}
			return nil
		})
	}
}
