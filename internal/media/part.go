package media

import (
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

// partCursor is the start of the next part of a segment.
type partCursor struct {
	// offset and duration are those of the earlier parts together.
	offset        int
	duration      time.Duration
	isIndependent bool
}

// startParts follows the first main frame of a segment.
func (c *cutter) startParts(first frame) {
	c.parts = partCursor{isIndependent: first.isKeyframe}
}

// emitDuePart ends a part before started, a frame of the main track source, if that frame would make it too long. A part
// has only packets before which no later cut can fall.
func (c *cutter) emitDuePart(source *track, started frame) error {
	duration := c.timeline.measureElapsed() - c.parts.duration
	if c.closed != nil || duration < MinSegmentDuration || duration+convertTicks(c.timeline.lastTicks, ClockRate) <= timeouts.PartDuration+time.Millisecond {
		return nil
	}
	offset := source.unitOffset
	for _, other := range c.tracks {
		if other != source && other.unitOffset != noOffset && !other.isUnitComplete() { // One packet remains for the last part.
			offset = min(offset, other.unitOffset-packetSize)
		}
	}
	if offset <= c.parts.offset || offset == noOffset {
		return nil
	}
	emitted := c.parts
	c.parts = partCursor{offset, emitted.duration + duration, started.isKeyframe && offset == source.unitOffset}
	return c.emitRest(Segment{Body: c.buffer[:offset:offset], Duration: duration, Discontinuity: c.discontinuity}, emitted, c.mapPIDs, false)
}

// emitRest emits the bytes of prefix from start on, with the Duration of prefix.
func (c *cutter) emitRest(prefix Segment, start partCursor, mapPIDs []uint16, isLast bool) error {
	prefix.Body, prefix.Discontinuity = prefix.Body[start.offset:], prefix.Discontinuity && start.offset == 0
	c.tables.renumberPackets(prefix.Body, mapPIDs)
	return c.emitPart(Part{Segment: prefix, IsIndependent: start.isIndependent, IsLast: isLast})
}
