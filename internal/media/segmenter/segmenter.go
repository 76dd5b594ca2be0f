package segmenter

import (
	"time"

	"bitlark.example/bitlark/internal/media/elementary"
)

// Part is a piece of a segment.
type Part struct {
	// Body is valid only during the call of Options.EmitPart.
	Body        []byte
	Duration    time.Duration
	ContentType string
	// IsIndependent is true if the part starts with a keyframe.
	IsIndependent bool
	// IsLast is true if the part completes its segment.
	IsLast bool
	// Discontinuity is true for the first part of each period but the first.
	Discontinuity bool
	// Index counts the segments. It is the same in all renditions of a Group for the same media time, and can then skip values.
	Index uint64
	// Rendition is the index in Group.ListRenditions.
	Rendition int
}

// Options configures a Segmenter.
type Options struct {
	// SegmentDuration is a target: a segment ends at the first keyframe at about that duration or later.
	SegmentDuration time.Duration
	// StartDelay is how long the encoder has waited to start. It is subtracted from the target of the first segment.
	StartDelay time.Duration
	// PartDuration is the longest duration of a part at a constant frame rate.
	PartDuration time.Duration
	// MaxSegmentBytes is the size that a segment does not exceed, unless a few frames do.
	MaxSegmentBytes int
	// PrefersMP4 selects fragmented MP4 also for the codecs that players accept in MPEG-TS.
	PrefersMP4 bool
	EmitPart   func(Part) error
	// ReportWarning, if set, gets the cause of each frame that is dropped, or whose timing is changed.
	ReportWarning func(cause string)

	// isAligned is true in a Group, whose frames have output times and an elementary.Frame.SegmentIndex that decides the cuts.
	isAligned bool
}

func (o Options) reportWarning(cause string) {
	if o.ReportWarning != nil {
		o.ReportWarning(cause)
	}
}

// subtractStartDelay shortens duration in the first period, but not below minFirstSegmentDuration.
func (o Options) subtractStartDelay(duration time.Duration, isFirstPeriod bool) time.Duration {
	if !isFirstPeriod {
		return duration
	}
	return max(duration-o.StartDelay, min(duration, minFirstSegmentDuration))
}

// Segmenter is an elementary.Sink for at most one video and one audio track. It is not safe for concurrent use, and not usable after an error.
type Segmenter struct {
	options Options
	period  *period // nil while probe collects the first frames of the next one.
	probe   probe
	clock   inputClock // Unused in a Group of several renditions.
	order   decodeOrder
	still   stillPicture
	hold    audioHold
	// videoFormat is that of the latest keyframe. It is nil while other pictures cannot be decoded.
	videoFormat *elementary.Format
	// dropTimeout is the audio that must follow the latest dropped picture for the video to count as stopped.
	dropTimeout time.Duration
	// nextIndex is the lowest Part.Index that no segment has.
	nextIndex uint64
}

// New returns a Segmenter that waits for its first keyframe.
func New(options Options) *Segmenter {
	return &Segmenter{options: options}
}

// WriteFrame emits the parts that frame completes.
func (s *Segmenter) WriteFrame(frame elementary.Frame) error {
	if !s.options.isAligned {
		s.clock.convertFrame(&frame, s.options.reportWarning)
	}
	if getKind(frame) == kindAudio {
		return s.writeAudio(frame)
	}
	return s.writePicture(frame)
}

// writeOrderedFrame takes a frame with output times that is not held.
func (s *Segmenter) writeOrderedFrame(frame elementary.Frame) error {
	if getKind(frame) == kindAudio {
		s.dropTimeout = max(s.dropTimeout-getAudioDuration(frame), 0)
	} else if !s.acceptPicture(&frame) {
		s.options.reportWarning("pictures that depend on missing ones are dropped up to the next keyframe")
		s.discardVideo()
		return nil
	}
	if s.period != nil {
		if s.period.canContinue(frame) {
			if err := s.addFrame(frame); err != nil || getKind(frame) == kindVideo {
				return err
			}
			return s.writeStillPicture(frame.SegmentIndex)
		}
		if err := s.endPeriod(); err != nil {
			return err
		}
	}
	s.addToProbe(cloneFrame(frame))
	if s.probe.isComplete(s.options.MaxSegmentBytes/2, s.options.subtractStartDelay(probeDuration, s.nextIndex == 0)) {
		return s.startPeriod()
	}
	return nil
}

// acceptPicture reports whether frame can be decoded, and then gives it a decode time.
func (s *Segmenter) acceptPicture(frame *elementary.Frame) bool {
	if frame.IsKeyframe {
		s.videoFormat, s.dropTimeout = frame.Format, 0
	} else if frame.Format != s.videoFormat {
		return false
	}
	if s.order.measureFrame(*frame) {
		s.order.reassignDecodeTimes(s.probe.frames)
	}
	s.order.assignDecodeTime(frame)
	s.still.recordFrame(*frame)
	return true
}

