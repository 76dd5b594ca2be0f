package segmenter

import (
	"time"

	"bitlark.example/bitlark/internal/media/elementary"
)

// audioHold queues the audio that would end parts without video. Only the next picture shows whether the video has paused
// or is delayed, and the duration of an emitted part cannot be corrected.
type audioHold struct {
	queue    frameQueue
	duration time.Duration
	// offset is the decode time of the audio minus that of the video, for frames that arrive together.
	offset time.Duration
}

// writeAudio holds frame while the video may be delayed, for up to maxTrackSilence. A Group of several renditions
// delays parts by at most maxHoldDuration, so it has no such hold.
func (s *Segmenter) writeAudio(frame elementary.Frame) error {
	p, hold, duration := s.period, &s.hold, getAudioDuration(frame)
	if !s.options.isAligned && p != nil && p.main == kindVideo && p.hasStarted && !p.isLedByAudio() {
		silence := p.silences[kindVideo] + hold.duration + duration
		isEmpty := len(hold.queue.frames) == 0
		if (!isEmpty || silence > p.getPauseThreshold()) && silence <= maxTrackSilence && !hold.queue.isFull(s.options) {
			if isEmpty {
				hold.offset = frame.DTS - p.clocks[kindVideo].dts - p.silences[kindVideo]
			}
			hold.queue.addFrame(cloneFrame(frame))
			hold.duration += duration
			return nil
		}
	}
	if err := s.releaseAllAudio(); err != nil {
		return err
	}
	return s.writeOrderedFrame(frame)
}

// writePicture writes frame after the held audio that precedes it. The hold ends once the video has caught up.
func (s *Segmenter) writePicture(frame elementary.Frame) error {
	for hold := &s.hold; len(hold.queue.frames) > 0 && hold.queue.frames[0].DTS-hold.offset < frame.DTS; {
		if err := s.releaseAudioFrame(); err != nil {
			return err
		}
	}
	if err := s.writeOrderedFrame(frame); err != nil || s.hold.duration > maxTimestampStep/2 {
		return err
	}
	return s.releaseAllAudio()
}

func (s *Segmenter) releaseAudioFrame() error {
	frame := s.hold.queue.takeFrame()
	s.hold.duration -= getAudioDuration(frame)
	return s.writeOrderedFrame(frame)
}

func (s *Segmenter) releaseAllAudio() error {
	for len(s.hold.queue.frames) > 0 {
		if err := s.releaseAudioFrame(); err != nil {
			return err
		}
	}
	return nil
}

// releaseFinalAudio precedes the end of the period. Audio that plays during the written pictures adds no duration.
func (s *Segmenter) releaseFinalAudio() error {
	if frames := s.hold.queue.frames; len(frames) > 0 && s.period != nil {
		last, keyframe := frames[len(frames)-1], s.still.keyframe
		s.period.maxAudioEnd = last.DTS + getAudioDuration(last) - (keyframe.PTS - keyframe.DTS)
	}
	return s.releaseAllAudio()
}
