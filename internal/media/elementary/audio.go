package elementary

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

const (
	opusClockRate       = 48000
	shortAACSampleCount = 960
	// maxUnconfiguredCount is about 5 s of AAC.
	maxUnconfiguredCount = 256
)

// audioTrack is the state that all audio parsers have.
type audioTrack struct {
	format *Format
	units  [2][]byte
}

func (t *audioTrack) setCodec(codec codecs.Codec, sampleRate int) {
	if t.format == nil || !reflect.DeepEqual(t.format.Codec, codec) {
		t.format = &Format{Codec: codec, ClockRate: int64(sampleRate)}
	}
}

// writePacket requires a format. header is empty except in ADTS.
func (t *audioTrack) writePacket(header []byte, packet Payload, sampleCount int64, sink Sink) error {
	if len(packet.Data) == 0 {
		return nil
	}
	if codec, isAAC := t.format.Codec.(*codecs.MPEG4Audio); isAAC && codec.Config.ChannelConfig == 0 {
		return errors.New("AAC has a custom channel layout, expected a standard one such as stereo (ffmpeg: -ac 2)")
	}
	return sink.WriteFrame(Frame{Format: t.format, DTS: packet.PTS, PTS: packet.PTS, IsKeyframe: true, SampleCount: sampleCount, Units: append(appendUnit(t.units[:0], header), packet.Data)})
}

// AACParser is the Parser of raw AAC access units. It also accepts ADTS, which some encoders send against the FLV specification.
type AACParser struct {
	audioTrack
	sampleCount       int64
	framed            *FramedAudioParser
	unconfiguredCount int
}

// SetConfiguration takes an AudioSpecificConfig.
func (p *AACParser) SetConfiguration(record []byte) error {
	if len(record) == 0 || hasADTSSyncWord(record) {
		return nil
	}
	var codec codecs.MPEG4Audio
	if err := parseAACConfiguration(record, &codec.Config); err != nil {
		return fmt.Errorf("AAC configuration %.16x: %w", record, err)
	}
	if p.sampleCount = mpeg4audio.SamplesPerAccessUnit; codec.Config.FrameLengthFlag {
		p.sampleCount = shortAACSampleCount
	}
	p.setCodec(&codec, codec.Config.SampleRate)
	return nil
}

// parseAACConfiguration also accepts the object types Main, SSR and LTP. The library rejects them, although they have the fields of LC.
func parseAACConfiguration(record []byte, config *mpeg4audio.AudioSpecificConfig) error {
	const objectTypeMain, objectTypeLTP = 1, 4
	objectType := mpeg4audio.ObjectType(record[0] >> 3)
	if objectType < objectTypeMain || objectType > objectTypeLTP {
		return config.Unmarshal(record)
	}
	err := config.Unmarshal(append([]byte{byte(mpeg4audio.ObjectTypeAACLC)<<3 | record[0]&7}, record[1:]...))
	config.Type = objectType
	return err
}

// ParsePayload takes one access unit. No raw one starts with the sync word of ADTS, which would be its END element.
func (p *AACParser) ParsePayload(payload Payload, sink Sink) error {
	if hasADTSSyncWord(payload.Data) {
		if p.framed == nil {
			p.framed = NewADTSParser()
		}
		return p.framed.ParsePayload(payload, sink)
	}
	if p.format == nil && len(payload.Data) > 0 {
		if p.unconfiguredCount++; p.unconfiguredCount > maxUnconfiguredCount {
			return fmt.Errorf("AAC has %d frames without a sequence header, expected one before the first", p.unconfiguredCount)
		}
		return sink.MarkLoss(Track{}, "AAC frames precede their sequence header, and are dropped")
	}
	return p.writePacket(nil, payload, p.sampleCount, sink)
}

// OpusParser is the Parser of mono and stereo Opus packets. A stereo decoder accepts both.
type OpusParser struct{ audioTrack }

// SetConfiguration takes an identification header (RFC 7845, 5.1), which is optional.
func (p *OpusParser) SetConfiguration(record []byte) error {
	var header opus.IDHeader
	if header.Unmarshal(record) == nil && header.ChannelCount > 2 {
		return fmt.Errorf("audio is Opus with %d channels, expected 1 or 2", header.ChannelCount)
	}
	return nil
}

// ParsePayload takes one packet.
func (p *OpusParser) ParsePayload(payload Payload, sink Sink) error {
	if p.format == nil {
		p.setCodec(&codecs.Opus{ChannelCount: 2}, opusClockRate)
	}
	return p.writePacket(nil, payload, opus.PacketDuration2(payload.Data), sink)
}