// discardVideo drops the pictures up to the next keyframe, which starts a period. The audio continues.
func (s *Segmenter) discardVideo() {
	if s.videoFormat, s.dropTimeout = nil, maxTrackSilence/2; s.period != nil {
		s.period.hasLoss[kindVideo] = true
	} else if s.probe.expectsVideo = true; s.probe.isWaitingForVideo() && s.probe.discardAudio(s.probe.ends[kindAudio]-probeDuration-maxAudioLead) {
		s.options.reportWarning(earlyAudioWarning)
	}
}

const earlyAudioWarning = "audio that precedes the first keyframe is dropped"

func (s *Segmenter) addToProbe(frame elementary.Frame) {
	if s.probe.addFrame(frame) {
		s.options.reportWarning(earlyAudioWarning)
	}
}

// addFrame takes a frame that continues the period.
func (s *Segmenter) addFrame(frame elementary.Frame) error {
	if !s.period.isAudioChange(frame) {
		return s.period.addFrame(frame)
	}
	if err := s.period.addChangedAudio(frame); err != nil || !s.period.isAudioChangeDue() {
		return err
	}
	return s.writePendingAudio()
}

// IsAwaitingKeyframe reports whether WriteFrame discards video, or holds audio for it.
func (s *Segmenter) IsAwaitingKeyframe() bool {
	return s.dropTimeout > 0 || (s.period == nil && (len(s.probe.frames) == 0 || s.probe.isWaitingForVideo()))
}

// MarkLoss implements elementary.Sink. The next keyframe has a discontinuity, unless the timestamps show that no audio is missing.
func (s *Segmenter) MarkLoss(track elementary.Track, _ string) error {
	if err := s.releaseAudioWithoutPicture(track.IsVideo); err != nil {
		return err
	}
	if s.period == nil && s.probe.formats[s.probe.getMainKind()] != nil && track.IsVideo == (s.probe.formats[kindVideo] != nil) && !s.probe.isWaitingForVideo() {
		if err := s.startPeriod(); err != nil {
			return err
		}
	}
	if track.IsVideo {
		s.discardVideo()
	} else if s.period != nil {
		s.period.hasLoss[kindAudio] = true
	}
	return nil
}

// Flush emits the frames that no part has yet, and ends the period. The next one starts at a keyframe.
func (s *Segmenter) Flush() error {
	if err := s.releaseFinalAudio(); err != nil {
		return err
	}
	if s.options.isAligned && s.probe.isWaitingForVideo() { // A rendition with video has no period without it.
		s.probe = probe{expectsVideo: true}
	}
	if s.videoFormat = nil; len(s.probe.frames) > 0 {
		if err := s.startPeriod(); err != nil {
			return err
		}
	}
	if s.period != nil {
		if err := s.writePendingAudio(); err != nil {
			return err
		}
	}
	return s.endPeriod()
}

// startPeriod writes each frame of the probe once: a further period among them starts without another probe.
func (s *Segmenter) startPeriod() error {
	collected := s.probe
	s.probe = probe{}
	if err := s.replacePeriod(collected.formats); err != nil {
		return err
	}
	for _, frame := range collected.frames {
		formats, kind := s.period.formats, getKind(frame)
		if kind == kindAudio && frame.Format != formats[kindAudio] && !s.period.clocks[kindAudio].hasFrame && s.period.main == kindVideo {
			s.options.reportWarning("audio of the previous format at the start of a period is dropped")
			continue
		}
		if !s.period.canContinue(frame) {
			if err := s.writePendingAudio(); err != nil {
				return err
			}
			formats = s.period.formats
			formats[kind] = frame.Format
			if err := s.replacePeriod(formats); err != nil {
				return err
			}
		}
		if err := s.addFrame(frame); err != nil {
			return err
		}
	}
	return nil
}

// replacePeriod requires that the current period, if any, has no pending audio.
func (s *Segmenter) replacePeriod(formats [kindCount]*elementary.Format) (err error) {
	if s.period != nil {
		if err := s.period.finishPeriod(); err != nil {
			return err
		}
	}
	s.period, err = s.newPeriod(formats)
	return err
}

func (s *Segmenter) endPeriod() error {
	ended := s.period
	if ended == nil {
		return nil
	}
	s.period, s.probe.expectsVideo = nil, ended.main == kindVideo
	for _, frame := range ended.pendingAudio {
		s.addToProbe(frame)
	}
	return ended.finishPeriod()
}
