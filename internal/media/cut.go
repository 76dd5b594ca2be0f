package media

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
)

const syncByte = 0x47

// CutMPEGTS remultiplexes input into segments that end at the first keyframe at about
// targetDuration or later, and passes each to emitSegment. It returns at the end of input or at
// the first error of emitSegment.
//
// Video must be H.264 or H.265. AAC, Opus, MP3 and AC-3 audio is kept; other tracks are dropped.
func CutMPEGTS(input io.Reader, targetDuration time.Duration, emitSegment func(Segment) error) error {
	buffered := bufio.NewReaderSize(input, 64<<10)
	if prefix, err := buffered.Peek(1); err != nil {
		return fmt.Errorf("read MPEG-TS input: %w", err)
	} else if prefix[0] != syncByte {
		return fmt.Errorf("input starts with byte %#02x, expected the MPEG-TS sync byte %#02x (ffmpeg: -f mpegts)", prefix[0], syncByte)
	}
	reader := &mpegts.Reader{R: buffered}
	if err := reader.Initialize(); err != nil {
		return fmt.Errorf("read MPEG-TS track list: %w", err)
	}
	segmentCount := 0
	c := &cutter{targetDuration: targetDuration, emitSegment: func(segment Segment) error {
		segmentCount++
		return emitSegment(segment)
	}}
	if err := c.connectTracks(reader); err != nil {
		return err
	}
	for {
		if err := reader.Read(); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
	}
	if err := c.finishInput(); err != nil {
		return err
	}
	if segmentCount == 0 {
		return errors.New("input ended before a keyframe and a frame after it")
	}
	return nil
}

// connectTracks copies the supported tracks of reader to c.writer. The main track, which is the
// first video track or else the first audio track, comes first and carries the program clock.
func (c *cutter) connectTracks(reader *mpegts.Reader) error {
	tracks := reader.Tracks()
	if videoIndex := slices.IndexFunc(tracks, func(track *mpegts.Track) bool { return track.Codec.IsVideo() }); videoIndex >= 0 {
		if err := c.connectVideo(reader, tracks[videoIndex]); err != nil {
			return err
		}
	}
	for _, track := range tracks {
		c.connectAudio(reader, track)
	}
	if len(c.writer.Tracks) == 0 {
		return errors.New("input has no H.264, H.265, AAC, Opus, MP3 or AC-3 track")
	}
	c.writer.W = &c.buffer
	return c.writer.Initialize()
}

func (c *cutter) connectVideo(reader *mpegts.Reader, input *mpegts.Track) error {
	output := &mpegts.Track{Codec: input.Codec}
	c.writer.Tracks = append(c.writer.Tracks, output)
	sets := parameterSets{}
	switch input.Codec.(type) {
	case *codecs.H264:
		reader.OnDataH264(input, func(pts, dts int64, units [][]byte) error {
			isKeyframe := h264.IsRandomAccess(units)
			units = sets.completeAccessUnit(units, isKeyframe, classifyH264Unit)
			return c.writeMainFrame(dts, isKeyframe, func() error { return c.writer.WriteH264(output, pts, dts, units) })
		})
	case *codecs.H265:
		reader.OnDataH265(input, func(pts, dts int64, units [][]byte) error {
			isKeyframe := h265.IsRandomAccess(units)
			units = sets.completeAccessUnit(units, isKeyframe, classifyH265Unit)
			return c.writeMainFrame(dts, isKeyframe, func() error { return c.writer.WriteH265(output, pts, dts, units) })
		})
	default:
		return errors.New("video is MPEG-1, MPEG-2 or MPEG-4 part 2, expected H.264 or H.265 (ffmpeg: -c:v libx264)")
	}
	return nil
}

func (c *cutter) connectAudio(reader *mpegts.Reader, input *mpegts.Track) {
	output := &mpegts.Track{Codec: input.Codec, Language: input.Language}
	isMain := len(c.writer.Tracks) == 0
	writeAudio := func(pts int64, writeFrame func() error) error {
		if isMain {
			return c.writeMainFrame(pts, true, writeFrame)
		}
		return c.writeSecondaryFrame(writeFrame)
	}
	switch input.Codec.(type) {
	case *codecs.MPEG4Audio:
		reader.OnDataMPEG4Audio(input, func(pts int64, frames [][]byte) error {
			return writeAudio(pts, func() error { return c.writer.WriteMPEG4Audio(output, pts, frames) })
		})
	case *codecs.Opus:
		reader.OnDataOpus(input, func(pts int64, frames [][]byte) error {
			return writeAudio(pts, func() error { return c.writer.WriteOpus(output, pts, frames) })
		})
	case *codecs.MPEG1Audio:
		reader.OnDataMPEG1Audio(input, func(pts int64, frames [][]byte) error {
			return writeAudio(pts, func() error { return c.writer.WriteMPEG1Audio(output, pts, frames) })
		})
	case *codecs.AC3:
		reader.OnDataAC3(input, func(pts int64, frame []byte) error {
			return writeAudio(pts, func() error { return c.writer.WriteAC3(output, pts, frame) })
		})
	default:
		return
	}
	c.writer.Tracks = append(c.writer.Tracks, output)
}

// parameterSets holds the latest parameter set NAL unit of each type.
type parameterSets map[int][]byte

// completeAccessUnit records the parameter sets in units. It prepends the recorded ones to a
// keyframe that has none, because a viewer can start at any segment.
func (p parameterSets) completeAccessUnit(units [][]byte, isKeyframe bool, classifyUnit func([]byte) (int, bool)) [][]byte {
	hasParameterSet := false
	for _, unit := range units {
		if unitType, isParameterSet := classifyUnit(unit); isParameterSet {
			p[unitType], hasParameterSet = slices.Clone(unit), true
		}
	}
	if !isKeyframe || hasParameterSet {
		return units
	}
	var completed [][]byte
	for _, unitType := range slices.Sorted(maps.Keys(p)) {
		completed = append(completed, p[unitType])
	}
	return append(completed, units...)
}

func classifyH264Unit(unit []byte) (unitType int, isParameterSet bool) {
	nalType := h264.NALUType(unit[0] & 0x1F)
	return int(nalType), nalType == h264.NALUTypeSPS || nalType == h264.NALUTypePPS
}

func classifyH265Unit(unit []byte) (unitType int, isParameterSet bool) {
	nalType := h265.NALUType(unit[0] >> 1 & 0x3F)
	return int(nalType), nalType >= h265.NALUType_VPS_NUT && nalType <= h265.NALUType_PPS_NUT
}
