package hlsupload

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

// fileName is the name of a segment file. For index7.ts, pattern is "index%d.ts" and index is 7.
type fileName struct {
	name, pattern string
	index         uint64
}

const decimalDigits = "0123456789"

func getStem(name string) string { return strings.TrimSuffix(name, path.Ext(name)) }

// decodeFileName returns a copy of name that the JSON of the run's record preserves. It reads each byte that is not UTF-8 as Latin-1.
func decodeFileName(name string) string {
	var decoded strings.Builder
	for offset, letter := range name {
		if letter == utf8.RuneError && !strings.HasPrefix(name[offset:], string(utf8.RuneError)) {
			letter = rune(name[offset])
		}
		decoded.WriteRune(letter)
	}
	return decoded.String()
}

// timePattern matches the usual fields of -strftime: a date with an optional time of day, or %s. 2048x1024 is a picture size.
var timePattern = regexp.MustCompile(`20\d\d[^\dxX]?(0[1-9]|1[0-2])[^\dxX]?(0[1-9]|[12]\d|3[01])(\D?[0-2]\d(\D?[0-5]\d){2})?|1\d{9}`)

// maskTimes replaces the times before the final number of stem, which differ between the files of one variant.
func maskTimes(stem string) string {
	prefix := strings.TrimRight(stem, decimalDigits)
	return timePattern.ReplaceAllLiteralString(prefix, "%T") + stem[len(prefix):]
}

// parseFileName leaves pattern empty unless digits precede the extension.
func parseFileName(name string) fileName {
	stem := getStem(name)
	prefix := strings.TrimRight(stem, decimalDigits)
	index, err := strconv.ParseUint(stem[len(prefix):], 10, 63)
	if err != nil {
		return fileName{name: name}
	}
	return fileName{name, maskTimes(prefix) + "%d" + path.Ext(name), index}
}

// getPatternWithTimes returns the pattern by which release 03ac1ae5 has identified the file's variant.
func (n fileName) getPatternWithTimes() string {
	return strings.TrimRight(getStem(n.name), decimalDigits) + "%d" + path.Ext(n.name)
}

// file is a complete segment file. Only its request uses it.
type file struct {
	fileName
	// upload has the body as it has arrived.
	upload ingest.Upload
	// hasInitSection is true if an MP4 body starts with an initialization section, which ffmpeg omits.
	hasInitSection bool
	// timing is zero if the media cannot be parsed.
	timing  media.Timing
	isFirst bool // Of its run.
	// listing is zero if no playlist with the file has arrived in time.
	listing listing
	// predecessor is the previous file of the run if this server has just saved it, and otherwise nil.
	predecessor          *file
	hasMissedInitSection bool
	isVariantAssumed     bool // In this attempt, neither the record nor the window shows the run's variant.
	isMeasured           bool // By the estimator of its rendition.
	receivedAt           time.Time
	// rendition is empty unless the run has renditions. index is then the media sequence number.
	rendition string
}

// newFile describes the body of upload. Segments are opaque to the cluster, so MPEG-TS that cannot be parsed is accepted too.
func newFile(name string, upload ingest.Upload) (*file, error) {
	f := &file{fileName: parseFileName(name), upload: upload, receivedAt: time.Now(), timing: measureSegment(upload.Body)}
	switch initSection, fragments, isMP4 := media.SplitMP4(upload.Body); {
	case len(upload.Body) == 0:
		return nil, api.NewInvalidRequest("file %.60q is empty, as with -hls_flags single_file; %s", name, byteRangeCause)
	case f.pattern == "":
		return nil, api.NewInvalidRequest("file name is %.60q, expected one that ends in a rising number, such as index7.ts; remove -hls_flags single_file", name)
	case isMP4:
		f.upload.ContentType, f.hasInitSection = media.ContentTypeMP4, initSection != nil
		f.isFirst = f.index == 0 || media.ReadFragmentNumber(fragments) == 1
	case path.Ext(name) != ".ts":
		return nil, api.NewInvalidRequest("file %.60q is not fragmented MP4", name)
	default:
		f.upload.ContentType, f.isFirst = media.ContentTypeMPEGTS, f.index == 0
		if isCiphertext(upload.Body) {
			return nil, api.NewInvalidRequest("file %.60q is not MPEG-TS: %s", name, encryptionCause)
		}
	}
	return f, nil
}

