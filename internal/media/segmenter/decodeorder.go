package segmenter

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/media/elementary"
)

const (
	// maxReorderDepth is the most pictures that precede one in decode order and follow it in presentation order. x264 has 2.
	maxReorderDepth = 4
	// reorderHistoryCount is the size of a decoder's picture buffer.
	reorderHistoryCount = 16
)

// decodeOrder derives the decode times of video whose encoder sends presentation times in their place. It changes nothing
// before a timestamp falls, or after a frame with two different times.
type decodeOrder struct {
	hasDecodeTimes bool
	hasReordered   bool
	// recent has the latest presentation times, and unused the sorted ones that are no frame's decode time yet.
	recent, unused []time.Duration
}

// measureFrame takes each video frame once, and reports whether that is the first to show reordering.
func (o *decodeOrder) measureFrame(frame elementary.Frame) (isFirst bool) {
	if o.hasDecodeTimes = o.hasDecodeTimes || frame.PTS != frame.DTS; o.hasDecodeTimes || frame.IsContinuation {
		return false
	}
	if frame.FollowsJump {
		o.recent = o.recent[:0]
	}
	laterCount := 0
	for _, pts := range o.recent {
		if pts > frame.PTS {
			laterCount++
		}
	}
	// A keyframe or a longer fall is an error of the encoder's clock, which lasts until the timestamps have caught up.
	if laterCount > maxReorderDepth || (laterCount > 0 && frame.IsKeyframe) {
		o.recent = slices.Repeat([]time.Duration{slices.Max(o.recent)}, reorderHistoryCount)
		return false
	}
	if laterCount > 0 && !o.hasReordered && !o.isInGap(frame.PTS) {
		return false
	}
	o.recent = append(slices.Delete(o.recent, 0, max(len(o.recent)+1-reorderHistoryCount, 0)), frame.PTS)
	isFirst, o.hasReordered = laterCount > 0 && !o.hasReordered, o.hasReordered || laterCount > 0
	return isFirst
}

// isInGap reports whether the recent pictures, which are not reordered, leave room for one at pts. A timestamp between
// two pictures of the median distance is an error of the encoder's clock.
func (o *decodeOrder) isInGap(pts time.Duration) bool {
	var gap time.Duration
	var otherSteps []time.Duration
	for index := 1; index < len(o.recent); index++ {
		if start, end := o.recent[index-1], o.recent[index]; start <= pts && pts < end {
			gap = end - start
		} else {
			otherSteps = append(otherSteps, end-start)
		}
	}
	slices.Sort(otherSteps)
	return gap == 0 || len(otherSteps) == 0 || gap >= otherSteps[(len(otherSteps)-1)/2]*3/2
}

func (o *decodeOrder) isReordering() bool { return o.hasReordered && !o.hasDecodeTimes }

// assignDecodeTime gives frame the lowest presentation time that maxReorderDepth earlier frames and it have left unused.
func (o *decodeOrder) assignDecodeTime(frame *elementary.Frame) {
	if !o.isReordering() || frame.IsContinuation {
		return
	}
	index, _ := slices.BinarySearch(o.unused, frame.PTS)
	o.unused = slices.Insert(o.unused, index, frame.PTS)
	if missingCount := maxReorderDepth + 1 - len(o.unused); missingCount > 0 {
		frame.DTS = o.unused[0] - time.Duration(missingCount)*elementary.DefaultFrameDuration
		return
	}
	frame.DTS = o.unused[0]
	o.unused = slices.Delete(o.unused, 0, 1)
}

// reassignDecodeTimes takes the frames that are not written yet, once reordering has shown.
func (o *decodeOrder) reassignDecodeTimes(frames []elementary.Frame) {
	for index := range frames {
		if getKind(frames[index]) == kindVideo {
			o.assignDecodeTime(&frames[index])
		}
	}
}
