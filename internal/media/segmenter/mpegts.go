package segmenter

import (
	"bytes"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	tscodecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/elementary"
)

const (
	firstTrackPID                                 = 0x100
	streamIDVideo, streamIDAudio, streamIDPrivate = 0xE0, 0xC0, 0xBD
	startCode                                     = "\x00\x00\x00\x01"
	// MPEG-TS requires an access unit delimiter before each picture.
	h264Delimiter = startCode + "\x09\xF0"
	hevcDelimiter = startCode + "\x46\x01\x50"
)

// transportContainer writes MPEG-TS. Each part starts with the program tables.
type transportContainer struct {
	// writer writes only the tables. Its frame methods cost nine times as much as packetizer (journal/ingress-cost.md).
	writer      mpegts.Writer
	packetizers [kindCount]packetizer
	payload     []byte // Reused for each PES packet.
	output      bytes.Buffer
}

// convertCodec returns nil for a codec that players do not accept in MPEG-TS.
func convertCodec(codec codecs.Codec) tscodecs.Codec {
	switch codec := codec.(type) {
	case *codecs.H264:
		return &tscodecs.H264{}
	case *codecs.H265:
		return &tscodecs.H265{}
	case *codecs.MPEG4Audio:
		return &tscodecs.MPEG4Audio{Config: codec.Config}
	case *codecs.MPEG1Audio:
		return &tscodecs.MPEG1Audio{}
	case *codecs.AC3:
		return &tscodecs.AC3{SampleRate: codec.SampleRate, ChannelCount: codec.ChannelCount}
	}
	return nil
}

func newTransportContainer(formats [kindCount]*elementary.Format) (container, error) {
	c := &transportContainer{}
	c.writer.W = &c.output
	for kind, format := range formats {
		if format != nil {
			c.packetizers[kind] = packetizer{pid: firstTrackPID + uint16(kind), carriesClock: len(c.writer.Tracks) == 0}
			c.writer.Tracks = append(c.writer.Tracks, &mpegts.Track{PID: c.packetizers[kind].pid, Codec: convertCodec(format.Codec)})
		}
	}
	return c, c.writer.Initialize()
}

func (c *transportContainer) getContentType() string { return media.ContentTypeMPEGTS }

func (c *transportContainer) writeFrame(frame elementary.Frame) error {
	if c.output.Len() == 0 {
		if _, err := c.writer.WriteTables(); err != nil {
			return err
		}
	}
	payload, separator := c.payload[:0], ""
	switch codec := frame.Format.Codec.(type) {
	case *codecs.H264:
		payload, separator = append(appendPESHeader(payload, streamIDVideo, frame), h264Delimiter...), startCode
	case *codecs.H265:
		payload, separator = append(appendPESHeader(payload, streamIDVideo, frame), hevcDelimiter...), startCode
	case *codecs.MPEG4Audio:
		framed, err := mpeg4audio.ADTSPackets{{Type: codec.Config.Type, SampleRate: codec.Config.SampleRate, ChannelConfig: codec.Config.ChannelConfig, AU: frame.Units[0]}}.Marshal()
		if err != nil {
			return err
		}
		payload, frame.Units = appendPESHeader(payload, streamIDAudio, frame), [][]byte{framed}
	case *codecs.AC3:
		payload = appendPESHeader(payload, streamIDPrivate, frame)
	default:
		payload = appendPESHeader(payload, streamIDAudio, frame)
	}
	for _, unit := range frame.Units {
		payload = append(append(payload, separator...), unit...)
	}
	c.payload = payload
	c.packetizers[getKind(frame)].writePackets(&c.output, payload, frame)
	return nil
}

func (c *transportContainer) takePart(time.Duration, bool) ([]byte, error) {
	defer c.output.Reset()
	return c.output.Bytes(), nil
}
