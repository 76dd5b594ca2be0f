package segmenter

import "bitlark.example/bitlark/internal/media/elementary"

// isAudioChange reports whether frame is audio that continues the timestamps of the period, but not its formats.
func (p *period) isAudioChange(frame elementary.Frame) bool {
	if getKind(frame) != kindAudio || (frame.Format == p.formats[kindAudio] && len(p.pendingAudio) == 0) {
		return false
	}
	clock, dts := p.clocks[kindAudio], frame.DTS+p.offset
	// Another format before the first frame of the audio track is that of the previous period.
	if p.formats[kindAudio] != nil && (!clock.hasFrame || dts < clock.dts-maxTimestampStep) {
		return false
	}
	return (dts - p.clocks[kindVideo].dts).Abs() <= maxTrackSilence
}

// addChangedAudio writes frame to a new track if the container can add one, and otherwise keeps frame for the next period.
func (p *period) addChangedAudio(frame elementary.Frame) error {
	if p.formats[kindAudio] == nil && len(p.pendingAudio) == 0 {
		isAdded, err := p.container.addAudioTrack(frame.Format)
		if err != nil {
			return err
		}
		if isAdded {
			p.formats[kindAudio], p.hasAudioGap = frame.Format, true
			return p.addFrame(frame)
		}
	}
	p.hasNewAudio, p.pendingAudio, p.pendingBytes = true, append(p.pendingAudio, cloneFrame(frame)), p.pendingBytes+estimateSize(frame)
	return nil
}

// isAudioChangeDue reports whether frame is video, and pendingAudio has waited interleaveDuration for a keyframe.
func (p *period) isAudioChangeDue(frame elementary.Frame) bool {
	count := len(p.pendingAudio)
	return count > 0 && getKind(frame) == kindVideo && p.pendingAudio[count-1].DTS-p.pendingAudio[0].DTS >= interleaveDuration
}

// splitPeriod starts a period with videoFrame, which need not be a keyframe, and the pending audio.
func (s *Segmenter) splitPeriod(videoFrame elementary.Frame) (err error) {
	audioFrames := s.period.pendingAudio
	if s.previousEnd, err = s.period.finishPeriod(); err != nil {
		return err
	}
	if s.period, err = s.newPeriod([kindCount]*elementary.Format{videoFrame.Format, audioFrames[0].Format}); err != nil {
		return err
	}
	return s.writeFrames(append([]elementary.Frame{videoFrame}, audioFrames...))
}
