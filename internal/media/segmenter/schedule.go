package segmenter

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/media/elementary"
)

const (
	// alignmentTolerance is how far the keyframes of one cut may be apart, as at different frame rates.
	alignmentTolerance = 100 * time.Millisecond
	// unalignedFactor is the number of targets after which a segment ends without a common keyframe.
	unalignedFactor = 3
	// maxBoundaryCount covers the longest lag that the cluster accepts.
	maxBoundaryCount = 32
	// durationErrorDivisor limits what a delayed keyframe adds to the listed duration of a segment, to a fraction of its media.
	durationErrorDivisor = 4
)

// boundary is the start of a segment in all renditions.
type boundary struct {
	pts   time.Duration
	index uint64
	// overshoot is how far the parts had passed the keyframe. It counts in the duration of the previous segment, and not of this one.
	overshoot time.Duration
}

// schedule has the recent cuts of a Group.
type schedule struct {
	boundaries []boundary // Ascending.
	// dueAt is the presentation time from which a keyframe can start the next segment.
	dueAt time.Duration
	// delayStart is the decode time of the first delayed keyframe in the open segment. delayEnd is the end of the parts when the
	// last track had that keyframe. They are equal without a delay.
	delayStart, delayEnd time.Duration
}

func (s *schedule) startSchedule(pts time.Duration, options Options) {
	if s.boundaries == nil {
		s.addBoundary(boundary{pts: pts}, options.subtractStartDelay(options.SegmentDuration, true))
	}
}

func (s *schedule) addBoundary(added boundary, target time.Duration) {
	s.boundaries, s.dueAt = append(s.boundaries[max(len(s.boundaries)+1-maxBoundaryCount, 0):], added), added.pts+max(getDueDuration(target), added.overshoot+target/2)
	s.delayEnd = s.delayStart
}

// findIndex returns the index of the latest boundary that frame has reached. Video waits for a keyframe within the tolerance.
func (s *schedule) findIndex(frame elementary.Frame) uint64 {
	if getKind(frame) == kindVideo && frame.IsKeyframe {
		frame.PTS += alignmentTolerance
	} else if getKind(frame) == kindVideo {
		frame.PTS -= alignmentTolerance
	}
	for _, passed := range slices.Backward(s.boundaries) {
		if passed.pts <= frame.PTS {
			return passed.index
		}
	}
	return 0
}

// decideCut adds a boundary at frame, the next one of r, if one is due. It returns false if that needs later frames of other tracks.
func (g *Group) decideCut(r *rendition, frame elementary.Frame, mustDecide bool) bool {
	last := g.schedule.boundaries[len(g.schedule.boundaries)-1]
	if !frame.IsKeyframe || frame.PTS < g.schedule.dueAt || frame.PTS <= last.pts+alignmentTolerance {
		return true
	}
	var overshoot time.Duration
	if getKind(frame) == kindAudio {
		if g.renditions[0].track.IsVideo && frame.DTS-g.clock.newestVideo <= maxTrackSilence {
			isUndecided := func(other *rendition) bool { return other.track.IsVideo && len(other.main.frames) > 0 }
			return mustDecide || r.track.IsVideo || !slices.ContainsFunc(g.renditions, isUndecided)
		}
	} else if overshoot = g.measureOvershoot(frame.DTS); overshoot > 0 && g.skipDelayedKeyframe(frame.DTS, overshoot, frame.PTS-last.pts) {
		return true
	} else if isCut, isDecided := g.compareKeyframes(r, frame.PTS, frame.PTS-last.pts); !isDecided || !isCut {
		return isDecided || mustDecide
	}
	// A rendition that has started an index early is not cut again, unless all have.
	lowestNext, highestNext := r.nextIndex, r.nextIndex
	for _, other := range g.renditions {
		if highestNext = max(highestNext, other.nextIndex); other.track.IsVideo && !g.isLagging(other) {
			lowestNext = min(lowestNext, other.nextIndex)
		}
	}
	g.schedule.addBoundary(boundary{frame.PTS, max(last.index+1, lowestNext, max(highestNext, 1)-1), overshoot}, g.options.SegmentDuration)
	return true
}

// measureOvershoot returns how far after dts audio has ended a part of a video rendition, if that is after the rendition's latest
// picture, and otherwise 0. After a loss of video, the next keyframe starts a period in any case.
func (g *Group) measureOvershoot(dts time.Duration) (overshoot time.Duration) {
	for _, r := range g.renditions {
		if p := r.period; p != nil && p.main == kindVideo && !p.hasLoss[kindVideo] && p.partStart > max(dts+alignmentTolerance, p.clocks[kindVideo].dts) {
			overshoot = max(overshoot, p.partStart-dts)
		}
	}
	return overshoot
}

// skipDelayedKeyframe reports whether the keyframe at dts, which the parts have passed by overshoot, ends no segment of the duration elapsed.
// The durations of those parts cannot be corrected, so the keyframes of the segment's first delay are skipped. A later one is skipped
// only for a large error, because video that is delayed before each keyframe would otherwise end no segment.
func (g *Group) skipDelayedKeyframe(dts, overshoot, elapsed time.Duration) bool {
	s := &g.schedule
	if s.delayEnd == s.delayStart || dts <= s.delayStart+alignmentTolerance {
		s.delayStart, s.delayEnd = dts, dts+overshoot
	}
	return s.delayEnd > dts+alignmentTolerance || overshoot > elapsed/durationErrorDivisor
}

// compareKeyframes decides whether the keyframe of r at pts ends a segment of the duration elapsed. It ignores the tracks that lag.
func (g *Group) compareKeyframes(r *rendition, pts, elapsed time.Duration) (isCut, isDecided bool) {
	isMatch := func(frame elementary.Frame) bool {
		return frame.IsKeyframe && (frame.PTS-pts).Abs() <= alignmentTolerance
	}
	isDecided = true
	for _, other := range g.renditions {
		switch {
		case other == r && elapsed >= getDueDuration(unalignedFactor*g.options.SegmentDuration) && g.isFirstCurrent(r):
			return true, true
		case other == r, !other.track.IsVideo, slices.ContainsFunc(other.main.frames, isMatch):
		case other.maxPTS > pts+alignmentTolerance:
			return false, true
		case !g.isLagging(other):
			isDecided = false
		}
	}
	return true, isDecided
}

// isFirstCurrent reports whether r is the first rendition that does not lag.
func (g *Group) isFirstCurrent(r *rendition) bool {
	return slices.IndexFunc(g.renditions, func(other *rendition) bool { return !g.isLagging(other) }) == slices.Index(g.renditions, r)
}
