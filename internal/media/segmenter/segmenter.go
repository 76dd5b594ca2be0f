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

	// isAligned is true in a Group, whose frames have output times and an elementary.Frame.SegmentIndex that decides the cuts.
	isAligned bool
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
	// previousEnd is the output time at which the previous period has ended, or 0.
	previousEnd time.Duration
	// offset converts the encoder's times to output times.
	offset time.Duration
	// nextIndex is the lowest Part.Index that no segment has.
	nextIndex uint64
}

// New returns a Segmenter that waits for its first keyframe.
func New(options Options) *Segmenter {
	return &Segmenter{options: options}
}

// WriteFrame emits the parts that frame completes.
func (s *Segmenter) WriteFrame(frame elementary.Frame) error {
	if s.period != nil {
		if s.period.canContinue(frame) {
			if s.period.isAudioChangeDue(frame) {
				return s.splitPeriod(frame)
			}
			return s.period.addFrame(frame)
		}
		if err := s.endPeriod(); err != nil {
			return err
		}
	}
	if s.probe.addFrame(frame); s.probe.isComplete(s.options.MaxSegmentBytes/2, s.options.subtractStartDelay(probeDuration, s.previousEnd == 0)) {
		return s.startPeriod()
	}
	return nil
}

// IsAwaitingKeyframe reports whether WriteFrame discards video.
func (s *Segmenter) IsAwaitingKeyframe() bool { return s.period == nil && !s.probe.canStartPeriod() }

// MarkLoss completes the current segment. The next one starts at a keyframe, with a discontinuity.
func (s *Segmenter) MarkLoss() error { return s.Flush() }

// Flush emits the frames that no part has yet, and ends the period.
func (s *Segmenter) Flush() error {
	for s.probe.canStartPeriod() {
		if err := s.startPeriod(); err != nil {
			return err
		}
	}
	s.probe = probe{expectsVideo: s.probe.expectsVideo}
	return s.endPeriod()
}

func (s *Segmenter) startPeriod() (err error) {
	frames, first := s.probe.frames, s.probe.getMainFrame()
	// The output keeps a gap of the input, but never runs backward.
	if gap := first.DTS + s.offset - s.previousEnd; !s.options.isAligned && (s.previousEnd == 0 || gap < -maxJitter || gap > maxSegmentDuration) {
		s.offset = max(s.previousEnd, maxAudioLead) - first.DTS
	}
	if s.period, err = s.newPeriod(s.probe.formats); err != nil {
		return err
	}
	s.probe = probe{expectsVideo: s.period.main == kindVideo}
	return s.writeFrames(frames)
}

func (s *Segmenter) writeFrames(frames []elementary.Frame) error {
	for _, frame := range frames {
		if err := s.WriteFrame(frame); err != nil {
			return err
		}
	}
	return nil
}

func (s *Segmenter) endPeriod() (err error) {
	if ended := s.period; ended != nil {
		s.period, s.probe.expectsVideo = nil, ended.main == kindVideo && !ended.hasStopped(kindVideo)
		s.previousEnd, err = ended.finishPeriod()
		for _, frame := range ended.pendingAudio {
			s.probe.addFrame(frame)
		}
	}
	return err
}
