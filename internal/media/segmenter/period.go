package segmenter

import (
	"time"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/elementary"
)

const (
	// maxSegmentDuration is the duration at which a segment ends without a keyframe.
	maxSegmentDuration = 30 * time.Second
	// minFirstSegmentDuration limits the effect of Options.StartDelay.
	minFirstSegmentDuration = time.Second
	// maxTimestampStep is how far a timestamp may fall, or advance beyond all tracks of a period with audio.
	maxTimestampStep = time.Second
	// maxTrackSilence is how far one track may advance alone before the other counts as stopped. It is also the
	// longest frame of video without audio.
	maxTrackSilence = 10 * time.Second
	// maxJitter is the timestamp error that is corrected in audio, whose frames must abut.
	maxJitter = 40 * time.Millisecond
	// defaultFrameDuration is assumed for the only frame of a video track.
	defaultFrameDuration = 40 * time.Millisecond
	// minFrameDuration keeps output timestamps strictly increasing at every clock rate.
	minFrameDuration = 250 * time.Microsecond
	// frameOverheadBytes bounds what a container adds to a frame, apart from transport packet headers.
	frameOverheadBytes = 256
)

type trackKind int

const (
	kindVideo trackKind = iota
	kindAudio
	kindCount
)

func getKind(frame elementary.Frame) trackKind {
	if frame.Format.Codec.IsVideo() {
		return kindVideo
	}
	return kindAudio
}

// estimateSize returns an upper bound of the size of frame in a segment.
func estimateSize(frame elementary.Frame) (size int) {
	for _, unit := range frame.Units {
		size += 4 + len(unit)
	}
	return size + size/32 + frameOverheadBytes
}

// trackClock describes the latest frame of a track, in output time.
type trackClock struct {
	hasFrame      bool
	dts, duration time.Duration
}

// advanceClock returns the corrected decode time of frame, whose uncorrected one is dts.
func (c *trackClock) advanceClock(frame elementary.Frame, dts time.Duration) time.Duration {
	duration := defaultFrameDuration
	if c.hasFrame {
		if end := c.dts + c.duration; frame.SampleCount > 0 && (dts-end).Abs() <= maxJitter {
			dts = end
		}
		dts = max(dts, c.dts+minFrameDuration)
		duration = min(dts-c.dts, maxTimestampStep)
	}
	if frame.SampleCount > 0 {
		duration = elementary.ConvertToDuration(frame.SampleCount, frame.Format.ClockRate)
	}
	*c = trackClock{hasFrame: true, dts: max(dts, 0), duration: duration}
	return c.dts
}

// period decides where the parts and segments of one period end.
type period struct {
	options   Options
	container container
	formats   [kindCount]*elementary.Format
	main      trackKind
	offset    time.Duration
	clocks    [kindCount]trackClock
	// hasNewAudio is true while the container has no track for the audio, and hasAudioGap after a late start or a gap of
	// only the audio. Either ends the period at the next keyframe.
	hasNewAudio, hasAudioGap bool
	// pendingAudio is the audio of the next period, with a size of pendingBytes.
	pendingAudio []elementary.Frame
	pendingBytes int

	part                    Part // The flags of the current part.
	partStart, segmentStart time.Duration
	segmentBytes            int
	targetDuration          time.Duration // Of the current segment.
	nextIndex               *uint64       // That of the Segmenter.
}

func (s *Segmenter) newPeriod(formats [kindCount]*elementary.Format) (_ *period, err error) {
	options, discontinuity := s.options, s.previousEnd != 0
	p := &period{options: options, formats: formats, offset: s.offset, nextIndex: &s.nextIndex, part: Part{IsIndependent: true, Discontinuity: discontinuity}}
	p.targetDuration = options.subtractStartDelay(options.SegmentDuration, !discontinuity)
	if formats[kindVideo] == nil {
		p.main = kindAudio
	}
	if p.container, err = newContainer(formats, options.PrefersMP4); err != nil {
		return nil, err
	}
	return p, nil
}

