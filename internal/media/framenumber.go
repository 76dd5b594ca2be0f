package media

import (
	"bytes"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// frameNumbers follows frame_num of an H.264 track, which counts the reference pictures (ITU-T H.264, 7.4.3).
type frameNumbers struct {
	// encodedSet is the SPS that has given bitCount, which is 0 if the numbers may have gaps.
	encodedSet []byte
	bitCount   int
	// previous is the number of the latest reference picture, or nil if that is unknown.
	previous *uint64
}

// skipsNumber reports whether a reference picture is missing before the frame that source has just returned.
func (n *frameNumbers) skipsNumber(source *track) bool {
	const maxHeaderBytes, maxLeadingFieldCount = 8, 3
	if source.format.streamType != astits.StreamTypeH264Video {
		return false
	}
	if encoded := source.scanner.sets.GetLatestSPS(); source.scanner.setCount > 0 && !bytes.Equal(encoded, n.encodedSet) {
		var set h264.SPS
		if *n = (frameNumbers{encodedSet: bytes.Clone(encoded)}); set.Unmarshal(encoded) == nil && !set.GapsInFrameNumValueAllowedFlag && !set.SeparateColourPlaneFlag {
			n.bitCount = int(min(set.Log2MaxFrameNumMinus4, 12)) + 4
		}
	}
	unit, previous := source.head[source.scanner.nextOffset+len(startCode):], n.previous
	header, position := h264.EmulationPreventionRemove(unit[1:min(len(unit), maxHeaderBytes)]), 0
	var err error
	for count := 0; count < maxLeadingFieldCount && err == nil; count++ {
		_, err = bits.ReadGolombUnsigned(header, &position)
	}
	if n.previous = nil; err != nil || n.bitCount == 0 || bits.HasSpace(header, position, n.bitCount) != nil {
		return false
	}
	// A picture that is no reference has the number that the next reference picture will have.
	number, mask := bits.ReadBitsUnsafe(header, &position, n.bitCount), uint64(1)<<n.bitCount-1
	if n.previous = new(number); unit[0]&0x60 == 0 {
		*n.previous = (number - 1) & mask
	}
	if len(source.continuations) > 0 || source.scanner.hasEarlierStart { // Its last PES packet can have the start of the next picture.
		n.previous = nil
	}
	return previous != nil && h264.NALUType(unit[0]&0x1F) != h264.NALUTypeIDR && (number-*previous)&mask > 1
}
