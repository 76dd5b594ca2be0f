package media

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/asticode/go-astits"
)

const (
	// maxSegmentBytes is the highest size limit that a cluster can have.
	maxSegmentBytes = 128 << 20
	// maxStartBytes bounds the input before the first frame.
	maxStartBytes = 16 << 20
	// maxHoldTicks is how far the main track may advance while a segment waits for the end of a PES
	// packet of another track. The rest of that packet then goes to the next segment.
	maxHoldTicks = ClockRate / 2
	noOffset     = math.MaxInt
)

// cutter distributes transport packets to segments, and keeps each PES packet in one segment.
type cutter struct {
	emitPart      func(Part) error
	reportWarning func(message string)
	tables        *programTables
	tracks        map[uint16]*track
	main          *track // The track whose frames decide the cuts, or nil.
	timeline      timeline
	losses        lossDetector

	hasProgram bool
	early      []byte // The packets before the first PMT.

	buffer        []byte   // The current segment.
	discontinuity bool     // Of the current segment.
	mapPIDs       []uint16 // The PMTs at the start of the current segment.
	// trackEndOffset follows the latest packet of a track in buffer.
	trackEndOffset int
	// changeOffset is where, since the latest main frame, the tracks changed or another track jumped.
	changeOffset int
	hasNewTracks bool

	parts  partCursor // Of the current segment.
	closed *closedSegment
}

// closedSegment has been cut, and waits for the tracks with isInClosedSegment.
type closedSegment struct {
	Segment
	mapPIDs        []uint16
	decodePosition int64
	parts          partCursor
}

func (c *cutter) addPacket(next packet) error {
	if !c.timeline.hasFrame && len(c.early)+len(c.buffer) > maxStartBytes {
		return fmt.Errorf("input has no program with audio or video frames in its first %d bytes", maxStartBytes)
	} else if len(c.buffer) > maxSegmentBytes || (c.closed != nil && len(c.closed.Body) > maxSegmentBytes) {
		return fmt.Errorf("input has no keyframe for %d bytes", maxSegmentBytes)
	}
	pid := next.getPID()
	if source := c.tracks[pid]; c.hasProgram && pid != nullPID && c.losses.addPacket(next, source != nil && source.kind != kindData) {
		c.changeOffset = min(c.changeOffset, c.trackEndOffset)
	}
	switch {
	case pid == nullPID:
	case c.tables.isTablePID(pid):
		packets, hasChanged := c.tables.addPacket(next)
		if c.buffer = append(c.buffer, packets...); hasChanged && pid != patPID {
			return c.updateTracks()
		}
	case !c.hasProgram:
		c.early = append(c.early, next...)
	case c.tracks[pid] == nil:
		c.buffer = append(c.buffer, next...)
	default:
		return c.addTrackPacket(c.tracks[pid], next)
	}
	return nil
}

// updateTracks applies a new PMT.
func (c *cutter) updateTracks() error {
	previous := c.tracks
	c.tracks = make(map[uint16]*track)
	for pid, format := range c.tables.listFormats() {
		if c.tracks[pid] = previous[pid]; previous[pid] != nil && previous[pid].format == format {
			continue
		}
		c.tracks[pid] = &track{pid: pid, format: format}
		if codec := format.streamType; codec.IsVideo() && codec != astits.StreamTypeH264Video && codec != astits.StreamTypeH265Video {
			c.reportWarning(fmt.Sprintf("track %#x is %v, which is kept but does not play in browsers (ffmpeg: -c:v libx264)", pid, codec))
		}
	}
	if c.main != nil && c.tracks[c.main.pid] != c.main {
		c.main = nil
	}
	if !c.timeline.hasFrame {
		c.mapPIDs = c.tables.mapPIDs
	} else if !maps.Equal(previous, c.tracks) {
		c.hasNewTracks, c.changeOffset = true, min(c.changeOffset, c.trackEndOffset)
	}
	early := c.early
	c.hasProgram, c.early = true, nil
	for next := range slices.Chunk(packet(early), packetSize) {
		if err := c.addPacket(next); err != nil {
			return err
		}
	}
	return nil
}

func (c *cutter) addTrackPacket(source *track, next packet) error {
	next.setCounter(next.getCounter() + source.counterOffset)
	if next.isUnitStart() {
		if c.losses.checkLength(source) {
			c.changeOffset = min(c.changeOffset, c.trackEndOffset)
		}
		source.unitOffset, source.isInClosedSegment = c.trackEndOffset, false
	}
	started, hasFrame := source.addPacket(next)
	if source.nextHead == nil && len(source.continuations) == 0 {
		source.frameOffset = source.unitOffset
	} else if hasFrame {
		source.unitOffset = min(source.unitOffset, source.frameOffset)
	}
	if source.isInClosedSegment {
		c.closed.Body = append(c.closed.Body, next...)
		source.isInClosedSegment = !source.isUnitComplete()
	} else {
		c.buffer = append(c.buffer, next...)
		c.trackEndOffset = len(c.buffer)
	}
	if hasFrame {
		if err := c.addFrame(source, started); err != nil {
			return err
		}
	}
	if c.closed == nil || c.isClosedSegmentWaiting() {
		return nil
	}
	return c.emitClosedSegment()
}