// canContinue reports whether frame belongs to this period.
func (p *period) canContinue(frame elementary.Frame) bool {
	kind, dts := getKind(frame), frame.DTS+p.offset
	if p.pendingBytes > p.options.MaxSegmentBytes/16 {
		return false
	}
	if frame.Format != p.formats[kind] {
		return kind != p.main && (kind == kindAudio || !frame.IsKeyframe)
	}
	maxStep := maxTimestampStep
	if p.formats[kindAudio] == nil {
		maxStep = maxTrackSilence
	}
	// The other track's progress explains a gap only up to maxTrackSilence, because its clock may have another origin.
	clock := p.clocks[kind]
	latest := min(max(p.clocks[kindVideo].dts, p.clocks[kindAudio].dts), clock.dts+maxTrackSilence)
	if clock.hasFrame && (dts < clock.dts-maxTimestampStep || dts > latest+maxStep) {
		return false
	}
	if kind == kindAudio {
		return kind == p.main || (!p.hasStopped(kindVideo) && (p.segmentBytes == 0 || p.segmentBytes+estimateSize(frame) <= p.options.MaxSegmentBytes))
	}
	return !frame.IsKeyframe || (!p.hasNewAudio && !p.hasAudioGap && !p.hasStopped(kindAudio))
}

func (p *period) hasStopped(kind trackKind) bool {
	return p.clocks[kind].hasFrame && p.clocks[kindCount-1-kind].dts-p.clocks[kind].dts > maxTrackSilence
}

func (p *period) addFrame(frame elementary.Frame) error {
	kind, size := getKind(frame), estimateSize(frame)
	if p.isAudioChange(frame) {
		return p.addChangedAudio(frame)
	}
	if frame.Format != p.formats[kind] {
		p.hasNewAudio = p.hasNewAudio || kind == kindAudio
		return nil
	}
	isFirst := !p.clocks[kind].hasFrame
	if kind == kindAudio {
		p.hasNewAudio, p.hasAudioGap = false, p.hasAudioGap || (!isFirst && frame.DTS+p.offset-p.clocks[kind].dts > maxTimestampStep)
	}
	dts := p.clocks[kind].advanceClock(frame, frame.DTS+p.offset)
	frame.DTS, frame.PTS = dts, max(dts+frame.PTS-frame.DTS, 0)
	if kind == p.main && isFirst {
		p.partStart, p.segmentStart, *p.nextIndex = dts, dts, max(*p.nextIndex, frame.SegmentIndex)+1
	} else if kind == p.main {
		elapsed := dts - p.segmentStart
		isDue := frame.SegmentIndex >= *p.nextIndex || (!p.options.isAligned && frame.IsKeyframe && elapsed >= getDueDuration(p.targetDuration))
		// The rest of MaxSegmentBytes is for the audio before the next video frame.
		isLast := isDue || elapsed >= maxSegmentDuration || p.segmentBytes+size > p.options.MaxSegmentBytes/16*15
		if isLast || dts+p.clocks[kind].duration-p.partStart > p.options.PartDuration+time.Millisecond {
			if err := p.emitPart(dts, isLast); err != nil {
				return err
			}
			if p.part.IsIndependent = frame.IsKeyframe; isLast {
				*p.nextIndex = max(*p.nextIndex, frame.SegmentIndex) + 1
			}
		}
	}
	p.segmentBytes += size
	return p.container.writeFrame(frame)
}

// getDueDuration has a tolerance that keeps a keyframe interval just below target from doubling the duration.
func getDueDuration(target time.Duration) time.Duration { return target * 9 / 10 }

// finishPeriod emits the last part, and returns the output time of its end.
func (p *period) finishPeriod() (time.Duration, error) {
	clock := p.clocks[p.main]
	if !clock.hasFrame {
		return maxAudioLead, nil
	}
	return clock.dts + clock.duration, p.emitPart(clock.dts+clock.duration, true)
}

func (p *period) emitPart(end time.Duration, isLast bool) (err error) {
	part := p.part
	part.Index = *p.nextIndex - 1
	part.Duration, part.ContentType, part.IsLast = max(end-p.partStart, media.MinSegmentDuration), p.container.getContentType(), isLast
	if part.Body, err = p.container.takePart(end, isLast); err != nil {
		return err
	}
	if p.part, p.partStart = (Part{}), end; isLast {
		p.segmentStart, p.segmentBytes, p.targetDuration = end, 0, p.options.SegmentDuration
	}
	return p.options.EmitPart(part)
}
