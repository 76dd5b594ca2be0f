package segmenter

import (
	"math"
	"time"

	"bitlark.example/bitlark/internal/media/elementary"
)

// audioHold queues the audio that would end parts without video. Only the next picture shows whether the video has paused
// or is delayed, and the duration of an emitted part cannot be corrected.
type audioHold struct {
	queue    frameQueue
	duration time.Duration
	// earlyCount is the number of frames at the head of queue that are within the pause threshold. They precede the next picture
	// whatever its time, and wait only to learn whether they must end parts.
	earlyCount int
	// offset is the decode time of the audio minus that of the video, for frames that arrive together.
	offset time.Duration
}

// videoPause describes the video that is known to be absent while held audio is written.
type videoPause struct {
	// end is the decode time of the next picture, unknownPauseEnd, or 0 without a pause.
	end time.Duration
	// isAtLastAudio is true for the audio frame that directly precedes that picture.
	isAtLastAudio bool
}

const unknownPauseEnd = time.Duration(math.MaxInt64)

// writeAudio holds frame while the video may be delayed or dropped, for up to maxTrackSilence. With several renditions the
// hold ends at the pause threshold: their viewers keep the audio, and renditions without video cut at the same times.
func (s *Segmenter) writeAudio(frame elementary.Frame) error {
	p, hold, duration := s.period, &s.hold, getAudioDuration(frame)
	if p != nil && p.main == kindVideo && p.hasStarted && !p.isLedByAudio() {
		silence, heldCount := p.silences[kindVideo]+hold.duration+duration, len(hold.queue.frames)
		isEarly := heldCount == hold.earlyCount && silence <= p.getPauseThreshold()
		mayEndPart := p.clocks[kindVideo].dts+silence-p.partStart > s.options.PartDuration/2 && !p.isAudioChange(frame)
		if s.options.isAligned && !isEarly {
			if err := s.releaseAudio(heldCount, unknownPauseEnd); err != nil {
				return err
			}
		} else if (!isEarly || heldCount > 0 || mayEndPart) && silence <= maxTrackSilence && !hold.queue.isFull(s.options) {
			if isEarly {
				hold.earlyCount++
			} else if heldCount == hold.earlyCount {
				hold.offset = frame.DTS - p.clocks[kindVideo].dts - p.silences[kindVideo] - hold.duration
			}
			hold.queue.addFrame(cloneFrame(frame))
			hold.duration += duration
			return nil
		}
	}
	if err := s.releaseAudioWithoutPicture(false); err != nil {
		return err
	}
	return s.writeOrderedFrame(frame)
}

// writePicture writes frame after the held audio that precedes it. The hold ends once the video has caught up.
func (s *Segmenter) writePicture(frame elementary.Frame) error {
	hold, pauseEnd := &s.hold, time.Duration(0)
	count := hold.earlyCount
	for count < len(hold.queue.frames) && hold.queue.frames[count].DTS-hold.offset < frame.DTS {
		count++
	}
	if count > 0 && s.followsDroppedPictures(frame) {
		pauseEnd = frame.DTS
	}
	if err := s.releaseAudio(count, pauseEnd); err != nil {
		return err
	}
	if err := s.writeOrderedFrame(frame); err != nil || hold.duration > maxTimestampStep/2 {
		return err
	}
	return s.releaseAudio(len(hold.queue.frames), 0)
}

// followsDroppedPictures reports whether frame continues the period after a gap that the audio fills. The steps of a
// low frame rate are no gaps.
func (s *Segmenter) followsDroppedPictures(frame elementary.Frame) bool {
	p := s.period
	if p == nil || frame.Format != s.videoFormat || frame.FollowsJump || frame.IsContinuation || s.order.isReordering() {
		return false
	}
	step := frame.DTS - p.clocks[kindVideo].dts
	return step > p.clocks[kindVideo].duration*3/2 && step <= p.silences[kindVideo]+s.hold.duration+maxTimestampStep
}

// releaseAudio writes count held frames. pauseEnd is their videoPause.end.
func (s *Segmenter) releaseAudio(count int, pauseEnd time.Duration) error {
	for index := range count {
		p, frame := s.period, s.hold.queue.takeFrame()
		s.hold.duration, s.hold.earlyCount = s.hold.duration-getAudioDuration(frame), max(s.hold.earlyCount-1, 0)
		if p != nil {
			p.pause = videoPause{end: pauseEnd, isAtLastAudio: index == count-1 && pauseEnd != unknownPauseEnd}
		}
		if err := s.writeOrderedFrame(frame); err != nil {
			return err
		}
		if p != nil {
			p.pause = videoPause{}
		}
	}
	return nil
}

// releaseAudioWithoutPicture ends the hold. Its audio ends parts if it exceeds the pause threshold, or if isVideoLost.
func (s *Segmenter) releaseAudioWithoutPicture(isVideoLost bool) error {
	count := len(s.hold.queue.frames)
	if p := s.period; p != nil && (isVideoLost || p.silences[kindVideo]+s.hold.duration > p.getPauseThreshold()) {
		return s.releaseAudio(count, unknownPauseEnd)
	}
	return s.releaseAudio(count, 0)
}

// releaseFinalAudio precedes the end of the period. Audio that plays during the written pictures adds no duration.
func (s *Segmenter) releaseFinalAudio() error {
	if frames := s.hold.queue.frames; len(frames) > s.hold.earlyCount && s.period != nil {
		last, keyframe := frames[len(frames)-1], s.still.keyframe
		s.period.maxAudioEnd = last.DTS + getAudioDuration(last) - (keyframe.PTS - keyframe.DTS)
	}
	return s.releaseAudioWithoutPicture(false)
}
