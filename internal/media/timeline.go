package media

import "time"

const (
	// maxKeyframeInterval is the duration at which a segment ends without a keyframe.
	maxKeyframeInterval = 30 * time.Second
	// MinSegmentDuration and MaxSegmentDuration bound the duration that an upload may declare.
	MinSegmentDuration = time.Millisecond
	MaxSegmentDuration = time.Minute
)

// timeline decides, from the frames of the main track, where segments end and how long they are.
// Positions are presentation times in ticks, without wraps.
type timeline struct {
	targetDuration time.Duration

	hasFrame       bool
	dts            int64 // Of the latest frame.
	decodePosition int64 // Of the latest frame.
	// startPosition and startDecodePosition are those of the current segment's first frame.
	startPosition, startDecodePosition int64
	// lastPosition is the highest of the current segment, and lastTicks the duration of its last frame.
	lastPosition, lastTicks int64
}

// frameContext is what the other tracks and the tables say about a frame of the main track.
type frameContext struct {
	// maxGapTicks is how far the frame may follow the previous one.
	maxGapTicks int64
	// reorderTicks is how far the frame may precede the previous one.
	reorderTicks int64
	// frameTicks is the estimated duration of the frame.
	frameTicks   int64
	hasNewTracks bool
	followsLoss  bool
}

// cut ends a segment before a frame.
type cut struct {
	duration time.Duration
	// isDiscontinuity is true if the frame does not continue that segment.
	isDiscontinuity bool
}

// addFrame returns the cut before next, if one is due.
func (t *timeline) addFrame(next frame, context frameContext) (decided cut, isDue bool) {
	intervalTicks := subtractTimestamps(next.dts, t.dts)
	t.dts, t.decodePosition = next.dts, t.decodePosition+intervalTicks
	position := t.decodePosition + subtractTimestamps(next.pts, next.dts)
	elapsed := convertTicks(position-t.startPosition, ClockRate)
	switch {
	case !t.hasFrame:
	case context.followsLoss, intervalTicks < -context.reorderTicks || intervalTicks > context.maxGapTicks,
		next.isKeyframe && context.hasNewTracks && position <= t.lastPosition:
		decided, isDue = cut{duration: t.estimateDuration(), isDiscontinuity: true}, true
	// The tolerance keeps a keyframe interval just below the target from doubling the duration.
	case next.isKeyframe && (elapsed >= t.targetDuration*9/10 || context.hasNewTracks), elapsed >= maxKeyframeInterval:
		decided, isDue = cut{duration: clampDuration(elapsed), isDiscontinuity: context.hasNewTracks}, true
	}
	if isDue || !t.hasFrame {
		t.startPosition, t.startDecodePosition, t.lastPosition = position, t.decodePosition, position
	}
	t.hasFrame, t.lastPosition, t.lastTicks = true, max(t.lastPosition, position), context.frameTicks
	return decided, isDue
}

// measureElapsed returns the duration of the current segment before its latest frame. Parts are cut in decode order, so it follows the
// decode times. With a variable frame rate those can exceed the segment's duration, so the presentation times bound it.
func (t *timeline) measureElapsed() time.Duration {
	return convertTicks(min(t.decodePosition-t.startDecodePosition, t.lastPosition-t.startPosition), ClockRate)
}

// estimateDuration returns the duration of the current segment if no frame continues it.
func (t *timeline) estimateDuration() time.Duration {
	return clampDuration(convertTicks(t.lastPosition+t.lastTicks-t.startPosition, ClockRate))
}

func clampDuration(duration time.Duration) time.Duration {
	return min(max(duration, MinSegmentDuration), MaxSegmentDuration)
}
