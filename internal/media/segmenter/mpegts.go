package segmenter

import (
	"bytes"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	tscodecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/elementary"
)

// transportContainer writes MPEG-TS. Each part starts with the program tables.
type transportContainer struct {
	writer mpegts.Writer
	tracks [kindCount]*mpegts.Track
	output bytes.Buffer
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
		const minMPEG1SampleRate = 32000 // The writer refuses the lower rates of MPEG-2.
		if codec.SampleRate >= minMPEG1SampleRate {
			return &tscodecs.MPEG1Audio{}
		}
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
			c.tracks[kind] = &mpegts.Track{PID: 0x100 + uint16(kind), Codec: convertCodec(format.Codec)}
			c.writer.Tracks = append(c.writer.Tracks, c.tracks[kind])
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
	track := c.tracks[getKind(frame)]
	dts, pts := elementary.ConvertToTicks(frame.DTS, media.ClockRate), elementary.ConvertToTicks(frame.PTS, media.ClockRate)
	switch frame.Format.Codec.(type) {
	case *codecs.H264:
		return c.writer.WriteH264(track, pts, dts, frame.Units)
	case *codecs.H265:
		return c.writer.WriteH265(track, pts, dts, frame.Units)
	case *codecs.MPEG4Audio:
		return c.writer.WriteMPEG4Audio(track, pts, frame.Units)
	case *codecs.MPEG1Audio:
		return c.writer.WriteMPEG1Audio(track, pts, frame.Units)
	}
	return c.writer.WriteAC32(track, pts, frame.Units)
}

func (c *transportContainer) takePart(time.Duration, bool) ([]byte, error) {
	defer c.output.Reset()
	return c.output.Bytes(), nil
}
