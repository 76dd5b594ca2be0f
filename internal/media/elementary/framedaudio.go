package elementary

import (
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/ac3"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg1audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// minHeaderBytes is the size of the input that each header parser needs.
const minHeaderBytes = 8

// frameHeader describes one frame of a self-delimiting audio stream. It is zero for invalid input.
type frameHeader struct {
	codec      codecs.Codec
	sampleRate int
	// The packet for the decoder is frame[packetOffset:size].
	packetOffset, size int
	sampleCount        int64
}

// framedAudioParser is the Parser of audio whose frames have headers. A frame may span two payloads.
type framedAudioParser struct {
	audioTrack
	parseHeader  func(data []byte) frameHeader
	remainder    []byte // The start of a frame.
	remainderPTS time.Duration
}

// NewADTSParser returns the Parser of AAC with ADTS headers.
func NewADTSParser() Parser { return &framedAudioParser{parseHeader: parseADTSHeader} }

// NewMPEGAudioParser returns the Parser of MP2 and MP3.
func NewMPEGAudioParser() Parser { return &framedAudioParser{parseHeader: parseMPEGAudioHeader} }

// NewAC3Parser returns the Parser of AC-3.
func NewAC3Parser() Parser { return &framedAudioParser{parseHeader: parseAC3Header} }

// NewTransportOpusParser returns the Parser of mono and stereo Opus with the control headers of MPEG-TS.
func NewTransportOpusParser() Parser { return &framedAudioParser{parseHeader: parseOpusControlHeader} }

func (p *framedAudioParser) SetConfiguration([]byte) error { return nil }

// ParsePayload applies payload.PTS to the first frame that starts in payload.
func (p *framedAudioParser) ParsePayload(payload Payload, sink Sink) error {
	earlierBytes, pts := len(p.remainder), p.remainderPTS
	p.remainder = append(p.remainder, payload.Data...)
	for data, isTimed := p.remainder, false; ; {
		if earlierBytes <= 0 && !isTimed {
			pts, isTimed = payload.PTS, true
		}
		header := frameHeader{size: minHeaderBytes}
		if len(data) >= minHeaderBytes {
			header = p.parseHeader(data)
		}
		if header.size <= header.packetOffset {
			p.remainder = nil
			return sink.MarkLoss()
		} else if header.size > len(data) {
			p.remainder, p.remainderPTS = append(p.remainder[:0], data...), pts
			return nil
		}
		p.setCodec(header.codec, header.sampleRate)
		if err := p.writePacket(Payload{Data: data[header.packetOffset:header.size], PTS: pts}, header.sampleCount, sink); err != nil {
			return err
		}
		data, earlierBytes, pts = data[header.size:], earlierBytes-header.size, pts+ConvertToDuration(header.sampleCount, p.format.ClockRate)
	}
}

// parseADTSHeader follows ISO/IEC 14496-3, 1.A.2.2.
func parseADTSHeader(data []byte) frameHeader {
	objectType, rateIndex, channels := data[2]>>6+1, data[2]>>2&0x0F, data[2]&1<<2|data[3]>>6
	var codec codecs.MPEG4Audio
	if data[0] != 0xFF || data[1]&0xF6 != 0xF0 || codec.Config.Unmarshal([]byte{objectType<<3 | rateIndex>>1, rateIndex<<7 | channels<<3}) != nil {
		return frameHeader{}
	}
	return frameHeader{
		codec: &codec, sampleRate: codec.Config.SampleRate, sampleCount: mpeg4audio.SamplesPerAccessUnit,
		packetOffset: 9 - 2*int(data[1]&1), size: int(data[3]&3)<<11 | int(data[4])<<3 | int(data[5]>>5),
	}
}

func parseMPEGAudioHeader(data []byte) frameHeader {
	var header mpeg1audio.FrameHeader
	if header.Unmarshal(data) != nil {
		return frameHeader{}
	}
	codec := &codecs.MPEG1Audio{SampleRate: header.SampleRate, ChannelCount: 2}
	if header.ChannelMode == mpeg1audio.ChannelModeMono {
		codec.ChannelCount = 1
	}
	size := header.SampleCount() / 8 * header.Bitrate / header.SampleRate
	if header.Padding {
		size++
	}
	return frameHeader{codec: codec, sampleRate: header.SampleRate, size: size, sampleCount: int64(header.SampleCount())}
}

func parseAC3Header(data []byte) frameHeader {
	const syncInfoSize = 5
	var info ac3.SyncInfo
	var stream ac3.BSI
	if info.Unmarshal(data) != nil || stream.Unmarshal(data[syncInfoSize:]) != nil {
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
