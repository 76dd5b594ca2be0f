package media

import (
	"bytes"
	"fmt"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
)

const (
	// maxFrameTicks separates a long frame from a timestamp jump.
	maxFrameTicks = 5 * ClockRate
	// maxSegmentDuration and maxSegmentBytes bound the buffer when the input has no keyframes.
	maxSegmentDuration = 30 * time.Second
	maxSegmentBytes    = 128 << 20
)

// Segment is a piece of MPEG-TS that a decoder can start at.
type Segment struct {
	Body     []byte
	Duration time.Duration
	// Discontinuity is true if the timestamps do not continue those of the previous segment.
	Discontinuity bool
}

// cutter multiplexes frames into segments that start at keyframes of the main track.
type cutter struct {
	targetDuration time.Duration
	emitSegment    func(Segment) error
	writer         mpegts.Writer

	buffer        bytes.Buffer
	isOpen        bool // A keyframe has started the current segment.
	discontinuity bool // Of the next segment that is emitted.
	decoder       mpegts.TimeDecoder
	hasFrame      bool
	frameStart    int64 // Decode timestamp of the latest main frame, without wrapping.
	frameTicks    int64 // Duration of the main frame before it.
	segmentTicks  int64 // From the start of the segment to frameStart.
}

// writeMainFrame ends the current segment if a cut is due, and then calls writeFrame, unless no
// keyframe has arrived yet.
func (c *cutter) writeMainFrame(dts int64, isKeyframe bool, writeFrame func() error) error {
	frameStart := c.decoder.Decode(dts)
	interval := frameStart - c.frameStart
	hasJumped := c.hasFrame && (interval < 0 || interval > maxFrameTicks)
	c.hasFrame, c.frameStart = true, frameStart
	if !hasJumped {
		c.frameTicks = interval
	}
	c.segmentTicks += c.frameTicks

	// The tolerance keeps a keyframe interval just below the target from doubling the duration.
	isDue := convertTicks(c.segmentTicks, ClockRate) >= c.targetDuration*9/10
	if hasJumped || (isKeyframe && isDue) {
		if err := c.closeSegment(); err != nil {
			return err
		}
		c.discontinuity = c.discontinuity || hasJumped
	}
	if isKeyframe && !c.isOpen {
		c.isOpen, c.segmentTicks = true, 0
		if _, err := c.writer.WriteTables(); err != nil {
			return fmt.Errorf("write MPEG-TS tables: %w", err)
		}
	}
	if duration := convertTicks(c.segmentTicks, ClockRate); duration > maxSegmentDuration {
		return fmt.Errorf("input has no keyframe for %v; set the encoder's keyframe interval to %v", maxSegmentDuration, c.targetDuration)
	}
	return c.writeSecondaryFrame(writeFrame)
}

// writeSecondaryFrame calls writeFrame if a segment is open.
func (c *cutter) writeSecondaryFrame(writeFrame func() error) error {
	if !c.isOpen {
		return nil
	}
	if c.buffer.Len() > maxSegmentBytes {
		return fmt.Errorf("input has no keyframe for %d bytes", maxSegmentBytes)
	}
	return writeFrame()
}

// finishInput emits the last segment, whose last frame is assumed to be as long as the one before.
func (c *cutter) finishInput() error {
	c.segmentTicks += c.frameTicks
	return c.closeSegment()
}

func (c *cutter) closeSegment() error {
	segment := Segment{Body: c.buffer.Bytes(), Duration: convertTicks(c.segmentTicks, ClockRate), Discontinuity: c.discontinuity}
	wasOpen := c.isOpen
	c.buffer, c.isOpen, c.segmentTicks = bytes.Buffer{}, false, 0
	if !wasOpen || segment.Duration <= 0 {
		return nil
	}
	c.discontinuity = false
	return c.emitSegment(segment)
}
