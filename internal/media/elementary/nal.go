package elementary

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"golang.org/x/crypto/cryptobyte"
)

const (
	maxUnitCount = 1024
	// maxSetCount and maxSetBytes bound the parameter sets of each type, which are copied into each keyframe.
	maxSetCount = 16
	maxSetBytes = 2 << 10
	// maxPrefixBytes bounds the units that wait for their picture.
	maxPrefixBytes = 64 << 10
)

// unitRole is the meaning of a NAL unit. Parameter sets come first, in their order in a frame.
type unitRole int

const (
	roleVPS unitRole = iota
	roleSPS
	rolePPS
	roleDelimiter
	roleRecoveryPoint
	rolePicture
	roleKeyPicture
	roleOther
	setRoleCount = rolePPS + 1
)

// NALParser is the Parser of H.264 and HEVC. It follows parameter sets that change in band.
type NALParser struct {
	IsHEVC bool
	// IsAnnexB is true if start codes separate the units, and false if each follows its length.
	IsAnnexB bool

	lengthSize         int // 0 selects 4.
	sets               [setRoleCount][][]byte
	format             *Format
	hasSkippedKeyframe bool
	// prefix has the units of payloads without a picture, such as SEI. They belong to the next picture.
	prefix       [][]byte
	prefixBytes  int
	units, frame [][]byte // Reused between calls.
}

// SetConfiguration takes an AVCDecoderConfigurationRecord or HEVCDecoderConfigurationRecord (ISO/IEC 14496-15).
func (p *NALParser) SetConfiguration(record []byte) error {
	if len(record) == 0 {
		return nil
	}
	input := cryptobyte.String(record)
	var units [][]byte
	readUnits := func(count int) bool {
		for unit := (cryptobyte.String{}); count > 0 && input.ReadUint16LengthPrefixed(&unit); count-- {
			units = appendUnit(units, unit)
		}
		return count == 0
	}
	var lengthField, count uint8
	var isValid bool
	if p.IsHEVC {
		isValid = input.Skip(21) && input.ReadUint8(&lengthField) && input.ReadUint8(&count)
		for unitCount := uint16(0); isValid && count > 0; count-- {
			isValid = input.Skip(1) && input.ReadUint16(&unitCount) && readUnits(int(unitCount))
		}
	} else {
		isValid = input.Skip(4) && input.ReadUint8(&lengthField) &&
			input.ReadUint8(&count) && readUnits(int(count&0x1F)) && input.ReadUint8(&count) && readUnits(int(count))
	}
	if !isValid {
		return fmt.Errorf("video configuration record of %d bytes is truncated", len(record))
	}
	p.lengthSize = int(lengthField&3) + 1
	return p.storeParameterSets(units)
}

// ParsePayload takes one access unit, or units that precede one.
func (p *NALParser) ParsePayload(payload Payload, sink Sink) error {
	if !p.splitUnits(payload.Data) {
		return sink.MarkLoss()
	}
	if err := p.storeParameterSets(p.units); err != nil {
		return err
	}
	var hasRole [roleOther + 1]bool
	p.frame = slices.DeleteFunc(append(append(p.frame[:0], p.prefix...), p.units...), func(unit []byte) bool {
		role := p.classifyUnit(unit)
		hasRole[role] = true
		return role <= roleDelimiter
	})
	if !hasRole[rolePicture] && !hasRole[roleKeyPicture] {
		for _, unit := range p.frame[len(p.prefix):] {
			if p.prefixBytes += len(unit); p.prefixBytes <= maxPrefixBytes && len(p.prefix) < maxUnitCount {
				p.prefix = append(p.prefix, bytes.Clone(unit))
			}
		}
		return nil
	}
	if p.prefix, p.prefixBytes = nil, 0; p.format == nil {
		if hasRole[roleKeyPicture] && p.hasSkippedKeyframe {
			return errors.New("video has two keyframes without parameter sets, expected an SPS and a PPS (GStreamer: h264parse config-interval=-1)")
		}
		p.hasSkippedKeyframe = p.hasSkippedKeyframe || hasRole[roleKeyPicture]
		return nil
	}
	isKeyframe := hasRole[roleKeyPicture] || hasRole[roleRecoveryPoint] || (payload.HasKeyframeFlag && (!p.IsAnnexB || hasRole[roleSPS]))
	if isKeyframe {
		p.frame = slices.Insert(p.frame, 0, slices.Concat(p.sets[:]...)...)
	}
	return sink.WriteFrame(Frame{Format: p.format, DTS: payload.DTS, PTS: payload.PTS, IsKeyframe: isKeyframe, Units: p.frame})
}

