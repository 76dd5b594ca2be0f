package segmenter

import (
	"bytes"
	"context"
	"encoding/binary"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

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
	writer      *astits.Muxer
	packetizers [kindCount]packetizer
	payload     []byte // Reused for each PES packet.
	output      bytes.Buffer
}

// getStreamType returns 0 for a codec that players do not accept in MPEG-TS.
func getStreamType(codec codecs.Codec) astits.StreamType {
	switch codec.(type) {
	case *codecs.H264:
		return astits.StreamTypeH264Video
	case *codecs.H265:
		return astits.StreamTypeH265Video
	case *codecs.MPEG4Audio:
		return astits.StreamTypeAACAudio
	case *codecs.MPEG1Audio:
		return astits.StreamTypeMPEG1Audio
	case *codecs.AC3:
		return astits.StreamTypeAC3Audio
	}
	return 0
}

func newTransportContainer(formats [kindCount]*elementary.Format) (container, error) {
	c := &transportContainer{}
	c.writer = astits.NewMuxer(context.Background(), &c.output)
	for kind, format := range formats {
		if format == nil {
			continue
		}
		if err := c.addTrack(trackKind(kind), format); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// addTrack gives the program clock to the first track.
func (c *transportContainer) addTrack(kind trackKind, format *elementary.Format) error {
	track := astits.PMTElementaryStream{ElementaryPID: firstTrackPID + uint16(kind), StreamType: getStreamType(format.Codec)}
	if track.StreamType == astits.StreamTypeAC3Audio {
		track.ElementaryStreamDescriptors = []*astits.Descriptor{{
			Tag: astits.DescriptorTagRegistration, Length: 4, Registration: &astits.DescriptorRegistration{FormatIdentifier: binary.BigEndian.Uint32([]byte("AC-3"))},
		}}
	}
	c.packetizers[kind] = packetizer{pid: track.ElementaryPID, carriesClock: !c.packetizers[kindVideo].carriesClock}
	if c.packetizers[kind].carriesClock {
		c.writer.SetPCRPID(track.ElementaryPID)
	}
	return c.writer.AddElementaryStream(track)
}

// addAudioTrack writes the next version of the PMT.
func (c *transportContainer) addAudioTrack(format *elementary.Format) (bool, error) {
	if needsMP4(format) {
		return false, nil
	}
	if err := c.addTrack(kindAudio, format); err != nil {
		return false, err
	}
	_, err := c.writer.WriteTables()
	return true, err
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
		payload, separator = appendVideoHeader(payload, h264Delimiter, frame), startCode
	case *codecs.H265:
		payload, separator = appendVideoHeader(payload, hevcDelimiter, frame), startCode
	case *codecs.MPEG4Audio:
		if payload = appendPESHeader(payload, streamIDAudio, frame); len(frame.Units) > 1 { // It has its header.
			break
		}
		framed, err := mpeg4audio.ADTSPackets{{Type: codec.Config.Type, SampleRate: codec.Config.SampleRate, ChannelConfig: codec.Config.ChannelConfig, AU: frame.Units[0]}}.Marshal()
		if err != nil {
			return err
		}
		frame.Units = [][]byte{framed}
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

func appendVideoHeader(payload []byte, delimiter string, frame elementary.Frame) []byte {
	if frame.IsContinuation {
		return append(payload, 0, 0, 1, streamIDVideo, 0, 0, 0x80, 0, 0)
	}
	return append(appendPESHeader(payload, streamIDVideo, frame), delimiter...)
}

func (c *transportContainer) takePart(time.Duration, bool) ([]byte, error) {
	defer c.output.Reset()
	return c.output.Bytes(), nil
}
