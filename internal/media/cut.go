package media

import (
	"bufio"
	"errors"
	"io"
	"time"
)

// Segment is a piece of MPEG-TS that starts with its program tables.
type Segment struct {
	Body     []byte
	Duration time.Duration
	// Discontinuity is true if the timestamps or tracks do not continue those of the previous segment.
	Discontinuity bool
}

// CutMPEGTS cuts input between transport packets, into segments that end at the first keyframe at
// about targetDuration or later, and passes each to emitSegment. It returns at the end of input or
// at the first error of emitSegment.
//
// Every track is kept, whatever its codec. Null packets are dropped. reportWarning gets a message
// for input that cannot be kept, and for video that viewers may be unable to play.
func CutMPEGTS(input io.Reader, targetDuration time.Duration, emitSegment func(Segment) error, reportWarning func(message string)) error {
	reader := packetReader{input: bufio.NewReaderSize(input, 64<<10), reportWarning: reportWarning}
	c := &cutter{
		emitSegment: emitSegment, reportWarning: reportWarning,
		tables: newProgramTables(), tracks: make(map[uint16]*track), timeline: timeline{targetDuration: targetDuration}, changeOffset: noOffset,
		losses: lossDetector{counters: make(map[uint16]*continuityCounter)},
	}
	for {
		expectedOffset := reader.offset + packetSize
		next, err := reader.readPacket()
		switch {
		case err == nil:
			c.losses.isPossible = c.losses.isPossible || reader.offset != expectedOffset // The reader has skipped bytes.
			if err := c.addPacket(next); err != nil {
				return err
			}
		case errors.Is(err, io.EOF):
			return c.finishInput()
		case c.timeline.hasFrame:
			return errors.Join(err, c.finishInput())
		default:
			return err
		}
	}
}
