package elementary

import (
	"bytes"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

const (
	startCode = "\x00\x00\x01"
	// unitPrefixSize is the number of bytes of a NAL unit that classifyUnit and isFirstSlice read.
	unitPrefixSize = 3
)

// unitRole is the meaning of a NAL unit. Parameter sets come first, in their order in a frame.
type unitRole int

const (
	roleVPS unitRole = iota
	roleSPS
	rolePPS
	roleDelimiter
	// roleSEI precedes the slices of its picture, as do the roles above.
	roleSEI
	rolePicture
	roleKeyPicture
	roleOther
)

func (r unitRole) isSlice() bool { return r == rolePicture || r == roleKeyPicture }

// getLayer returns the nuh_layer_id of an HEVC unit. The layers above 0 have alpha channels and other views.
func getLayer(unit []byte, isHEVC bool) int {
	if !isHEVC || len(unit) < 2 {
		return 0
	}
	return int(unit[0]&1<<5 | unit[1]>>3)
}

// classifyUnit requires that unit is not empty.
func classifyUnit(unit []byte, isHEVC bool) unitRole {
	if isHEVC {
		switch unitType := h265.NALUType(unit[0] >> 1 & 0x3F); {
		case unitType >= h265.NALUType_VPS_NUT && unitType <= h265.NALUType_AUD_NUT:
			return roleVPS + unitRole(unitType-h265.NALUType_VPS_NUT)
		case getLayer(unit, isHEVC) > 0:
		case unitType < h265.NALUType_BLA_W_LP:
			return rolePicture
		case unitType <= h265.NALUType_CRA_NUT:
			return roleKeyPicture
		case unitType == h265.NALUType_PREFIX_SEI_NUT:
			return roleSEI
		}
		return roleOther
	}
	switch unitType := h264.NALUType(unit[0] & 0x1F); {
	case unitType == h264.NALUTypeIDR:
		return roleKeyPicture
	case unitType == h264.NALUTypeNonIDR, unitType == h264.NALUTypeDataPartitionA:
		return rolePicture
	case unitType >= h264.NALUTypeSPS && unitType <= h264.NALUTypeAccessUnitDelimiter:
		return roleSPS + unitRole(unitType-h264.NALUTypeSPS)
	case unitType == h264.NALUTypeSEI:
		return roleSEI
	}
	return roleOther
}

func getHeaderSize(isHEVC bool) int {
	if isHEVC {
		return 2
	}
	return 1
}

// isFirstSlice reports whether slice starts at the first macroblock or coding tree unit of its picture.
func isFirstSlice(slice []byte, isHEVC bool) bool {
	offset := getHeaderSize(isHEVC)
	return len(slice) <= offset || slice[offset]&0x80 != 0
}

// fieldReader reads the fields of a NAL unit. Those beyond its end are 0, and set isTruncated.
type fieldReader struct {
	data        []byte
	position    int
	isTruncated bool
}

// newFieldReader returns a reader of up to maxBytes after the header of unit.
func newFieldReader(unit []byte, isHEVC bool, maxBytes int) *fieldReader {
	unit = unit[min(getHeaderSize(isHEVC), len(unit)):]
	return &fieldReader{data: h264.EmulationPreventionRemove(unit[:min(len(unit), maxBytes)])}
}

func (r *fieldReader) readBits(count int) int {
	value, err := bits.ReadBits(r.data, &r.position, count)
	r.isTruncated = r.isTruncated || err != nil
	return int(value)
}

func (r *fieldReader) skipBits(count int) { r.position = min(r.position+count, 8*len(r.data)) }

func (r *fieldReader) readGolomb() int {
	value, err := bits.ReadGolombUnsigned(r.data, &r.position)
	r.isTruncated = r.isTruncated || err != nil
	return int(value)
}

// readSliceHeader returns the ID of the PPS of a picture's first slice, or -1. isIntra applies only to H.264.
func readSliceHeader(slice []byte, isHEVC bool) (setID int, isIntra bool) {
	const maxBytes, sliceTypeCount, sliceTypeIntra = 12, 5, 2
	fields := newFieldReader(slice, isHEVC, maxBytes)
	if !isHEVC {
		fields.readGolomb()
		isIntra = fields.readGolomb()%sliceTypeCount == sliceTypeIntra
	} else if fields.skipBits(1); classifyUnit(slice, isHEVC) == roleKeyPicture {
		fields.skipBits(1)
	}
	if setID = fields.readGolomb(); fields.isTruncated {
		return -1, false
	}
	return setID, isIntra
}

// hasRecoveryPoint reports whether any message of an H.264 SEI unit is a recovery point.
func hasRecoveryPoint(unit []byte) bool {
	const recoveryPointType = 6
	messages := h264.EmulationPreventionRemove(unit[1:])
	readValue := func() (value int) {
		for digit := byte(0xFF); digit == 0xFF && len(messages) > 0; messages = messages[1:] {
			digit = messages[0]
			value += int(digit)
		}
		return value
	}
	for len(messages) > 0 {
		if readValue() == recoveryPointType {
			return true
		}
		size := readValue()
		messages = messages[min(size, len(messages)):]
	}
	return false
}

// appendByteStream appends the units of data, which start codes separate, up to one more than maxUnitCount.
func appendByteStream(units [][]byte, data []byte) [][]byte {
	for len(data) > 0 && len(units) <= maxUnitCount {
		var unit []byte
		unit, data, _ = bytes.Cut(data, []byte(startCode))
		units = appendUnit(units, bytes.TrimRight(unit, "\x00"))
	}
	return units
}

func appendUnit(units [][]byte, unit []byte) [][]byte {
	if len(unit) == 0 {
		return units
	}
	return append(units, unit)
}
