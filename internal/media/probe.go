package media

// IsMPEGTS reports whether segment starts with transport packets. It checks up to four.
func IsMPEGTS(segment []byte) bool {
	for offset := 0; offset < min(len(segment), 4*packetSize); offset += packetSize {
		if segment[offset] != syncByte {
			return false
		}
	}
	return len(segment) >= packetSize
}

// ReadSegmentIndex returns the presentation times in the first sidx box of fragments, which needs no
// initialization section. It returns zero unless that box has one reference, as ffmpeg's do.
func ReadSegmentIndex(fragments []byte) Timing {
	defer recoverParser(nil)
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
