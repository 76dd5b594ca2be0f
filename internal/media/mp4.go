package media

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
)

// MaxInitializationBytes is the size limit of an initialization section. A usual one has 1 KiB.
const MaxInitializationBytes = 64 << 10

const boxHeaderSize = 8

// SplitMP4 separates the initialization section of a fragmented MP4 file, which ends with the
// moov box, from its fragments. Either may be empty. isMP4 is false for any other data.
func SplitMP4(file []byte) (initialization, fragments []byte, isMP4 bool) {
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

// MeasureMP4 returns the Timing of the first video track of fragments, or of the first track if
// there is no video.
func MeasureMP4(initialization, fragments []byte) (Timing, error) {
	var header fmp4.Init
	if err := header.Unmarshal(bytes.NewReader(initialization)); err != nil {
		return Timing{}, fmt.Errorf("parse MP4 initialization section: %w", err)
	}
	trackIndex := max(slices.IndexFunc(header.Tracks, func(track *fmp4.InitTrack) bool { return track.Codec.IsVideo() }), 0)
	if len(header.Tracks) == 0 || header.Tracks[trackIndex].TimeScale == 0 {
		return Timing{}, errors.New("MP4 initialization section has no track with a time scale")
	}
	track := header.Tracks[trackIndex]
	startTicks, durationTicks := measureFragments(fragments, uint32(track.ID))
	timeScale := int64(track.TimeScale)
	timing := Timing{Start: convertTicks(startTicks, timeScale), Duration: convertTicks(durationTicks, timeScale)}
	if timing.Duration <= 0 {
		return Timing{}, fmt.Errorf("MP4 fragments have no duration for track %d", track.ID)
	}
	return timing, nil
}