// addFrame cuts before started if that is due. Video is the main track while it has frames, and
// another track takes over once it has advanced by maxFrameTicks alone.
func (c *cutter) addFrame(source *track, started frame) error {
	// An encoder whose video input has ended sends its last frames only when it exits.
	isLate := source.clock.hasTimestamp && subtractTimestamps(started.dts, c.timeline.dts) < -maxFrameTicks
	usualTicks, isFirstOfTrack := source.clock.estimateLastTicks(), !source.clock.hasTimestamp
	intervalTicks, hasJumped := source.clock.advanceClock(started.dts, started.audioBytes)
	context := frameContext{reorderTicks: maxReorderTicks, frameTicks: source.clock.estimateLastTicks(), hasNewTracks: c.hasNewTracks}
	if source != c.main {
		if hasJumped {
			c.changeOffset = min(c.changeOffset, source.unitOffset)
		} else {
			source.leadTicks += intervalTicks
		}
		if source.unitOffset == noOffset || (c.main != nil && (!source.isPreferredTo(c.main) || (isLate && !hasJumped)) && source.leadTicks <= maxFrameTicks) {
			return nil
		}
		if isFirstOfTrack && c.main != nil && !c.hasNewTracks && convertTicks(subtractTimestamps(started.dts, c.timeline.dts), ClockRate).Abs() > maxTimestampError {
			c.timeline.dts = started.dts // The clock of this track has another origin.
		}
		c.main, context.reorderTicks = source, maxFrameTicks
	} else if source.kind == kindVideo && started.isKeyframe {
		context.reorderTicks = 0
	}
	c.losses.isPossible = source.frameNumbers.skipsNumber(source) || c.losses.isPossible
	context.maxGapTicks, context.followsLoss = c.computeMaxGap(), c.losses.takeLoss(intervalTicks > usualTicks*3/2)
	if context.followsLoss {
		c.reportWarning("input lacks transport packets, so the next segment has a discontinuity")
	}
	for _, other := range c.tracks {
		other.leadTicks = 0
	}
	isFirstFrame := !c.timeline.hasFrame
	decided, isDue := c.timeline.addFrame(started, context)
	offset := source.unitOffset
	if decided.isDiscontinuity {
		offset = min(offset, c.changeOffset)
	}
	if c.changeOffset = noOffset; isFirstFrame {
		c.startParts(started)
	}
	if !isDue {
		return c.emitDuePart(source, started)
	}
	if err := c.emitClosedSegment(); err != nil {
		return err
	}
	c.closeSegment(offset, decided)
	c.startParts(started)
	if started.isKeyframe {
		c.buffer = source.insertParameterSets(c.buffer)
		c.trackEndOffset = len(c.buffer)
	} else if !decided.isDiscontinuity {
		c.reportWarning(fmt.Sprintf("input has no keyframe for %v, so a segment starts without one; set the encoder's keyframe interval to %v",
			maxKeyframeInterval, c.timeline.targetDuration))
	}
	return nil
}

// computeMaxGap returns the longest interval between two main frames, in ticks, that is no jump.
// The time by which another track has advanced does not count.
func (c *cutter) computeMaxGap() int64 {
	isVideoAlone, leadTicks := c.main.kind == kindVideo, int64(0)
	for _, other := range c.tracks {
		isVideoAlone, leadTicks = isVideoAlone && (other == c.main || !other.clock.hasTimestamp), max(leadTicks, other.leadTicks)
	}
	if isVideoAlone {
		return maxStillTicks
	}
	return leadTicks + maxFrameTicks
}

// closeSegment moves to c.closed the packets before offset, and those that continue their PES packets.
func (c *cutter) closeSegment(offset int, decided cut) {
	tail := slices.Clone(c.buffer[offset:])
	c.closed = &closedSegment{
		Segment: Segment{Body: c.buffer[:offset], Duration: decided.duration, Discontinuity: c.discontinuity},
		mapPIDs: c.mapPIDs, decodePosition: c.timeline.decodePosition, parts: c.parts,
	}
	c.buffer, c.mapPIDs = c.tables.copyPackets(), c.tables.mapPIDs
	c.discontinuity, c.hasNewTracks = decided.isDiscontinuity, false
	for _, source := range c.tracks {
		source.unitOffset, source.frameOffset, source.isInClosedSegment = noOffset, noOffset, !source.isUnitComplete()
	}
	isPrefix := true
	for next := range slices.Chunk(packet(tail), packetSize) {
		source := c.tracks[next.getPID()]
		if isPrefix = isPrefix && source == nil; isPrefix && c.tables.hasHadTable(next.getPID()) && len(next.getPayload()) > 0 {
			continue // The latest tables replace it.
		}
		if source != nil && next.isUnitStart() {
			source.unitOffset, source.isInClosedSegment = len(c.buffer), false
		}
		if source != nil && source.unitOffset == noOffset {
			c.closed.Body = append(c.closed.Body, next...)
		} else {
			c.buffer = append(c.buffer, next...)
		}
	}
	c.trackEndOffset = len(c.buffer)
}

func (c *cutter) isClosedSegmentWaiting() bool {
	for _, source := range c.tracks {
		if source.isInClosedSegment {
			return c.timeline.decodePosition-c.closed.decodePosition < maxHoldTicks
		}
	}
	return false
}

func (c *cutter) emitClosedSegment() error {
	closed := c.closed
	if closed == nil {
		return nil
	}
	c.closed = nil
	for _, source := range c.tracks {
		if source.isInClosedSegment { // A track that has ended must not delay the later segments too.
			source.isInClosedSegment, source.receivedBytes, source.totalBytes = false, 0, 0
		}
	}
	closed.Duration = clampDuration(closed.Duration - closed.parts.duration)
	return c.emitRest(closed.Segment, closed.parts, closed.mapPIDs, true)
}

func (c *cutter) finishInput() error {
	if !c.timeline.hasFrame {
		return fmt.Errorf("input reached EOF before the first audio or video frame, expected MPEG-TS with packets of %d bytes (ffmpeg: -f mpegts)", packetSize)
	}
	if err := c.emitClosedSegment(); err != nil {
		return err
	}
	c.closeSegment(len(c.buffer), cut{duration: c.timeline.estimateDuration()})
	return c.emitClosedSegment()
}
