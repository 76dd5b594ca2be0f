package media

import (
	"bytes"
	"maps"
	"slices"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// unitPrefixSize is the number of bytes after a start code that determine a unitRole.
const unitPrefixSize = 3

// maxParameterSetBytes bounds, for each NAL unit type, what is copied into each later keyframe.
// Usual parameter sets have less than 100 bytes.
const maxParameterSetBytes = 8 << 10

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
	// parameterSets has, for each NAL unit type, the units of the latest frame with that type, with start codes.
	parameterSets map[byte][]byte
}

// frameScan is the state of the search for the first picture of a PES packet. Offsets are in that packet.
type frameScan struct {
	nextOffset      int
	insertionOffset int // Where the frame's parameter sets belong, or 0 if that is not known yet.
	// setOffset is the start of a parameter set whose end has not been found, or 0.
	setOffset        int
	setType          byte   // Of the set at setOffset.
	setTypes         []byte // Without duplicates.
	setCount         int
	hasRecoveryPoint bool
}

// scanFrame continues the search in head, the start of a PES packet. Its payload may begin with
// the end of the previous frame. The random access flag decides alone only for an unknown codec,
// because multiplexers omit it.
func (s *keyframeScanner) scanFrame(streamType astits.StreamType, head []byte, headerSize int, hasRandomAccessFlag bool) (isKeyframe, isKnown bool) {
	var classifyUnit func(prefix []byte) (unitRole, byte)
	switch streamType {
	case astits.StreamTypeH264Video:
		classifyUnit = classifyH264Unit
	case astits.StreamTypeH265Video:
		classifyUnit = classifyH265Unit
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
		role, unitType := classifyUnit(unit)
		if role != roleOther && s.insertionOffset == 0 {
			s.insertionOffset = s.nextOffset
		}
		switch role {
		case roleParameterSet:
			if !slices.Contains(s.setTypes, unitType) {
				delete(s.parameterSets, unitType)
				s.setTypes = append(s.setTypes, unitType)
			}
			s.setOffset, s.setType, s.setCount = s.nextOffset, unitType, s.setCount+1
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
	if s.parameterSets == nil {
		s.parameterSets = make(map[byte][]byte)
	}
	if unit := bytes.TrimRight(head[s.setOffset:], "\x00"); len(s.parameterSets[s.setType])+len(unit) < maxParameterSetBytes {
		s.parameterSets[s.setType] = append(append(s.parameterSets[s.setType], 0), unit...)
	}
	s.setOffset = 0
}

// encodeMissingSets returns nil if the frame has each type of parameter set. Otherwise it returns
// all of them, because each refers to one of a lower type.
func (s *keyframeScanner) encodeMissingSets() (sets []byte) {
	isComplete := true
	for _, unitType := range slices.Sorted(maps.Keys(s.parameterSets)) {
		isComplete = isComplete && slices.Contains(s.setTypes, unitType)
		sets = append(sets, s.parameterSets[unitType]...)
	}
	if isComplete {
		return nil
	}
	return sets
}

func classifyH264Unit(prefix []byte) (unitRole, byte) {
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
	return role, byte(unitType)
}

func classifyH265Unit(prefix []byte) (unitRole, byte) {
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
	return role, byte(unitType)
}

func classifyMPEG2Unit(prefix []byte) (unitRole, byte) {
	const pictureCode, sequenceHeaderCode = 0x00, 0xB3
	switch prefix[0] {
	case pictureCode:
		return rolePicture, prefix[0]
	case sequenceHeaderCode:
		return roleRecoveryPoint, prefix[0]
	}
	return roleOther, prefix[0]
}
