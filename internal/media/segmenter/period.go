package segmenter

import (
	"math"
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
	// longest gap of all tracks that the output keeps.
	maxTrackSilence = 10 * time.Second
	// maxJitter is the timestamp error that is corrected in audio, whose frames must abut.
	maxJitter = 40 * time.Millisecond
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

func getAudioDuration(frame elementary.Frame) time.Duration {
	return elementary.ConvertToDuration(frame.SampleCount, frame.Format.ClockRate)
}

// trackClock describes the latest frame of a track, in output time.
type trackClock struct {
	hasFrame      bool
	dts, duration time.Duration
}

// advanceClock returns the corrected decode time of frame.
func (c *trackClock) advanceClock(frame elementary.Frame) time.Duration {
	dts := frame.DTS
	duration := elementary.DefaultFrameDuration
	if c.hasFrame {
		if end := c.dts + c.duration; frame.SampleCount > 0 && (dts-end).Abs() <= maxJitter {
			dts = end
		}
		dts = max(dts, c.dts+minFrameDuration)
		duration = min(dts-c.dts, maxTimestampStep)
	}
	if frame.SampleCount > 0 {
		duration = getAudioDuration(frame)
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
	order     *decodeOrder // That of the Segmenter.
	clocks    [kindCount]trackClock
	// silences is how far the other track has advanced since the latest frame of each kind. Unlike a difference
	// of their clocks, it does not depend on how the tracks are interleaved.
	silences [kindCount]time.Duration
	// videoRun is the duration of the latest pictures, if several have arrived without audio between them.
	// As much audio may follow them before the video counts as paused.
	videoRun time.Duration
	// maxAudioEnd limits how far audio extends the period beyond the last picture.
	maxAudioEnd time.Duration
	pause       videoPause
	// hasLoss is true after a loss of each kind, for audio only up to its next frame.
	hasLoss [kindCount]bool
	// endsAtKeyframe is true after a gap, a jump, or a change of the audio.
	endsAtKeyframe bool
	// pendingAudio is the audio of the next period, with a size of pendingBytes.
	pendingAudio []elementary.Frame
	pendingBytes int

	hasStarted              bool
	part                    Part // The flags of the current part.
	partStart, segmentStart time.Duration
	partBytes, segmentBytes int
	targetDuration          time.Duration // Of the current segment.
	nextIndex               *uint64       // That of the Segmenter.
}

func (s *Segmenter) newPeriod(formats [kindCount]*elementary.Format) (_ *period, err error) {
	options, discontinuity := s.options, s.nextIndex != 0
	p := &period{options: options, formats: formats, order: &s.order, maxAudioEnd: math.MaxInt64, nextIndex: &s.nextIndex, part: Part{Discontinuity: discontinuity}}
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
	kind := getKind(frame)
	switch {
	case kind == kindAudio && p.main == kindVideo:
		return true
	case frame.Format != p.formats[kind]:
		return false
	case !p.hasStarted || frame.IsContinuation:
		return true
	case frame.DTS-p.getEndTime() > maxTrackSilence: // The segment would become too long.
		return false
	}
	hasLostVideo, hasStoppedAudio := kind == kindVideo && p.hasLoss[kindVideo], p.formats[kindAudio] != nil && p.silences[kindAudio] > maxTrackSilence
	return !frame.IsKeyframe || (!p.endsAtKeyframe && !hasLostVideo && !hasStoppedAudio && !p.followsGap(frame))
}

// followsGap reports whether media is missing before frame. A pause of the video is no gap while audio plays or there is none.
func (p *period) followsGap(frame elementary.Frame) bool {
	kind := getKind(frame)
	clock := p.clocks[kind]
	switch gap := frame.DTS - clock.dts - clock.duration; {
	case !clock.hasFrame:
		return false
	case kind == p.main && frame.FollowsJump:
		return true
	case kind == kindAudio:
		return gap > maxTimestampStep || (p.hasLoss[kindAudio] && gap > maxJitter)
	default:
		return p.formats[kindAudio] != nil && gap-p.silences[kindVideo] > maxTimestampStep && frame.DTS-p.clocks[kindAudio].dts > maxTimestampStep
	}
}

// getEndTime returns how far the main track has advanced. While video pauses or is dropped, that follows the audio.
func (p *period) getEndTime() time.Duration {
	clock := p.clocks[p.main]
	if p.isLedByAudio() {
		clock.duration = max(clock.duration, min(p.silences[kindVideo], p.maxAudioEnd-clock.dts))
	}
	return max(clock.dts+clock.duration, p.partStart)
}

// getPauseThreshold returns the duration of audio without a picture above which the audio ends the parts.
func (p *period) getPauseThreshold() time.Duration { return p.videoRun + maxTimestampStep }

func (p *period) isLedByAudio() bool {
	return p.main == kindVideo && p.hasStarted &&
		(p.silences[kindVideo] > p.getPauseThreshold() || p.hasLoss[kindVideo] || (p.pause.end != 0 && p.exceedsPart(p.pause.end)))
}

// exceedsPart reports whether the current part would be too long if it ended at end.
func (p *period) exceedsPart(end time.Duration) bool {
	return end-p.partStart > p.options.PartDuration+time.Millisecond
}

func (p *period) addFrame(frame elementary.Frame) error {
	kind, size := getKind(frame), estimateSize(frame)
	// The rest of MaxSegmentBytes is for the audio before the next video frame.
	isFull := p.segmentBytes+size > p.options.MaxSegmentBytes/16*15
	if frame.IsContinuation = frame.IsContinuation && p.clocks[kind].hasFrame && !isFull; frame.IsContinuation {
		frame.DTS, frame.PTS = p.clocks[kind].dts, p.clocks[kind].dts
	} else {
		p.endsAtKeyframe = p.endsAtKeyframe || p.followsGap(frame)
		previous := p.clocks[kind]
		dts := p.clocks[kind].advanceClock(frame)
		if kind == kindAudio || !p.order.isReordering() {
			frame.PTS += dts - frame.DTS
		}
		frame.DTS, frame.PTS = dts, max(frame.PTS, 0)
		var err error
		if kind == p.main {
			err = p.cutAtMainFrame(frame, isFull)
		} else {
			err = p.cutAtAudio(frame, size)
		}
		if err != nil {
			return err
		}
		if kind == kindVideo && previous.hasFrame {
			p.extendVideoRun(dts - previous.dts)
		}
		if p.silences[kind] = 0; kind == kindAudio {
			p.hasLoss[kindAudio] = false
			if p.main == kindVideo && p.hasStarted {
				p.silences[kindVideo] += p.clocks[kind].duration
			}
		} else if previous.hasFrame {
			p.silences[kindAudio] += dts - previous.dts
		}
	}
	p.partBytes, p.segmentBytes = p.partBytes+size, p.segmentBytes+size
	return p.container.writeFrame(frame)
}

// extendVideoRun takes the step between the decode times of the latest two pictures, before silences is updated.
func (p *period) extendVideoRun(step time.Duration) {
	switch {
	case p.silences[kindVideo] > 0:
		p.videoRun = 0
	case p.videoRun == 0: // The first picture of the run counts with the same duration.
		p.videoRun = min(2*step, maxTrackSilence/2)
	default:
		p.videoRun = min(p.videoRun+step, maxTrackSilence/2)
	}
}

func (p *period) startSegment(start time.Duration, index uint64) {
	p.hasStarted, p.partStart, p.segmentStart, *p.nextIndex = true, start, start, max(*p.nextIndex, index)+1
}

// cutAtMainFrame follows the advance of the clock to frame.
func (p *period) cutAtMainFrame(frame elementary.Frame, isFull bool) error {
	if !p.hasStarted {
		p.startSegment(frame.DTS, frame.SegmentIndex)
		p.part.IsIndependent = frame.IsKeyframe
		return nil
	}
	end := max(frame.DTS, p.partStart)
	elapsed := end - p.segmentStart
	isDue := elapsed >= getDueDuration(p.targetDuration)
	isLast := frame.SegmentIndex >= *p.nextIndex || (!p.options.isAligned && frame.IsKeyframe && isDue) || elapsed >= maxSegmentDuration || isFull
	return p.cutPart(end, p.clocks[p.main].duration, frame.SegmentIndex, isLast, frame.IsKeyframe)
}

// cutAtAudio ends parts while the video pauses, so that each lasts as long as its media.
func (p *period) cutAtAudio(frame elementary.Frame, size int) error {
	isFull := p.segmentBytes+size > p.options.MaxSegmentBytes
	if isFull && !p.hasStarted {
		p.startSegment(frame.DTS, frame.SegmentIndex)
	}
	if !isFull && !p.isLedByAudio() {
		return nil
	}
	end := p.getEndTime()
	isLast := end-p.segmentStart >= maxSegmentDuration || isFull
	duration := p.clocks[kindAudio].duration
	if p.pause.isAtLastAudio {
		duration = max(duration, p.pause.end-end)
	} else if p.options.isAligned && p.isLedByAudio() && (p.pause.end == 0 || p.pause.end == unknownPauseEnd) {
		duration *= 2 // The next picture is unknown, and may end the part up to one audio frame later.
	}
	return p.cutPart(end, duration, frame.SegmentIndex, isLast, false)
}

// cutPart ends the part before a frame at end if isLast, or if that frame's duration would make the part too long.
func (p *period) cutPart(end, duration time.Duration, index uint64, isLast, isKeyframe bool) error {
	if p.partBytes == 0 || (!isLast && (end == p.partStart || !p.exceedsPart(end+duration))) {
		return nil
	}
	if err := p.emitPart(end, isLast); err != nil {
		return err
	}
	if p.part.IsIndependent = isKeyframe; isLast {
		p.startSegment(end, index)
	}
	return nil
}

// getDueDuration has a tolerance that keeps a keyframe interval just below target from doubling the duration.
func getDueDuration(target time.Duration) time.Duration { return target * 9 / 10 }

// finishPeriod emits the last part.
func (p *period) finishPeriod() error {
	if p.partBytes == 0 {
		return nil
	}
	if !p.hasStarted {
		p.startSegment(p.clocks[kindAudio].dts, 0)
	}
	return p.emitPart(p.getEndTime(), true)
}

func (p *period) emitPart(end time.Duration, isLast bool) (err error) {
	part := p.part
	part.Index = *p.nextIndex - 1
	part.Duration, part.ContentType, part.IsLast = max(end-p.partStart, media.MinSegmentDuration), p.container.getContentType(), isLast
	pictureEnd := end
	if p.pause.end != unknownPauseEnd { // After a gap between two MP4 samples, browsers wait for a keyframe.
		pictureEnd = max(end, p.pause.end)
	}
	if part.Body, err = p.container.takePart(pictureEnd, isLast); err != nil {
		return err
	}
	if p.part, p.partStart, p.partBytes = (Part{}), end, 0; isLast {
		p.segmentBytes, p.targetDuration = 0, p.options.SegmentDuration
	}
	return p.options.EmitPart(part)
}
