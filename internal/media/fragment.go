package media

import (
	"encoding/binary"
	"math/bits"
)

// Flags of the tfhd and trun boxes (ISO/IEC 14496-12, 8.8.7 and 8.8.8).
const (
	headerHasBaseOffset       = 0x1
	headerHasDescriptionIndex = 0x2
	headerHasDefaultDuration  = 0x8

	runHasDataOffset   = 0x1
	runHasFirstFlags   = 0x4
	runHasDurations    = 0x100
	runSampleFieldMask = 0xF00
)

// maxRunTicks keeps the sum of the durations in one file from overflowing.
const maxRunTicks = 1 << 36

// measureFragments returns the first decode time of track trackID and the sum of its sample
// durations. It takes linear time and no memory. fmp4.Parts allocates for each sample that a run
// declares: gigabytes for an upload of 23 kB.
func measureFragments(fragments []byte, trackID uint32) (startTicks, durationTicks int64) {
	for boxType, fragment := range iterateBoxes(fragments) {
		if boxType != "moof" {
			continue
		}
		for boxType, track := range iterateBoxes(fragment) {
			if boxType != "traf" {
				continue
			}
			if id, start, duration := measureTrackFragment(track); id == trackID {
				if durationTicks == 0 {
					startTicks = start
				}
				durationTicks += duration
			}
		}
	}
	return startTicks, durationTicks
}

// measureTrackFragment parses the content of a traf box.
func measureTrackFragment(track []byte) (trackID uint32, startTicks, durationTicks int64) {
	var defaultDuration uint32
	for boxType, content := range iterateBoxes(track) {
		flags := readWord(content, 0)
		switch boxType {
		case "tfhd":
			trackID = readWord(content, 1)
			if flags&headerHasDefaultDuration != 0 {
				defaultDuration = readWord(content, 2+2*bits.OnesCount32(flags&headerHasBaseOffset)+bits.OnesCount32(flags&headerHasDescriptionIndex))
			}
		case "tfdt":
			startTicks = int64(readWord(content, 1))
			if version := flags >> 24; version == 1 {
				startTicks = startTicks<<32 | int64(readWord(content, 2))
			}
		case "trun":
			durationTicks += int64(min(measureRun(content, defaultDuration), maxRunTicks))
		}
	}
	return trackID, startTicks, durationTicks
}

// measureRun returns the sum of the sample durations in the content of a trun box.
func measureRun(run []byte, defaultDuration uint32) (durationTicks uint64) {
	flags, sampleCount := readWord(run, 0), readWord(run, 1)
	if flags&runHasDurations == 0 {
		return uint64(sampleCount) * uint64(defaultDuration)
	}
	index := 2 + bits.OnesCount32(flags&(runHasDataOffset|runHasFirstFlags))
	for ; sampleCount > 0 && index < len(run)/4; sampleCount-- {
		durationTicks += uint64(readWord(run, index))
		index += bits.OnesCount32(flags & runSampleFieldMask)
	}
	return durationTicks
}

// readWord returns the 32-bit word of content at index, or 0 if content is too short.
func readWord(content []byte, index int) uint32 {
	if index >= len(content)/4 {
		return 0
	}
	return binary.BigEndian.Uint32(content[4*index:])
}
