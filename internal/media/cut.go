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

// Part is the next bytes of a segment. Its Discontinuity is set only on a segment's first part.
type Part struct {
	Segment
	// IsIndependent is true if the part starts with a keyframe.
	IsIndependent bool
	// IsLast is true if the part completes its segment.
	IsLast bool
}

// JoinParts returns a function that takes parts, and passes each segment that they complete to emitSegment.
func JoinParts(emitSegment func(Segment) error) func(Part) error {
	var current Segment
	return func(part Part) error {
		joined := Segment{append(current.Body, part.Body...), current.Duration + part.Duration, current.Discontinuity || part.Discontinuity}
		if current = joined; !part.IsLast {
			return nil
		}
		current = Segment{}
		return emitSegment(joined)
	}
}

// CutMPEGTS cuts input between transport packets, into segments that end at the first keyframe at
// about targetDuration or later, and passes them to emitPart in parts of about timeouts.PartDuration.
// It returns at the end of input or at the first error of emitPart.
//
// Every track is kept, whatever its codec. Null packets are dropped. reportWarning gets a message
// for input that cannot be kept, and for video that viewers may be unable to play.
func CutMPEGTS(input io.Reader, targetDuration time.Duration, emitPart func(Part) error, reportWarning func(message string)) error {
	reader := packetReader{input: bufio.NewReaderSize(input, 64<<10), reportWarning: reportWarning}
	c := &cutter{
		emitPart: emitPart, reportWarning: reportWarning,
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
