package hlsupload

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

// nonceBits is the number of random bits in a request ID. The others are the start of the request in
// Unix milliseconds, so that the window, which keeps the ID of each segment, shows every server a run's pace.
const nonceBits = 22

func encodeRequestID(startedAt time.Time, nonce uint64) uint64 {
	return uint64(startedAt.UnixMilli())<<nonceBits | nonce&(1<<nonceBits-1)
}

// decodeStartTime returns zero for the random ID of a segment that an earlier release has saved.
func decodeStartTime(requestID uint64) time.Time {
	if startedAt := time.UnixMilli(int64(requestID >> nonceBits)); time.Since(startedAt).Abs() < 24*time.Hour {
		return startedAt
	}
	return time.Time{}
}

// hasSameNonce reports whether two IDs name one request. The attempts of a directory node of an earlier release differ in their times.
func hasSameNonce(first, second uint64) bool { return (first^second)&(1<<nonceBits-1) == 0 }

// file is a complete segment file. Only the request that has the encoder's turn may use it.
type file struct {
	metadata.EncoderFile
	// arrived is EncoderFile before any decision. It never changes, so it needs no turn.
	arrived metadata.EncoderFile
	// body is the file as it has arrived. It is nil for a file of metadata.EncoderRecord.Waiting.
	body       []byte
	bitrateBps int64
	// section is the initialization section at the start of body, which ffmpeg omits.
	section    []byte
	receivedAt time.Time

	// isListed is true if a playlist that ends with the file has arrived at about the same time.
	isListed bool
	// isListedFirst is true if that playlist has no other file.
	isListedFirst bool
	// isListedLast is true if that playlist has EXT-X-ENDLIST.
	isListedLast bool
	attribution  attribution
	// savedDigests caches the result of computeSavedDigest, by run ID.
	savedDigests map[string]segment.Digest
	// replacedRunID names the run that the file fits without a gap, although it follows a file of a later process. See rememberRestart.
	replacedRunID string
}

// newFile describes body. Segment bodies are opaque to the cluster, so media that cannot be parsed is saved too.
func newFile(request metadata.EncoderRequest, index uint64, body []byte) *file {
	f := &file{body: body, receivedAt: time.Now(), savedDigests: make(map[string]segment.Digest)}
	f.EncoderRequest, f.Index = request, index
	var fragments []byte
	var timing media.Timing
	if f.section, fragments, f.IsMP4 = media.SplitMP4(body); f.IsMP4 {
		f.Digest, f.FragmentNumber, timing = sha256.Sum256(fragments), media.ReadFragmentNumber(fragments), media.ReadSegmentIndex(fragments)
	} else {
		f.Digest, f.Counters = sha256.Sum256(body), media.ReadCounters(body)
		timing, _ = media.MeasureMPEGTS(body)
	}
	if f.FragmentNumber == 1 {
		f.FirstStartedAt = f.StartedAt
	}
	f.Start, f.Duration = timing.Start, timing.Duration
	f.arrived = f.EncoderFile
	return f
}

// getDuration returns the duration of the media, or the usual one if that is unknown.
func (f *file) getDuration() time.Duration { return multiplyDuration(f.Duration, 1) }

func (f *file) needsSection() bool { return f.IsMP4 && f.section == nil }

// isFirst reports whether f is the first file of its encoder process.
func (f *file) isFirst() bool {
	return f.FragmentNumber == 1 || (f.FragmentNumber == 0 && (f.Index == 0 || f.isListedFirst))
}

func (f *file) isRequest(other metadata.EncoderFile) bool {
	return f.Index == other.Index && f.Digest == other.Digest && hasSameNonce(f.RequestID, other.RequestID)
}

// updateSavedDigest sets f.SavedDigest. runs ends with the current run.
func (f *file) updateSavedDigest(runs []*run) {
	for position, source := range slices.Backward(runs) {
		saved, isSaved := source.inWindow[f.Index]
		if isSaved && source.First.RunName == f.RunName && saved.Digest == f.computeSavedDigest(source) {
			f.SavedDigest = saved.Digest
			return
		} else if position == len(runs)-1 {
			f.SavedDigest = f.computeSavedDigest(source)
		}
	}
}

// computeSavedDigest returns the digest of the segment that f becomes in source, or zero if its section is unknown.
func (f *file) computeSavedDigest(source *run) segment.Digest {
	if !f.IsMP4 {
		return f.Digest
	}
	if digest, isCached := f.savedDigests[source.ID]; isCached {
		return digest
	}
	hash := sha256.New()
	if f.needsSection() && hash.(encoding.BinaryUnmarshaler).UnmarshalBinary(source.SectionHash) != nil {
		return segment.Digest{}
	}
	hash.Write(f.body)
	f.savedDigests[source.ID] = segment.Digest(hash.Sum(nil))
	return f.savedDigests[source.ID]
}

