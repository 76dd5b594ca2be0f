package hlsupload

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding"
	"path"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

// file is a complete segment file. Only the request that has the encoder's turn may use it.
type file struct {
	metadata.EncoderFile
	// upload lacks a broadcast and a duration. Its body is the file as it has arrived.
	upload ingest.Upload
	isMP4  bool
	// section is the initialization section at the start of the body, which ffmpeg omits.
	section []byte
	// startedAt is the start of the request, which is the best estimate of when the encoder completed the file.
	startedAt, receivedAt time.Time

	// isListed is true if a playlist that ends with the file has arrived at about the same time.
	isListed bool
	// isListedFirst is true if that playlist has no other file.
	isListedFirst bool
	// sectionRequestID identifies an unclaimed section that has arrived at about the same time.
	sectionRequestID uint64
	// isRecorded is true once metadata.EncoderRecord.Waiting has had the file.
	isRecorded bool
	// timelyRunID names a run for which the file has been found to be on pace.
	timelyRunID string
	// measuredRunID names the run with whose section the timestamps of a fragment have been read.
	measuredRunID string
	// savedDigests caches the result of computeSavedDigest, by run ID.
	savedDigests map[string]segment.Digest
}

// newFile describes the body of upload. Segment bodies are opaque to the cluster, so media that
// cannot be parsed is saved too. A fragment has no timestamps until measureInRun.
func newFile(upload ingest.Upload, startedAt time.Time) *file {
	f := &file{upload: upload, startedAt: startedAt, receivedAt: time.Now(), savedDigests: make(map[string]segment.Digest)}
	f.Index = upload.Index
	var fragments []byte
	if f.section, fragments, f.isMP4 = media.SplitMP4(upload.Body); f.isMP4 {
		f.Digest, f.FragmentNumber = sha256.Sum256(fragments), media.ReadFragmentNumber(fragments)
		f.measureFragments(f.section)
	} else {
		f.Digest = sha256.Sum256(upload.Body)
		timing, _ := media.MeasureMPEGTS(upload.Body)
		f.Start, f.Duration = timing.Start, timing.Duration
	}
	return f
}

// measureFragments reads the timestamps of an MP4 file with the track and time scale of section.
func (f *file) measureFragments(section []byte) {
	timing, _ := media.MeasureMP4(section, f.upload.Body[len(f.section):])
	f.Start, f.Duration = timing.Start, timing.Duration
}

// measureInRun reads the timestamps of a fragment as a file of source, which may be nil.
func (f *file) measureInRun(source *run) {
	if f.needsSection() && source != nil && source.Section != nil && f.measuredRunID != source.ID {
		f.measuredRunID = source.ID
		f.measureFragments(source.Section)
	}
}

// getDuration returns the duration of the media, or the usual one if that is unknown.
func (f *file) getDuration() time.Duration {
	return cmp.Or(min(f.Duration, media.MaxSegmentDuration), ownership.DefaultDuration)
}

func (f *file) needsSection() bool { return f.isMP4 && f.section == nil }

// isFirst reports whether f is the first file of its encoder process.
func (f *file) isFirst() bool {
	return f.FragmentNumber == 1 || (f.FragmentNumber == 0 && (f.Index == 0 || f.isListedFirst))
}

// computeSavedDigest returns the digest of the segment that f becomes in source, or zero if its section is unknown.
func (f *file) computeSavedDigest(source *run) segment.Digest {
	if !f.isMP4 {
		return f.Digest
	}
	if digest, isCached := f.savedDigests[source.ID]; isCached {
		return digest
	}
	hash := sha256.New()
	if f.needsSection() && hash.(encoding.BinaryUnmarshaler).UnmarshalBinary(source.SectionHash) != nil {
		return segment.Digest{}
	}
	hash.Write(f.upload.Body)
	f.savedDigests[source.ID] = segment.Digest(hash.Sum(nil))
	return f.savedDigests[source.ID]
}

// setSection sets the initialization section of recorded, unless section is nil.
func setSection(recorded *metadata.EncoderRun, section []byte) {
	if section != nil {
		hash := sha256.New()
		hash.Write(section)
		recorded.Section = bytes.Clone(section)
		recorded.SectionHash, _ = hash.(encoding.BinaryMarshaler).MarshalBinary() // It cannot fail.
	}
}

// precedes reports whether f and later can be files of one run, in this order.
func (f *file) precedes(later *file) bool {
	return f.isMP4 == later.isMP4 && canFollow(f.EncoderFile, later.EncoderFile)
}

func (f *file) directlyPrecedes(next *file) bool {
	return countSteps(f.Index, next.Index) == 1 && f.precedes(next)
}

// canFollow reports whether later advances from earlier in its index and, by an amount that fits,
// in its fragment number or else its timestamps.
func canFollow(earlier, later metadata.EncoderFile) bool {
	stepCount := countSteps(earlier.Index, later.Index)
	switch {
	case stepCount == 0:
		return false
	case max(earlier.FragmentNumber, later.FragmentNumber) > 1 && min(earlier.FragmentNumber, later.FragmentNumber) > 0:
		return later.FragmentNumber > earlier.FragmentNumber && uint64(later.FragmentNumber-earlier.FragmentNumber) >= stepCount
	case earlier.Duration == 0 || later.Duration == 0:
		return later.FragmentNumber != 1
	}
	gap, isContinuation := measureGap(earlier, later)
	if gap <= -earlier.Duration {
		return false
	}
	return isContinuation || (gap > 0 && uint64(gap/media.MaxSegmentDuration) < later.Index-earlier.Index)
}

// measureGap returns the media time from the end of earlier to the start of later.
func measureGap(earlier, later metadata.EncoderFile) (gap time.Duration, isContinuation bool) {
	return media.Timing{Start: later.Start, Duration: later.Duration}.MeasureGap(media.Timing{Start: earlier.Start, Duration: earlier.Duration})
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
