package media

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
)

// MaxInitializationBytes is the size limit of an initialization section. A usual one has 1 KiB.
const MaxInitializationBytes = 64 << 10

const boxHeaderSize = 8

// SplitMP4 separates the initialization section of a fragmented MP4 file, which ends with the
// moov box, from its fragments. Either may be empty. isMP4 is false for any other data.
func SplitMP4(file []byte) (initialization, fragments []byte, isMP4 bool) {
	defer recoverParser(nil)
	offset := 0
	for boxType, content := range iterateBoxes(file) {
		offset += boxHeaderSize + len(content)
		switch boxType {
		case "moov":
			return file[:offset], file[offset:], true
		case "moof":
			return nil, file, true
		}
	}
	return nil, nil, false
}

// iterateBoxes yields the type and content of each box of data, up to the first malformed one.
func iterateBoxes(data []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for remainder := data; len(remainder) >= boxHeaderSize; {
			size := int64(binary.BigEndian.Uint32(remainder))
			if size < boxHeaderSize || size > int64(len(remainder)) || !yield(string(remainder[4:boxHeaderSize]), remainder[boxHeaderSize:size]) {
				return
			}
			remainder = remainder[size:]
		}
	}
}

// findBox returns the content of the first box of data at the path of boxTypes, or nil.
func findBox(data []byte, boxTypes ...string) []byte {
	if len(boxTypes) == 0 {
		return data
	}
	for boxType, content := range iterateBoxes(data) {
		if boxType == boxTypes[0] {
			return findBox(content, boxTypes[1:]...)
		}
	}
	return nil
}

// MeasureMP4 returns the Timing of the first video track of fragments, or of the first track if
// there is no video. It takes linear time, and its allocation does not depend on a declared count.
func MeasureMP4(initialization, fragments []byte) (_ Timing, err error) {
	defer recoverParser(&err)
	track := findMainTrack(initialization)
	trackID, timeScale := readWordAfterTimes(findBox(track, "tkhd")), int64(readWordAfterTimes(findBox(track, "mdia", "mdhd")))
	if timeScale == 0 {
		return Timing{}, errors.New("MP4 initialization section has no track with a time scale")
	}
	startTicks, durationTicks := measureFragments(fragments, trackID)
	timing := Timing{Start: convertTicks(startTicks, timeScale), Duration: convertTicks(durationTicks, timeScale)}
	if timing.Duration <= 0 {
		return Timing{}, fmt.Errorf("MP4 fragments have no duration for track %d", trackID)
	}
	return timing, nil
}

// ReadFragmentNumber returns the sequence number of the first of fragments, or 0 if it has none.
// Each ffmpeg process counts its fragments from 1.
func ReadFragmentNumber(fragments []byte) uint32 {
	defer recoverParser(nil)
	return readWord(findBox(fragments, "moof", "mfhd"), 1)
}

// findMainTrack returns the content of the first trak box with video, or else of the first one.
func findMainTrack(initialization []byte) []byte {
	const videoHandlerType = 'v'<<24 | 'i'<<16 | 'd'<<8 | 'e'
	for boxType, track := range iterateBoxes(findBox(initialization, "moov")) {
		if boxType == "trak" && readWord(findBox(track, "mdia", "hdlr"), 2) == videoHandlerType {
			return track
		}
	}
	return findBox(initialization, "moov", "trak")
}

// readWordAfterTimes returns the field that follows the creation and modification times, which
// have 64 bits in version 1: the track ID of a tkhd box, or the time scale of an mdhd box.
func readWordAfterTimes(content []byte) uint32 {
	if version := readWord(content, 0) >> 24; version == 1 {
		return readWord(content, 5)
	}
	return readWord(content, 3)
}
