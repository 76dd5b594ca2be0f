package elementary

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"golang.org/x/crypto/cryptobyte"
)

const (
	// maxUnitCount allows a slice for each macroblock of a picture of 1920x1080.
	maxUnitCount = 16384
	// maxPrefixBytes and maxPrefixCount bound the units that wait for their picture.
	maxPrefixBytes = 256 << 10
	maxPrefixCount = 1024
)

// NALParser is the Parser of H.264 and HEVC in payloads of whole NAL units. It keeps all units in their order, except for the
// delimiter of each frame, and adds to a keyframe the parameter sets that it lacks.
type NALParser struct {
	ParameterSets

	lengthSize int // 0 selects 4.
	// usesLengths and usesStartCodes describe the latest payload. Some encoders send start codes against the FLV specification.
	usesLengths, usesStartCodes bool
	format                      *Format
	// sequenceUnit is the SPS of the latest keyframe, and sequence its description.
	sequenceUnit                      []byte
	sequence                          string
	hasSkippedKeyframe, hasKeyPicture bool
	// prefix has the units of payloads without a picture, such as SEI. They belong to the next picture.
	prefix       [][]byte
	prefixBytes  int
	units, frame [][]byte // Reused between calls.
}

// NewNALParser returns a NALParser of HEVC or H.264.
func NewNALParser(isHEVC bool) *NALParser {
	return &NALParser{ParameterSets: ParameterSets{IsHEVC: isHEVC}}
}

