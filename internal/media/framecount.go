package media

import (
	"math/bits"
	"slices"
)

// FrameCount describes the first video track of a segment. It is zero if there is none.
type FrameCount struct {
	Frames, Keyframes  int
	StartsWithKeyframe bool
}

// CountVideoFrames takes the same bodies as InspectFormat. It reads only headers, in linear time.
func CountVideoFrames(body []byte) (count FrameCount) {
	defer recoverParser(nil)
	initialization, fragments, isMP4 := SplitMP4(body)
	if !isMP4 {
		return countTransportFrames(body[:len(body)/packetSize*packetSize])
	}
	trackID := readWordAfterTimes(findBox(findMainTrack(initialization), "tkhd"))
	for boxType, fragment := range iterateBoxes(fragments) {
		if boxType != "moof" {
			continue
		}
		for _, track := range iterateBoxes(fragment) {
			if readWord(findBox(track, "tfhd"), 1) == trackID {
				count.addRun(findBox(track, "trun"))
			}
		}
	}
	return count
}

// addRun takes the content of a trun box. A sample with the default flags counts as no keyframe.
func (c *FrameCount) addRun(run []byte) {
	const runHasSizes, runHasFlags, sampleIsNonSync = 0x200, 0x400, 0x10000
	flags, sampleCount := readWord(run, 0), int(readWord(run, 1))
	index := 2 + bits.OnesCount32(flags&(runHasDataOffset|runHasFirstFlags))
	endCount := c.Frames + sampleCount
	if flags&runHasFirstFlags != 0 && readWord(run, index-1)&sampleIsNonSync == 0 {
		c.addKeyframe()
	}
	index += bits.OnesCount32(flags & (runHasDurations | runHasSizes))
	for ; flags&runHasFlags != 0 && c.Frames < endCount && index < len(run)/4; c.Frames++ {
		if readWord(run, index)&sampleIsNonSync == 0 {
			c.addKeyframe()
		}
		index += bits.OnesCount32(flags & runSampleFieldMask)
	}
	c.Frames = endCount
}

// addKeyframe precedes the counting of that frame.
func (c *FrameCount) addKeyframe() {
	c.Keyframes, c.StartsWithKeyframe = c.Keyframes+1, c.StartsWithKeyframe || c.Frames == 0
}

func countTransportFrames(body []byte) (count FrameCount) {
	const maxTableBytes = 16 * packetSize
	tables, video := newProgramTables(), track{pid: nullPID}
	for next := range slices.Chunk(packet(body[:min(len(body), maxTableBytes)]), packetSize) {
		if next[0] == syncByte && tables.isTablePID(next.getPID()) {
			tables.addPacket(next)
		}
	}
	for pid, format := range tables.listFormats() {
		if format.streamType.IsVideo() && pid < video.pid {
			video = track{pid: pid, format: format}
		}
	}
	for offset := 0; video.pid != nullPID && offset < len(body); offset += packetSize {
		if next := packet(body[offset:][:packetSize]); next.getPID() == video.pid {
			started, hasFrame := video.addPacket(next)
			if started.isKeyframe {
				count.addKeyframe()
			}
			if hasFrame {
				count.Frames++
			}
		}
	}
	return count
}
