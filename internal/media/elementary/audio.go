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
)

// audioTrack is the state that all audio parsers have.
type audioTrack struct {
	format *Format
	units  [1][]byte
}

func (t *audioTrack) setCodec(codec codecs.Codec, sampleRate int) {
	if t.format == nil || !reflect.DeepEqual(t.format.Codec, codec) {
		t.format = &Format{Codec: codec, ClockRate: int64(sampleRate)}
	}
}

func (t *audioTrack) writePacket(packet Payload, sampleCount int64, sink Sink) error {
	if t.units[0] = packet.Data; t.format == nil || len(packet.Data) == 0 {
		return nil
	}
	if codec, isAAC := t.format.Codec.(*codecs.MPEG4Audio); isAAC && codec.Config.ChannelConfig == 0 {
		return errors.New("AAC has a custom channel layout, expected a standard one such as stereo (ffmpeg: -ac 2)")
	}
	return sink.WriteFrame(Frame{Format: t.format, DTS: packet.PTS, PTS: packet.PTS, IsKeyframe: true, SampleCount: sampleCount, Units: t.units[:]})
}

// AACParser is the Parser of raw AAC access units.
type AACParser struct {
	audioTrack
	sampleCount int64
}

// SetConfiguration takes an AudioSpecificConfig.
func (p *AACParser) SetConfiguration(record []byte) error {
	if len(record) == 0 {
		return nil
	}
	var codec codecs.MPEG4Audio
	if err := codec.Config.Unmarshal(record); err != nil {
		return fmt.Errorf("AAC configuration %.16x: %w", record, err)
	}
	if p.sampleCount = mpeg4audio.SamplesPerAccessUnit; codec.Config.FrameLengthFlag {
		p.sampleCount = shortAACSampleCount
	}
	p.setCodec(&codec, codec.Config.SampleRate)
	return nil
}

// ParsePayload takes one access unit.
func (p *AACParser) ParsePayload(payload Payload, sink Sink) error {
	return p.writePacket(payload, p.sampleCount, sink)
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
	return p.writePacket(payload, opus.PacketDuration2(payload.Data), sink)
}
