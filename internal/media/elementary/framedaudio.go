package elementary

import (
	"cmp"
	"fmt"
	"reflect"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/ac3"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg1audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

const (
	// minHeaderBytes is the size of the input that each header parser needs.
	minHeaderBytes = 8
	// maxUnrecognizedBytes ends the search for the first frame of a track. It is about 4 s of 128 kbit/s.
	maxUnrecognizedBytes = 64 << 10
)

// frameHeader describes one frame of a self-delimiting audio stream. It is zero for invalid input.
type frameHeader struct {
	codec      codecs.Codec
	sampleRate int
	// The packet for the decoder is frame[packetOffset:size].
	packetOffset, size int
	sampleCount        int64
}

// FramedAudioParser is the Parser and the StreamParser of audio whose frames have headers. It skips the bytes between frames.
type FramedAudioParser struct {
	audioTrack
	name        string
	parseHeader func(data []byte) frameHeader
	remainder   []byte // The start of a frame.
	timestamps  timestampQueue
	// nextPTS is the end of the previous frame, or nil after a gap.
	nextPTS           *time.Duration
	unrecognizedBytes int
}

// NewADTSParser returns the parser of AAC with ADTS headers.
func NewADTSParser() *FramedAudioParser {
	return &FramedAudioParser{name: "AAC with ADTS headers", parseHeader: parseADTSHeader}
}

// NewMPEGAudioParser returns the parser of MPEG audio, layers 1 to 3.
func NewMPEGAudioParser() *FramedAudioParser {
	return &FramedAudioParser{name: "MPEG audio with a standard bitrate", parseHeader: parseMPEGAudioHeader}
}

// NewAC3Parser returns the parser of AC-3.
func NewAC3Parser() *FramedAudioParser {
	return &FramedAudioParser{name: "AC-3", parseHeader: parseAC3Header}
}

// NewTransportOpusParser returns the parser of mono and stereo Opus with the control headers of MPEG-TS.
func NewTransportOpusParser() *FramedAudioParser {
	return &FramedAudioParser{name: "Opus", parseHeader: parseOpusControlHeader}
}

// SetConfiguration ignores record, because each header has the configuration.
func (p *FramedAudioParser) SetConfiguration([]byte) error { return nil }

// EndInput discards the start of a frame.
func (p *FramedAudioParser) EndInput(bool, Sink) error {
	p.remainder, p.timestamps, p.nextPTS = p.remainder[:0], nil, nil
	return nil
}

// ParsePayload applies payload.PTS to the first frame that starts in payload.
func (p *FramedAudioParser) ParsePayload(payload Payload, sink Sink) (err error) {
	offset, hasSkipped := 0, false
	p.timestamps.addTimestamp(len(p.remainder), payload)
	p.remainder = append(p.remainder, payload.Data...)
	for err == nil && len(p.remainder)-offset >= minHeaderBytes {
		data := p.remainder[offset:]
		header, isKnown := p.findFrame(data, p.timestamps.hasTimestampAt(offset))
		if !isKnown {
			break
		} else if header.size == 0 {
			hasSkipped = hasSkipped || (data[0] != 0 && data[0] != 0xFF) // Those bytes are padding.
			offset, p.unrecognizedBytes = offset+1, p.unrecognizedBytes+1
			continue
		}
		if hasSkipped {
			hasSkipped, err = false, p.reportSkip(sink)
		}
		offset, err = offset+header.size, cmp.Or(err, p.writeFrame(header, offset, sink))
	}
	if offset > 0 {
		p.remainder = p.remainder[:copy(p.remainder, p.remainder[offset:])]
		p.timestamps.shiftOffsets(offset)
	}
	if err == nil && p.format == nil && p.unrecognizedBytes > maxUnrecognizedBytes {
		return fmt.Errorf("audio has no frame of %s in its first %d bytes: %w", p.name, maxUnrecognizedBytes, ErrUnsupportedCodec)
	} else if err == nil && hasSkipped {
		return p.reportSkip(sink)
	}
	return err
}

func (p *FramedAudioParser) reportSkip(sink Sink) error {
	return sink.MarkLoss(Track{}, "audio has bytes that are no whole frame of "+p.name+", which are dropped")
}

// findFrame returns the header at the start of data, or the zero value. isKnown is false if that needs more input. Coded
// data can resemble a header, so one with a new format counts only if the next header or the bounds of the payload confirm it.
func (p *FramedAudioParser) findFrame(data []byte, startsPayload bool) (_ frameHeader, isKnown bool) {
	header := p.parseHeader(data)
	switch {
	case header.size <= header.packetOffset:
		return frameHeader{}, true
	case header.size > len(data):
		return header, false
	case p.format == nil && startsPayload, header.size == len(data), p.format != nil && reflect.DeepEqual(p.format.Codec, header.codec):
		return header, true
	case len(data) < header.size+minHeaderBytes:
		return header, false
	case p.parseHeader(data[header.size:]).sampleRate > 0:
		return header, true
	}
	return frameHeader{}, true
}

func (p *FramedAudioParser) writeFrame(header frameHeader, offset int, sink Sink) error {
	p.setCodec(header.codec, header.sampleRate)
	packet := p.timestamps.takeTimestamp(offset)
	if packet.IsUntimed {
		if p.nextPTS == nil {
			return sink.MarkLoss(Track{}, "audio frames precede the first timestamp, and are dropped")
		}
		packet.PTS = *p.nextPTS
	}
	p.nextPTS = new(packet.PTS + ConvertToDuration(header.sampleCount, p.format.ClockRate))
	frame, keptBytes := p.remainder[offset:][:header.size], 0
	if _, isADTS := header.codec.(*codecs.MPEG4Audio); isADTS {
		keptBytes = header.packetOffset
	}
	packet.Data = frame[header.packetOffset:]
	return p.writePacket(frame[:keptBytes], packet, header.sampleCount, sink)
}

func hasADTSSyncWord(data []byte) bool {
	return len(data) >= 2 && data[0] == 0xFF && data[1]&0xF6 == 0xF0
}

// parseADTSHeader follows ISO/IEC 14496-3, 1.A.2.2.
func parseADTSHeader(data []byte) frameHeader {
	if !hasADTSSyncWord(data) {
		return frameHeader{}
	}
	objectType, rateIndex, channels, blockCount := data[2]>>6+1, data[2]>>2&0x0F, data[2]&1<<2|data[3]>>6, int64(data[6]&3+1)
	var codec codecs.MPEG4Audio
	if parseAACConfiguration([]byte{objectType<<3 | rateIndex>>1, rateIndex<<7 | channels<<3}, &codec.Config) != nil {
		return frameHeader{}
	}
	return frameHeader{
		codec: &codec, sampleRate: codec.Config.SampleRate, sampleCount: blockCount * mpeg4audio.SamplesPerAccessUnit,
		packetOffset: 9 - 2*int(data[1]&1), size: int(data[3]&3)<<11 | int(data[4])<<3 | int(data[5]>>5),
	}
}

// parseMPEGAudioHeader follows ISO/IEC 11172-3 and 13818-3. The library lacks layer 1, and MPEG 2.5, which halves the
// sample rates of MPEG-2. It gets such a header as one of layer 2 or MPEG-2.
func parseMPEGAudioHeader(data []byte) frameHeader {
	const versionMask, version25, versionReserved, layerMask, layer1Bit = 0x18, 0x00, 0x08, 0x06, 0x02
	if data[0] != 0xFF || data[1]&0xE0 != 0xE0 || data[1]&versionMask == versionReserved {
		return frameHeader{}
	}
	isLayer1, known := data[1]&layerMask == layerMask, [...]byte{data[0], data[1] | 0x10, data[2], data[3], data[4]}
	if isLayer1 {
		known[1] &^= layer1Bit
	}
	var header mpeg1audio.FrameHeader
	if header.Unmarshal(known[:]) != nil {
		return frameHeader{}
	}
	if data[1]&versionMask == version25 {
		header.SampleRate /= 2
	}
	sampleCount, slotSize := header.SampleCount(), 1
	if index := int(data[2] >> 4); isLayer1 {
		if sampleCount, slotSize, header.Bitrate = 384, 4, 32000*index; header.MPEG2 {
			header.Bitrate = 1000 * [...]int{0, 32, 48, 56, 64, 80, 96, 112, 128, 144, 160, 176, 192, 224, 256}[index]
		}
	}
	codec := &codecs.MPEG1Audio{SampleRate: header.SampleRate, ChannelCount: 2}
	if header.ChannelMode == mpeg1audio.ChannelModeMono {
		codec.ChannelCount = 1
	}
	slotCount := sampleCount / 8 / slotSize * header.Bitrate / header.SampleRate
	if header.Padding {
		slotCount++
	}
	return frameHeader{codec: codec, sampleRate: header.SampleRate, size: slotCount * slotSize, sampleCount: int64(sampleCount)}
}

func parseAC3Header(data []byte) frameHeader {
	const syncInfoSize = 5
	var info ac3.SyncInfo
	var stream ac3.BSI
	if data[0] != 0x0B || info.Unmarshal(data) != nil || stream.Unmarshal(data[syncInfoSize:]) != nil {
		return frameHeader{}
	}
	return frameHeader{sampleRate: info.SampleRate(), size: info.FrameSize(), sampleCount: ac3.SamplesPerFrame, codec: &codecs.AC3{
		SampleRate: info.SampleRate(), ChannelCount: stream.ChannelCount(),
		Bsid: stream.Bsid, Bsmod: stream.Bsmod, Acmod: stream.Acmod, LfeOn: stream.LfeOn, BitRateCode: info.Frmsizecod >> 1,
	}}
}

// parseOpusControlHeader follows ETSI TS "Opus in MPEG-2 TS", 6.2.
func parseOpusControlHeader(data []byte) frameHeader {
	const hasStartTrim, hasEndTrim, hasExtension = 0x10, 0x08, 0x04
	const maxSizeFieldEnd = 256
	if data[0] != 0x7F || data[1]&(0xE0|hasExtension) != 0xE0 {
		return frameHeader{}
	}
	offset, packetSize := 3, int(data[2])
	for ; data[offset-1] == 0xFF && offset < min(len(data), maxSizeFieldEnd); offset++ {
		packetSize += int(data[offset])
	}
	offset += 2 * int(data[1]&hasStartTrim/hasStartTrim+data[1]&hasEndTrim/hasEndTrim)
	return frameHeader{
		codec: &codecs.Opus{ChannelCount: 2}, sampleRate: opusClockRate, packetOffset: offset, size: offset + packetSize,
		sampleCount: opus.PacketDuration2(data[min(offset, len(data)):]),
	}
}
