package hlsupload

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/media"
)

const (
	// minVariantSkipCount is half the least distance between the indexes of two variants, as in v00.ts and v10.ts.
	minVariantSkipCount = 5
	// minTimestampIndex is below each name of -strftime with %s, whose index rises by one each second.
	minTimestampIndex = 1e9
	// maxFrameGap covers the error in the duration of a file's last frame, and no lost file.
	maxFrameGap = 100 * time.Millisecond
)

// checkSkippedIndexes refuses the unlisted file f if it skips many indexes after the run's newest segment, unless its timestamps
// have advanced by half the duration of those files. The files of two variants have the same timestamps.
func (r *run) checkSkippedIndexes(ctx context.Context, f *file) error {
	if f.index <= minVariantSkipCount {
		return nil
	}
	uploads, err := r.service.getOptions().Ingest.ListRenditionUploads(ctx, r.stream, "")
	if err != nil && !errors.Is(err, cluster.ErrStreamUnknown) {
		return err
	} else if len(uploads) == 0 {
		return nil
	}
	newest := uploads[len(uploads)-1]
	if !strings.HasPrefix(newest.BroadcastID, r.getRunID(f.pattern).GetBroadcastPrefix()) ||
		f.index <= newest.Index+minVariantSkipCount || isSuccessorAfterDigit(newest.Index, f.index) {
		return nil
	}
	saved, err := r.service.getOptions().Ingest.ReadRenditionSegment(ctx, r.stream, "", newest.Number)
	if err != nil {
		return err
	}
	previous, indexDuration := measureSegment(saved.Body), newest.Duration
	if f.index >= minTimestampIndex {
		indexDuration = time.Second
	}
	gap, _ := f.timing.MeasureGap(previous)
	if previous.Duration != 0 && f.timing.Duration != 0 && 2*(gap+previous.Duration).Seconds() >= float64(f.index-newest.Index)*indexDuration.Seconds() {
		return nil
	}
	return newUnlistedProblem(f.name)
}

// followsInTime reports whether the index of f is a time, and its media begins at the end of previous. No file lies between them then,
// which otherwise only a playlist with both shows.
func (f *file) followsInTime(previous *file) bool {
	if f.rendition != "" || f.listing.position > 0 || min(f.timing.Duration, previous.timing.Duration) == 0 {
		return false
	}
	// v0 and v1 with the same time are minTimestampIndex or more apart.
	isLaterTime := previous.index >= minTimestampIndex && f.index > previous.index && f.index-previous.index < minTimestampIndex
	gap, isContinuation := f.timing.MeasureGap(previous.timing)
	return isLaterTime && isContinuation && gap < maxFrameGap
}

// isSuccessorAfterDigit reports whether index follows previous in names whose prefix ends in a digit, as cam110.ts follows cam19.ts.
func isSuccessorAfterDigit(previous, index uint64) bool {
	digits := strconv.FormatUint(previous, 10)
	for prefix, hasNine := strings.CutSuffix(digits, "9"); hasNine; prefix, hasNine = strings.CutSuffix(prefix, "9") {
		if strconv.FormatUint(index, 10) == prefix+"1"+strings.Repeat("0", len(digits)-len(prefix)) {
			return true
		}
	}
	return false
}

// measureSegment returns zero if body cannot be parsed.
func measureSegment(body []byte) media.Timing {
	if _, fragments, isMP4 := media.SplitMP4(body); isMP4 {
		return media.ReadSegmentIndex(fragments)
	}
	timing, _ := media.MeasureMPEGTS(body)
	return timing
}

func newUnlistedProblem(fileName string) error {
	return api.NewInvalidRequest("file %.60q is in no playlist and does not follow the last saved file, so it may belong to a second variant; send each variant's playlist", fileName)
}
