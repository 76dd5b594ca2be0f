package elementary

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/av1"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// Open bitstream units (OBU; AV1 specification, 5.3).
const (
	obuHasExtension = 0x04
	obuHasSize      = 0x02
	// av1RecordHeaderSize is the part of an AV1CodecConfigurationRecord before its OBUs.
	av1RecordHeaderSize = 4
	temporalDelimiter   = "\x12\x00"
)

// AV1Parser is the Parser of AV1 temporal units in the low overhead bitstream format.
type AV1Parser struct {
	sequenceHeader []byte // Without its size field.
	format         *Format
}

// SetConfiguration takes an AV1CodecConfigurationRecord, which need not contain the sequence header.
func (p *AV1Parser) SetConfiguration(record []byte) error {
	if !p.storeSequenceHeader(record[min(av1RecordHeaderSize, len(record)):]) {
		return fmt.Errorf("AV1 configuration record of %d bytes is malformed", len(record))
	}
	return nil
}

// ParsePayload takes one temporal unit.
func (p *AV1Parser) ParsePayload(payload Payload, sink Sink) error {
	data := bytes.TrimPrefix(payload.Data, []byte(temporalDelimiter)) // An MP4 sample has none.
	if !p.storeSequenceHeader(data) {
		return sink.MarkLoss(Track{IsVideo: true}, "a video message is not a sequence of AV1 OBUs")
	}
	if len(data) == 0 {
		return nil
	} else if p.format == nil {
		return sink.MarkLoss(Track{IsVideo: true}, "pictures precede the AV1 sequence header, and are dropped")
	}
	return sink.WriteFrame(Frame{Format: p.format, DTS: payload.DTS, PTS: payload.DTS, IsKeyframe: payload.HasKeyframeFlag, Units: [][]byte{data}})
}

// storeSequenceHeader applies the sequence header in data, if there is one, and reports whether data is well formed.
func (p *AV1Parser) storeSequenceHeader(data []byte) bool {
	for len(data) > 0 {
		header := data[0]
		if data = data[1:]; header&obuHasExtension != 0 {
			data = data[min(1, len(data)):]
		}
		size := uint64(len(data))
		if header&obuHasSize != 0 {
			var fieldSize int
			if size, fieldSize = binary.Uvarint(data); fieldSize <= 0 || size > uint64(len(data)-fieldSize) {
				return false
			}
			data = data[fieldSize:]
		}
		if av1.OBUType(header>>3&0x0F) == av1.OBUTypeSequenceHeader {
			if size > maxSetBytes {
				return false
			}
			if unit := slices.Concat([]byte{header &^ (obuHasExtension | obuHasSize)}, data[:size]); !bytes.Equal(unit, p.sequenceHeader) {
				p.sequenceHeader, p.format = unit, &Format{ClockRate: videoClockRate, Codec: &codecs.AV1{SequenceHeader: unit}}
			}
		}
		data = data[size:]
	}
	return true
}
