package media

import (
	"bytes"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"bitlark.example/bitlark/internal/media/elementary"
)

// unitPrefixSize is the number of bytes after a start code that determine a unitRole.
const unitPrefixSize = 3

// maxFrameSetCount bounds the parameter sets of one frame that are compared with the stored ones.
const maxFrameSetCount = 512

// unitRole is the meaning, for a cut, of the data from one start code to the next.
type unitRole int

const (
	// roleOther includes access unit delimiters, and the later slices of the previous picture.
	roleOther unitRole = iota
	roleParameterSet
	roleSEI
	// roleRecoveryPoint announces that a decoder can start at the next picture.
	roleRecoveryPoint
	rolePicture
	roleKeyPicture
)

// keyframeScanner finds the keyframes of one video track, and remembers its parameter sets.
type keyframeScanner struct {
	frameScan
	sets elementary.ParameterSets
}

// frameScan is the state of the search for the first picture of a PES packet. Offsets are in that packet.
type frameScan struct {
	nextOffset      int
	insertionOffset int // Where the frame's parameter sets belong, or 0 if that is not known yet.
	// setOffset is the start of a parameter set whose end has not been found, or 0.
	setOffset        int
	frameSets        [][]byte // Without start codes.
	setCount         int
	hasRecoveryPoint bool
	// hasEarlierStart is true if the previous PES packet has units of this frame.
	hasEarlierStart bool
}

// scanFrame continues the search in head, the start of a PES packet. Its payload may begin with
// the end of the previous frame. The random access flag decides alone only for an unknown codec,
// because multiplexers omit it.
func (s *keyframeScanner) scanFrame(streamType astits.StreamType, head []byte, headerSize int, hasRandomAccessFlag bool) (isKeyframe, isKnown bool) {
	var classifyUnit func(prefix []byte) unitRole
	switch streamType {
	case astits.StreamTypeH264Video:
		classifyUnit = classifyH264Unit
	case astits.StreamTypeH265Video:
		classifyUnit, s.sets.IsHEVC = classifyH265Unit, true
	case astits.StreamTypeMPEG1Video, astits.StreamTypeMPEG2Video:
		classifyUnit = classifyMPEG2Unit
	default:
		return hasRandomAccessFlag, true
	}
	for s.nextOffset = max(s.nextOffset, headerSize); s.nextOffset+len(startCode)+unitPrefixSize <= len(head); s.nextOffset++ {
		unit, isUnit := bytes.CutPrefix(head[s.nextOffset:], []byte(startCode))
		if !isUnit {
			continue
		}
		s.finishUnit(head[:s.nextOffset])
		role := classifyUnit(unit)
		if role != roleOther && s.insertionOffset == 0 {
			s.insertionOffset = s.nextOffset
		}
		switch role {
		case roleParameterSet:
			s.setOffset, s.setCount = s.nextOffset, s.setCount+1
		case roleRecoveryPoint:
			s.hasRecoveryPoint = true
		case rolePicture, roleKeyPicture:
			return role == roleKeyPicture || s.hasRecoveryPoint || (hasRandomAccessFlag && s.setCount > 1), true
		}
	}
	return false, false
}

// finishUnit records the parameter set, if any, that ends with head.
func (s *keyframeScanner) finishUnit(head []byte) {
	if s.setOffset == 0 {
		return
	}
	// A set beyond the bounds stays in the stream, but no later keyframe gets a copy.
	if unit := bytes.TrimRight(head[s.setOffset+len(startCode):], "\x00"); len(unit) > 0 && s.sets.StoreUnit(unit) == nil && len(s.frameSets) < maxFrameSetCount {
		s.frameSets = append(s.frameSets, unit)
	}
	s.setOffset = 0
}

// encodeMissingSets takes the head in which scanFrame has found a keyframe. It returns the parameter sets that
// must precede the frame's own, with start codes.
func (s *keyframeScanner) encodeMissingSets(head []byte) (encoded []byte) {
	if s.insertionOffset == 0 {
		return nil
	}
	slice := head[s.nextOffset+len(startCode):]
	units := s.sets.ListMissingSets(s.frameSets, slice)
	if units != nil { // A later keyframe of the segment may activate the others.
		units = append(s.sets.ListInactiveSets(slice), units...)
	}
	for _, unit := range units {
		encoded = append(append(encoded, "\x00"+startCode...), unit...)
	}
	return encoded
}

func classifyH264Unit(prefix []byte) unitRole {
	const recoveryPointPayloadType = 6
	unitType, role := h264.NALUType(prefix[0]&0x1F), roleOther
	switch isFirstSlice := prefix[1]&0x80 != 0; {
	case unitType == h264.NALUTypeSPS, unitType == h264.NALUTypePPS:
		role = roleParameterSet
	case unitType == h264.NALUTypeSEI && prefix[1] == recoveryPointPayloadType:
		role = roleRecoveryPoint
	case unitType == h264.NALUTypeSEI:
		role = roleSEI
	case unitType == h264.NALUTypeIDR && isFirstSlice:
		role = roleKeyPicture
	case unitType == h264.NALUTypeNonIDR && isFirstSlice:
		role = rolePicture
	}
	return role
}

func classifyH265Unit(prefix []byte) unitRole {
	unitType, role := h265.NALUType(prefix[0]>>1&0x3F), roleOther
	switch isFirstSlice := prefix[2]&0x80 != 0; {
	case unitType >= h265.NALUType_VPS_NUT && unitType <= h265.NALUType_PPS_NUT:
		role = roleParameterSet
	case unitType == h265.NALUType_PREFIX_SEI_NUT:
		role = roleSEI
	case unitType < h265.NALUType_BLA_W_LP && isFirstSlice:
		role = rolePicture
	case unitType <= h265.NALUType_CRA_NUT && isFirstSlice:
		role = roleKeyPicture
	}
	return role
}

func classifyMPEG2Unit(prefix []byte) unitRole {
	const pictureCode, sequenceHeaderCode = 0x00, 0xB3
	switch prefix[0] {
	case pictureCode:
		return rolePicture
	case sequenceHeaderCode:
		return roleRecoveryPoint
	}
	return roleOther
}