// setSection sets the initialization section of recorded, unless section is nil.
func setSection(recorded *metadata.EncoderRun, section []byte) {
	if section != nil {
		recorded.Section, recorded.SectionHash, recorded.VideoFormat = bytes.Clone(section), hashSection(section), media.HashVideoFormat(section)
	}
}

// hashSection returns the marshaled state of SHA-256 after section.
func hashSection(section []byte) []byte {
	hash := sha256.New()
	hash.Write(section)
	state, _ := hash.(encoding.BinaryMarshaler).MarshalBinary() // It cannot fail.
	return state
}

// precedes reports whether f and later can be files of one run, in this order.
func (f *file) precedes(later *file) bool {
	return canFollow(f.EncoderFile, later.EncoderFile) && !f.attribution.excludes(later.attribution)
}

// directlyPrecedes reports whether next can be the file that the run of f has sent after it.
func (f *file) directlyPrecedes(next *file) bool {
	return countSteps(f.Index, next.Index) == 1 && f.precedes(next)
}

func (f *file) directlyFollows(previous *file) bool { return previous.directlyPrecedes(f) }

// canFollow reports whether later advances from earlier in its index and, by an amount that fits,
// in its fragment number or else its timestamps and continuity counters.
func canFollow(earlier, later metadata.EncoderFile) bool {
	stepCount := countSteps(earlier.Index, later.Index)
	switch {
	case stepCount == 0, earlier.IsMP4 != later.IsMP4, earlier.RunName != later.RunName:
		return false
	case max(earlier.FragmentNumber, later.FragmentNumber) > 1 && min(earlier.FragmentNumber, later.FragmentNumber) > 0:
		return later.FragmentNumber > earlier.FragmentNumber && uint64(later.FragmentNumber-earlier.FragmentNumber) >= stepCount
	case earlier.Duration == 0 || later.Duration == 0:
		return later.FragmentNumber != 1
	}
	gap, isContinuation := measureGap(earlier, later)
	if gap <= -earlier.Duration || (stepCount == 1 && !media.CanContinueCounters(earlier.Counters, later.Counters)) {
		return false
	}
	return isContinuation || (gap > 0 && uint64(gap/media.MaxSegmentDuration) < later.Index-earlier.Index)
}

// measureGap returns the media time from the end of earlier to the start of later.
func measureGap(earlier, later metadata.EncoderFile) (gap time.Duration, isContinuation bool) {
	return media.Timing{Start: later.Start, Duration: later.Duration}.MeasureGap(media.Timing{Start: earlier.Start, Duration: earlier.Duration})
}

// measureAdvance returns the media time from the end of earlier to the end of later, which must follow it.
func measureAdvance(earlier, later metadata.EncoderFile) time.Duration {
	if earlier.Duration == 0 || later.Duration == 0 {
		return multiplyDuration(later.Duration, countSteps(earlier.Index, later.Index))
	}
	gap, _ := measureGap(earlier, later)
	return min(max(gap+later.Duration, 0), maxAdvance)
}

// multiplyDuration returns the duration of fileCount files of duration, or of the usual duration if that is 0.
func multiplyDuration(duration time.Duration, fileCount uint64) time.Duration {
	duration = cmp.Or(min(max(duration, 0), media.MaxSegmentDuration), ownership.DefaultDuration)
	return time.Duration(min(fileCount, uint64(maxAdvance/duration))) * duration
}

// countSteps returns the least number of files by which the index later can follow earlier, or 0 if it
// is not higher. Indexes may share a prefix: for cam1.m3u8, ffmpeg names file 9 cam19.ts and file 10 cam110.ts.
func countSteps(earlier, later uint64) uint64 {
	if later <= earlier {
		return 0
	}
	stepCount := later - earlier
	if stepCount < 90 { // A digit more after a prefix adds at least 90.
		return stepCount
	}
	for from, to := strconv.FormatUint(earlier, 10), strconv.FormatUint(later, 10); len(from) > 1 && len(from) < len(to) && from[0] == to[0]; {
		if from, to = from[1:], to[1:]; to[0] != '0' {
			fromNumber, _ := strconv.ParseUint(from, 10, 64)
			toNumber, _ := strconv.ParseUint(to, 10, 64)
			stepCount = toNumber - fromNumber
		}
	}
	return stepCount
}

// parseFileIndex returns the digits that precede the extension of the last element of uri.
func parseFileIndex(uri string) (index uint64, hasIndex bool) {
	stem := strings.TrimSuffix(uri, path.Ext(uri))
	index, err := strconv.ParseUint(stem[len(strings.TrimRight(stem, "0123456789")):], 10, 63)
	if err != nil {
		return 0, false
	}
	return index, true
}