// isCiphertext recognizes an encrypted file whose playlist is lost. One encrypted packet has about 135 distinct byte values.
func isCiphertext(body []byte) bool {
	const encryptedPacketSize, minValueCount = 192, 96
	return len(body) >= encryptedPacketSize && len(body)%aes.BlockSize == 0 && !media.IsMPEGTS(body) &&
		len(slices.Compact(slices.Sorted(slices.Values(body[:encryptedPacketSize])))) >= minValueCount
}

func (f *file) needsInitSection() bool {
	return f.upload.ContentType == media.ContentTypeMP4 && !f.hasInitSection
}

// getRunID takes "" for a run with renditions.
func (r *run) getRunID(filePattern string) metadata.RunID {
	id := metadata.RunID{KeyHash: binary.BigEndian.Uint64(r.keyDigest[:]), Name: r.name}
	if patternDigest := sha256.Sum256([]byte(filePattern)); filePattern != "" {
		id.VariantHash = binary.BigEndian.Uint64(patternDigest[:])
	}
	return id
}

// saveFile saves f in the turn of own.
func (r *run) saveFile(ctx context.Context, f *file, own *ticket, response *detachableResponse) (result ingest.Result, err error) {
	ctx, cancel := r.withSaveDeadline(ctx, own.receivedAt, response)
	defer cancel()
	r.waitForEarlierRuns(ctx)
	startedAt := time.Now()
	if f.listing, err = r.waitForListing(f.name, f.receivedAt); err != nil {
		return result, err
	}
	own.listingTime = time.Since(startedAt)
	r.offerFile(ctx, f, own)
	var blockedTimer *time.Timer // Runs while the attempts hang or fail transiently.
	var hasMissedPredecessor bool
	err = r.submitInOrder(ctx, own, func(awaitsPredecessor bool) (err error) {
		if hasMissedPredecessor = !awaitsPredecessor; f.listing.playlist == "" {
			initSection := f.listing.initSection // assignRendition sets it only once.
			if f.listing, err = r.getListing(f.name); err != nil {
				return err
			}
			f.listing.initSection = cmp.Or(f.listing.initSection, initSection)
		}
		defer func() { f.hasMissedInitSection = errors.Is(err, errInitSectionMissing) }()
		if err := r.assignRendition(ctx, f, own); err != nil {
			return err
		}
		if index := f.index; blockedTimer == nil {
			blockedTimer = time.AfterFunc(blockedDelay, func() { r.addBlockedIndex(ctx, index) })
		}
		result, err = r.submitFile(ctx, f, awaitsPredecessor)
		if _, isTransient := getRetryDelay(err); !isTransient || isPredecessorMissing(err) || errors.Is(err, errInitSectionMissing) {
			blockedTimer.Stop()
			blockedTimer = nil
		}
		if errors.Is(err, errInitSectionMissing) && r.isInitSectionOverdue(startedAt) {
			r.updateState(func() { r.hasInitSectionTimedOut = true })
			return api.NewInvalidRequest("the initialization section of run %d, such as init.mp4, has not arrived; restart ffmpeg, or add -hls_fmp4_init_resend 1", r.name)
		}
		return err
	})
	if err == nil {
		go r.removeBlockedIndexes(ctx, f.index)
		if f.isVariantAssumed { // The owner has confirmed it. If the write fails, the window shows it.
			update, cancel := context.WithTimeout(ctx, optionalRecordTimeout)
			defer cancel()
			_ = r.updateRecord(update, func(record *metadata.EncoderRecord) error { return selectVariant(record, f) })
		}
		if response.isHeld.Load() { // The files behind it have waited for the same outage.
			r.recordOutage()
			timing.SleepFor(ctx, heldFileInterval)
		}
	}
	switch {
	case hasProblemType(err, api.ProblemContentConflict):
		return result, r.refuseRun(ctx, describeReuse(f.name))
	case hasProblemType(err, api.ProblemBroadcastInterrupted):
		r.updateState(func() { r.interruptedIndex = new(f.index) })
	case err == nil && result.Created:
		r.updateState(func() {
			if len(r.lastSaved) == 0 {
				r.steppedAt = time.Now()
			}
			r.lastSaved[f.rendition], r.interruptedIndex = &file{fileName: f.fileName, rendition: f.rendition, timing: f.timing, listing: f.listing}, nil
		})
		if hasMissedPredecessor && f.rendition == "" { // The stream's health counts the gaps of a rendition.
			r.losses.reportLoss(ctx, r.getRunID(f.pattern), f.index-f.listing.unusedIndexCount, f.listing.position)
		}
	}
	return result, err
}

