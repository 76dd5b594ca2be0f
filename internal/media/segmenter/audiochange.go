package segmenter

import "bitlark.example/bitlark/internal/media/elementary"

// isAudioChange reports whether frame is audio beside video that has another format than the period's, or follows a gap.
// Such audio waits for a keyframe, which starts the next period.
func (p *period) isAudioChange(frame elementary.Frame) bool {
	if p.main != kindVideo || getKind(frame) != kindAudio {
		return false
	}
	return len(p.pendingAudio) > 0 || frame.Format != p.formats[kindAudio] || p.followsGap(frame)
}

// addChangedAudio writes frame to a new track if the container can add one, and otherwise keeps frame for the next period.
func (p *period) addChangedAudio(frame elementary.Frame) error {
	p.endsAtKeyframe = true
	if p.formats[kindAudio] == nil && len(p.pendingAudio) == 0 {
		isAdded, err := p.container.addAudioTrack(frame.Format)
		if err != nil {
			return err
		}
		if isAdded {
			p.formats[kindAudio] = frame.Format
			return p.addFrame(frame)
		}
	}
	p.pendingAudio, p.pendingBytes = append(p.pendingAudio, cloneFrame(frame)), p.pendingBytes+estimateSize(frame)
	return nil
}

// isAudioChangeDue reports whether pendingAudio has waited interleaveDuration for a keyframe, or is too large.
func (p *period) isAudioChangeDue() bool {
	count := len(p.pendingAudio)
	return count > 0 && (p.pendingAudio[count-1].DTS-p.pendingAudio[0].DTS >= interleaveDuration || p.pendingBytes > p.options.MaxSegmentBytes/16)
}

// writePendingAudio starts a period without a keyframe wherever the format of the pending audio changes.
func (s *Segmenter) writePendingAudio() error {
	frames := s.period.pendingAudio
	s.period.pendingAudio, s.period.pendingBytes = nil, 0
	for _, frame := range frames {
		if ended := s.period; frame.Format != ended.formats[kindAudio] {
			if err := s.replacePeriod([kindCount]*elementary.Format{ended.formats[kindVideo], frame.Format}); err != nil {
				return err
			}
			s.period.inheritVideoClock(ended)
		}
		if err := s.period.addFrame(frame); err != nil {
			return err
		}
	}
	return nil
}

// inheritVideoClock starts p at the end of the video of previous, so that audio can cut p before its first picture.
func (p *period) inheritVideoClock(previous *period) {
	if previous.hasStarted {
		p.clocks[kindVideo], p.silences[kindVideo] = previous.clocks[kindVideo], previous.silences[kindVideo]
		p.startSegment(previous.partStart, 0)
		p.part.IsIndependent = false
	}
}