// SetConfiguration takes an AVCDecoderConfigurationRecord or HEVCDecoderConfigurationRecord (ISO/IEC 14496-15), or units with start codes.
func (p *NALParser) SetConfiguration(record []byte) error {
	if len(record) == 0 || HasStartCode(record) {
		return p.addConfiguration(appendByteStream(nil, record))
	}
	input := cryptobyte.String(record)
	var units [][]byte
	readUnits := func(count int) bool {
		for unit := (cryptobyte.String{}); count > 0 && len(units) < maxUnitCount && input.ReadUint16LengthPrefixed(&unit); count-- {
			units = appendByteStream(units, unit)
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
	return p.addConfiguration(units)
}

// addConfiguration also passes the units on in band, because a PPS can change before any picture.
func (p *NALParser) addConfiguration(units [][]byte) error {
	if err := p.storeUnits(units); err != nil {
		return err
	}
	if p.format == nil { // The first keyframe gets the sets that it needs.
		units = slices.DeleteFunc(units, func(unit []byte) bool { return classifyUnit(unit, p.IsHEVC) != roleSEI })
	}
	p.addPrefix(units) // Beyond its bound, the next keyframe has the sets.
	return nil
}

func (p *NALParser) storeUnits(units [][]byte) error {
	for _, unit := range units {
		if err := p.StoreUnit(unit); err != nil {
			return err
		}
	}
	return nil
}

// addPrefix reports whether the bounds allow all units.
func (p *NALParser) addPrefix(units [][]byte) bool {
	for _, unit := range units {
		if role := classifyUnit(unit, p.IsHEVC); role == roleDelimiter || role.isSlice() {
			continue
		}
		if p.prefixBytes+len(unit) > maxPrefixBytes || len(p.prefix) == maxPrefixCount {
			return false
		}
		p.prefix, p.prefixBytes = append(p.prefix, bytes.Clone(unit)), p.prefixBytes+len(unit)
	}
	return true
}

// ParsePayload takes an access unit, some of its slices, or units that precede one.
func (p *NALParser) ParsePayload(payload Payload, sink Sink) error {
	if !p.splitUnits(payload.Data) {
		return sink.MarkLoss(Track{IsVideo: true}, "a video message is not a sequence of NAL units")
	}
	return p.parseUnits(p.units, payload, sink)
}

// parseUnits ignores payload.Data. With payload.IsUntimed, a picture other than a keyframe continues the previous frame.
func (p *NALParser) parseUnits(units [][]byte, payload Payload, sink Sink) error {
	sliceIndex := slices.IndexFunc(units, func(unit []byte) bool { return classifyUnit(unit, p.IsHEVC).isSlice() })
	if sliceIndex < 0 {
		if err := p.storeUnits(units); err != nil || p.addPrefix(units) {
			return err
		}
		return sink.MarkLoss(Track{IsVideo: true}, "video has too many NAL units between two pictures")
	}
	if err := p.storeUnits(units[:sliceIndex]); err != nil {
		return err
	}
	slice := units[sliceIndex]
	isDelimiter := func(unit []byte) bool { return classifyUnit(unit, p.IsHEVC) == roleDelimiter }
	frame := Frame{DTS: payload.DTS, PTS: payload.PTS, IsContinuation: !isFirstSlice(slice, p.IsHEVC) && !slices.ContainsFunc(units[:sliceIndex], isDelimiter)}
	p.frame, p.prefix, p.prefixBytes = append(append(p.frame[:0], p.prefix...), units[:sliceIndex]...), nil, 0
	frame.IsKeyframe = !frame.IsContinuation && p.isKeyframe(p.frame, slice, payload.HasKeyframeFlag)
	if frame.IsContinuation = frame.IsContinuation || (payload.IsUntimed && !frame.IsKeyframe); !frame.IsContinuation {
		p.frame = slices.DeleteFunc(p.frame, isDelimiter)
	}
	if frame.IsKeyframe {
		if err := p.updateFormat(slice); err != nil {
			return err
		}
		p.frame = slices.Insert(p.frame, 0, p.ListMissingSets(p.frame, slice)...)
	}
	if err := p.storeUnits(units[sliceIndex:]); err != nil {
		return err
	}
	if p.format == nil {
		return sink.MarkLoss(Track{IsVideo: true}, "pictures precede the first keyframe with parameter sets, and are dropped")
	}
	p.frame = append(p.frame, units[sliceIndex:]...)
	frame.Format, frame.Units = p.format, p.frame
	return sink.WriteFrame(frame)
}

// isKeyframe takes the first slice of a picture and the units before it. In a track without IDR pictures and recovery
// points, an intra picture that repeats the SPS is a keyframe.
func (p *NALParser) isKeyframe(precedingUnits [][]byte, slice []byte, hasKeyframeFlag bool) bool {
	hasSPS, isMarked := false, classifyUnit(slice, p.IsHEVC) == roleKeyPicture
	for _, unit := range precedingUnits {
		role := classifyUnit(unit, p.IsHEVC)
		hasSPS, isMarked = hasSPS || role == roleSPS, isMarked || (role == roleSEI && !p.IsHEVC && hasRecoveryPoint(unit))
	}
	if p.hasKeyPicture = p.hasKeyPicture || isMarked; isMarked || (hasKeyframeFlag && (hasSPS || p.usesLengths)) {
		return true
	} else if !hasSPS || p.hasKeyPicture {
		return false
	}
	_, isIntra := readSliceHeader(slice, p.IsHEVC)
	return isIntra
}

// updateFormat takes the first slice of a keyframe. Only an SPS with other content changes the format.
func (p *NALParser) updateFormat(slice []byte) error {
	active := p.findActiveSets(slice)
	video, sequence, picture := active[roleVPS].unit, active[roleSPS].unit, active[rolePPS].unit
	if sequence == nil || picture == nil || (p.IsHEVC && video == nil) {
		if p.hasSkippedKeyframe {
			return errors.New("video has two keyframes without parameter sets, expected an SPS and a PPS (GStreamer: h264parse config-interval=-1)")
		}
		p.hasSkippedKeyframe = true
		return nil
	}
	if bytes.Equal(sequence, p.sequenceUnit) {
		return nil
	}
	if description := p.describeSequence(sequence); p.format == nil || description != p.sequence {
		if p.sequence, p.format = description, (&Format{ClockRate: videoClockRate, Codec: &codecs.H264{SPS: sequence, PPS: picture}}); p.IsHEVC {
			p.format.Codec = &codecs.H265{VPS: video, SPS: sequence, PPS: picture}
		}
	}
	p.sequenceUnit = sequence
	return nil
}

// HasStartCode reports whether data begins with a start code of three or four bytes.
func HasStartCode(data []byte) bool {
	return bytes.HasPrefix(bytes.TrimPrefix(data, []byte{0}), []byte(startCode)) || bytes.HasPrefix(data, []byte(startCode))
}

// splitUnits sets p.units, and reports whether data is well formed. A start code of three bytes can also begin a
// length, so the previous payload decides in that case.
func (p *NALParser) splitUnits(data []byte) bool {
	canHaveStartCodes := HasStartCode(data) && (!p.usesLengths || data[2] == 0)
	if (!canHaveStartCodes || !p.usesStartCodes) && p.splitByLengths(data) {
		p.usesLengths, p.usesStartCodes = true, false
	} else if canHaveStartCodes {
		p.usesLengths, p.usesStartCodes, p.units = false, true, appendByteStream(p.units[:0], data)
	} else {
		return false
	}
	return len(p.units) <= maxUnitCount
}

func (p *NALParser) splitByLengths(data []byte) bool {
	lengthSize := 4
	if p.lengthSize != 0 {
		lengthSize = p.lengthSize
	}
	for p.units = p.units[:0]; len(data) > 0 && len(p.units) <= maxUnitCount; {
		var size int64
		for _, digit := range data[:min(lengthSize, len(data))] {
			size = size<<8 | int64(digit)
		}
		if size > int64(len(data)-lengthSize) {
			return size == 0 // Some encoders pad the message.
		}
		unit := data[lengthSize:][:size]
		// Some encoders put one length before all units of a picture, with start codes between them.
		if data = data[lengthSize:][size:]; size > 0 && (HasStartCode(unit) || classifyUnit(unit, p.IsHEVC) <= roleDelimiter) {
			p.units = appendByteStream(p.units, unit)
		} else {
			p.units = appendUnit(p.units, unit)
		}
	}
	return true
}