// splitUnits sets p.units, and reports whether data is well formed.
func (p *NALParser) splitUnits(data []byte) bool {
	lengthSize := 4
	if p.lengthSize != 0 {
		lengthSize = p.lengthSize
	}
	for p.units = p.units[:0]; len(data) > 0 && len(p.units) < maxUnitCount; {
		var unit []byte
		if p.IsAnnexB {
			unit, data, _ = bytes.Cut(data, []byte{0, 0, 1})
			unit = bytes.TrimRight(unit, "\x00")
		} else {
			var size int64
			for _, digit := range data[:min(lengthSize, len(data))] {
				size = size<<8 | int64(digit)
			}
			if size > int64(len(data)-lengthSize) {
				return false
			}
			unit, data = data[lengthSize:][:size], data[lengthSize:][size:]
		}
		p.units = appendUnit(p.units, unit)
	}
	return len(data) == 0
}

func appendUnit(units [][]byte, unit []byte) [][]byte {
	if len(unit) == 0 || len(units) == maxUnitCount {
		return units
	}
	return append(units, unit)
}

// storeParameterSets replaces the sets of each type that units has. Only a new VPS or SPS changes the format.
func (p *NALParser) storeParameterSets(units [][]byte) error {
	var received [setRoleCount][][]byte
	for _, unit := range units {
		if role := p.classifyUnit(unit); role < setRoleCount && !slices.ContainsFunc(received[role], func(set []byte) bool { return bytes.Equal(set, unit) }) {
			if len(unit) > maxSetBytes || len(received[role]) == maxSetCount {
				return fmt.Errorf("video has over %d parameter sets of one type, or one of over %d bytes", maxSetCount, maxSetBytes)
			}
			received[role] = append(received[role], bytes.Clone(unit))
		}
	}
	for role, sets := range received {
		if len(sets) == 0 {
			continue
		}
		if unitRole(role) != rolePPS && !slices.EqualFunc(sets, p.sets[role], bytes.Equal) {
			p.format = nil
		}
		p.sets[role] = sets
	}
	switch {
	case p.format != nil, p.sets[roleSPS] == nil, p.sets[rolePPS] == nil:
	case !p.IsHEVC:
		p.format = &Format{ClockRate: videoClockRate, Codec: &codecs.H264{SPS: p.sets[roleSPS][0], PPS: p.sets[rolePPS][0]}}
	case p.sets[roleVPS] != nil:
		p.format = &Format{ClockRate: videoClockRate, Codec: &codecs.H265{VPS: p.sets[roleVPS][0], SPS: p.sets[roleSPS][0], PPS: p.sets[rolePPS][0]}}
	}
	return nil
}

func (p *NALParser) classifyUnit(unit []byte) unitRole {
	if p.IsHEVC {
		switch unitType := h265.NALUType(unit[0] >> 1 & 0x3F); {
		case unitType < h265.NALUType_BLA_W_LP:
			return rolePicture
		case unitType <= h265.NALUType_CRA_NUT:
			return roleKeyPicture
		case unitType >= h265.NALUType_VPS_NUT && unitType <= h265.NALUType_AUD_NUT:
			return roleVPS + unitRole(unitType-h265.NALUType_VPS_NUT)
		}
		return roleOther
	}
	const recoveryPointPayloadType = 6
	switch unitType := h264.NALUType(unit[0] & 0x1F); {
	case unitType == h264.NALUTypeIDR:
		return roleKeyPicture
	case unitType >= h264.NALUTypeNonIDR && unitType < h264.NALUTypeIDR:
		return rolePicture
	case unitType >= h264.NALUTypeSPS && unitType <= h264.NALUTypeAccessUnitDelimiter:
		return roleSPS + unitRole(unitType-h264.NALUTypeSPS)
	case unitType == h264.NALUTypeSEI && len(unit) > 1 && unit[1] == recoveryPointPayloadType:
		return roleRecoveryPoint
	}
	return roleOther
}
