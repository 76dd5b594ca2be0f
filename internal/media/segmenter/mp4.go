package segmenter

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/seekablebuffer"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/elementary"
)

// mp4Container writes fragmented MP4. Each part is one fragment, and each segment starts with the initialization section.
type mp4Container struct {
	initialization []byte
	tracks         [kindCount]fmp4.PartTrack
	lastTicks      [kindCount]int64 // The decode time of each track's latest sample.
	payloads       []byte           // Backs the samples of the current part.
	fragmentCount  uint32
	isInSegment    bool
	output         seekablebuffer.Buffer
}

func newMP4Container(formats [kindCount]*elementary.Format) (container, error) {
	c := &mp4Container{}
	var section fmp4.Init
	for kind, format := range formats {
		if c.tracks[kind].ID = kind + 1; format != nil {
			section.Tracks = append(section.Tracks, &fmp4.InitTrack{ID: kind + 1, TimeScale: uint32(format.ClockRate), Codec: format.Codec})
		}
	}
	var output seekablebuffer.Buffer
	if err := section.Marshal(&output); err != nil {
		return nil, fmt.Errorf("write MP4 initialization section: %w", err)
	}
	c.initialization = output.Bytes()
	return c, nil
}

func (c *mp4Container) getContentType() string { return media.ContentTypeMP4 }

// addAudioTrack adds no track, because the initialization section precedes the segment.
func (c *mp4Container) addAudioTrack(*elementary.Format) (bool, error) { return false, nil }

func (c *mp4Container) writeFrame(frame elementary.Frame) error {
	kind, start := getKind(frame), len(c.payloads)
	_, isAV1 := frame.Format.Codec.(*codecs.AV1)
	if kind == kindAudio && len(frame.Units) > 1 {
		if frame.SampleCount > mpeg4audio.SamplesPerAccessUnit {
			return errors.New("an ADTS frame has several AAC blocks, expected one in fragmented MP4")
		}
		frame.Units = frame.Units[1:] // A sample has no ADTS header.
	}
	for _, unit := range frame.Units {
		if kind == kindVideo && !isAV1 {
			c.payloads = binary.BigEndian.AppendUint32(c.payloads, uint32(len(unit)))
		}
		c.payloads = append(c.payloads, unit...)
	}
	track, ticks := &c.tracks[kind], elementary.ConvertToTicks(frame.DTS, frame.Format.ClockRate)
	if count := len(track.Samples); frame.IsContinuation && count > 0 {
		track.Samples[count-1].Payload, c.payloads = append(track.Samples[count-1].Payload, c.payloads[start:]...), c.payloads[:start]
		return nil
	}
	if c.endLastSample(kind, ticks); len(track.Samples) == 0 {
		track.BaseTime = uint64(ticks)
	}
	c.lastTicks[kind], track.Samples = ticks, append(track.Samples, &fmp4.Sample{
		Duration: uint32(frame.SampleCount), PTSOffset: int32(elementary.ConvertToTicks(frame.PTS, frame.Format.ClockRate) - ticks),
		IsNonSyncSample: !frame.IsKeyframe, Payload: slices.Clip(c.payloads[start:]),
	})
	return nil
}

func (c *mp4Container) endLastSample(kind trackKind, endTicks int64) {
	if samples := c.tracks[kind].Samples; len(samples) > 0 {
		samples[len(samples)-1].Duration = uint32(max(endTicks-c.lastTicks[kind], 1))
	}
}

func (c *mp4Container) takePart(end time.Duration, endsSegment bool) ([]byte, error) {
	c.endLastSample(kindVideo, elementary.ConvertToTicks(end, media.ClockRate))
	if c.output.Reset(); !c.isInSegment {
		_, _ = c.output.Write(c.initialization) // A buffer does not fail.
	}
	c.fragmentCount++
	fragment := fmp4.Part{SequenceNumber: c.fragmentCount}
	for kind, track := range c.tracks {
		if c.tracks[kind].Samples = nil; len(track.Samples) > 0 {
			fragment.Tracks = append(fragment.Tracks, &track)
		}
	}
	err := fragment.Marshal(&c.output)
	c.payloads, c.isInSegment = c.payloads[:0], !endsSegment
	return c.output.Bytes(), err
}