// submitFile makes one attempt to save f.
func (r *run) submitFile(ctx context.Context, f *file, awaitsPredecessor bool) (ingest.Result, error) {
	upload := f.upload
	var lastDuration time.Duration
	r.readState(func() {
		if lastSaved := r.lastSaved[f.rendition]; lastSaved == nil {
			f.isFirst = f.isFirst || f.listing.isOnlyFile
		} else if lastSaved.index+1+f.listing.unusedIndexCount == f.index {
			f.predecessor = lastSaved
		} else if f.followsInTime(lastSaved) {
			f.predecessor, f.listing.unusedIndexCount = lastSaved, f.index-lastSaved.index-1
		}
		lastDuration, upload.Run.FollowsInterruption = r.listings.lastDuration, r.interruptedIndex != nil && *r.interruptedIndex < f.index
		upload.RequiresLocalStart = f.listing.playlist == "" && !r.firstFiles.isComplete && !r.firstFiles.hasSeveralIndexes
	})
	initSection, err := r.admitFile(ctx, f)
	if err != nil {
		return ingest.Result{}, err
	} else if initSection != nil {
		upload.Body = slices.Concat(initSection, upload.Body)
	}
	upload.Index, upload.UnusedIndexCount, upload.Run.RunID = f.index, f.listing.unusedIndexCount, r.getRunID(f.pattern)
	var gap time.Duration
	if previous := f.predecessor; previous != nil && previous.timing.Duration != 0 && f.timing.Duration != 0 {
		measuredGap, isContinuation := f.timing.MeasureGap(previous.timing)
		// The estimate for an unlisted predecessor has left out the rest of its last frame.
		if upload.Run.Discontinuity = !isContinuation; isContinuation && previous.listing.duration == 0 {
			gap = measuredGap
		}
	}
	// After a gap in the indexes, only a playlist tells v10.ts of a second variant from a successor of v00.ts.
	needsPredecessor := f.rendition == "" && f.listing.playlist == "" && r.getRecord().Variant.Playlist != ""
	upload.BroadcastID, upload.Run.AwaitsPredecessor = upload.Run.GetBroadcastPrefix(), (awaitsPredecessor && !f.isFirst) || (needsPredecessor && f.index != 0)
	if f.rendition == "" && f.listing.playlist == "" && f.predecessor == nil && !upload.Run.AwaitsPredecessor {
		if err := r.checkSkippedIndexes(ctx, f); err != nil {
			return ingest.Result{}, err
		}
	}
	if upload.Duration = cmp.Or(f.listing.duration, f.estimateDuration(upload.Body, gap), lastDuration); upload.Duration != 0 {
		upload.Duration = min(max(upload.Duration, media.MinSegmentDuration), media.MaxSegmentDuration)
	}
	if f.rendition != "" {
		if err := r.declareRenditions(f, &upload); err != nil {
			return ingest.Result{}, err
		}
	}
	result, err := r.service.getOptions().Ingest.UploadSegment(ctx, upload)
	if r.recordFailure(err); !awaitsPredecessor && isPredecessorMissing(err) {
		err = newUnlistedProblem(f.name)
	} else if f.rendition == "" && hasProblemType(err, api.ProblemInvalidRequest) {
		if r.refreshRecord(ctx); r.getRecord().HasRenditions() {
			err = errHasRenditions
		} else if f.isVariantAssumed {
			err = errVariantUnknown
		}
	}
	return result, err
}

// estimateDuration returns the duration of segmentBody plus gap, or 0 if the media cannot be parsed.
func (f *file) estimateDuration(segmentBody []byte, gap time.Duration) time.Duration {
	measured := f.timing
	if f.upload.ContentType == media.ContentTypeMP4 {
		measured = media.MeasureSegment(segmentBody)
	}
	if measured.Duration == 0 {
		return 0
	}
	return measured.Duration + gap
}
