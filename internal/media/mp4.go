package media

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
)

// MaxInitializationBytes is the size limit of an initialization section. A usual one has 1 KiB.
const MaxInitializationBytes = 64 << 10

const boxHeaderSize = 8

// SplitMP4 separates the initialization section of a fragmented MP4 file, which ends with the
// moov box, from its fragments. Either may be empty. isMP4 is false for any other data.
func SplitMP4(file []byte) (initialization, fragments []byte, isMP4 bool) {
	for offset := 0; len(file)-offset >= boxHeaderSize; {
		size := int64(binary.BigEndian.Uint32(file[offset:]))
		if size < boxHeaderSize || size > int64(len(file)-offset) {
			break
		}
		boxType := string(file[offset+4 : offset+boxHeaderSize])
		offset += int(size)
		switch boxType {
		case "moov":
			return file[:offset], file[offset:], true
		case "moof":
			return nil, file, true
		}
	}
	return nil, nil, false
}

// MeasureMP4 returns the Timing of the first video track of fragments, or of the first track if
// there is no video.
func MeasureMP4(initialization, fragments []byte) (Timing, error) {
	var header fmp4.Init
	if err := header.Unmarshal(bytes.NewReader(initialization)); err != nil {
		return Timing{}, fmt.Errorf("parse MP4 initialization section: %w", err)
	}
	var parts fmp4.Parts
	if err := parts.Unmarshal(fragments); err != nil {
		return Timing{}, fmt.Errorf("parse MP4 fragments: %w", err)
	}
	trackIndex := max(slices.IndexFunc(header.Tracks, func(track *fmp4.InitTrack) bool { return track.Codec.IsVideo() }), 0)
	if len(header.Tracks) == 0 || header.Tracks[trackIndex].TimeScale == 0 {
		return Timing{}, errors.New("MP4 initialization section has no track with a time scale")
	}
	track := header.Tracks[trackIndex]
	var startTicks, durationTicks int64
	for _, part := range parts {
		for _, run := range part.Tracks {
			if run.ID != track.ID {
				continue
			}
			if durationTicks == 0 {
				startTicks = int64(run.BaseTime)
			}
			for _, sample := range run.Samples {
				durationTicks += int64(sample.Duration)
			}
		}
	}
	timeScale := int64(track.TimeScale)
	timing := Timing{Start: convertTicks(startTicks, timeScale), Duration: convertTicks(durationTicks, timeScale)}
	if timing.Duration <= 0 {
		return Timing{}, fmt.Errorf("MP4 fragments have no duration for track %d", track.ID)
	}
	return timing, nil
}
