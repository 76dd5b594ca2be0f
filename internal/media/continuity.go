package media

import (
	"bytes"
	"hash/crc32"
)

// maxCounterCount bounds the PIDs of ReadCounters. ffmpeg uses three for tables and one for each track.
const maxCounterCount = 8

// ReadCounters returns the first and the last continuity counter of the first PIDs of an MPEG-TS
// segment. It omits packets without a payload, which do not advance the counter.
func ReadCounters(segment []byte) map[uint16][2]byte {
	counters := make(map[uint16][2]byte)
	for offset := 0; offset+packetSize <= len(segment) && segment[offset] == syncByte; offset += packetSize {
		next := packet(segment[offset : offset+packetSize])
		if next.getPayload() == nil || next.getPID() == nullPID {
			continue
		}
		if known, isKnown := counters[next.getPID()]; isKnown {
			counters[next.getPID()] = [2]byte{known[0], next.getCounter()}
		} else if len(counters) < maxCounterCount {
			counters[next.getPID()] = [2]byte{next.getCounter(), next.getCounter()}
		}
	}
	return counters
}

// CanContinueCounters reports whether a segment with the counters later can directly follow one with
// earlier. It accepts a segment whose counters all start at 0, because some muxers reset them.
func CanContinueCounters(earlier, later map[uint16][2]byte) bool {
	isReset, isContinuous := true, true
	for pid, counters := range later {
		previous, isKnown := earlier[pid]
		isReset = isReset && counters[0] == 0
		isContinuous = isContinuous && (!isKnown || counters[0] == (previous[1]+1)&0x0F)
	}
	return isReset || isContinuous
}

// HashVideoFormat returns a checksum of the sample description of the main track of initialization.
// It omits the btrt box, which ffmpeg writes last, and which depends on the content.
func HashVideoFormat(initialization []byte) uint32 {
	description, _, _ := bytes.Cut(findBox(findMainTrack(initialization), "mdia", "minf", "stbl", "stsd"), []byte("btrt"))
	return crc32.ChecksumIEEE(description)
}

// ReadSegmentIndex returns the presentation times in the first sidx box of fragments, which needs no
// initialization section. It returns zero unless that box has one reference, as ffmpeg's do.
func ReadSegmentIndex(fragments []byte) Timing {
	index := findBox(fragments, "sidx")
	timeScale, startTicks, countPosition := int64(readWord(index, 2)), int64(readWord(index, 3)), 5
	if version := readWord(index, 0) >> 24; version == 1 {
		startTicks, countPosition = startTicks<<32|int64(readWord(index, 4)), 7
	}
	if timeScale == 0 || readWord(index, countPosition) != 1 {
		return Timing{}
	}
	return Timing{Start: convertTicks(startTicks, timeScale), Duration: convertTicks(int64(readWord(index, countPosition+2)), timeScale)}
}
