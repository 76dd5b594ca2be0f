package segmenter

import (
	"bytes"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/media/elementary"
)

const (
	// probeDuration is how long one track waits for the other. It delays no segment of 2 s.
	probeDuration = 1800 * time.Millisecond
	// interleaveDuration is how long audio of the previous format may follow the keyframe that starts a period.
	interleaveDuration = 450 * time.Millisecond
	// maxAudioLead is how much audio before its first keyframe a period keeps. It is also the first output time.
	maxAudioLead = time.Second
	// maxProbeFrameCount ends a probe of frames whose timestamps do not advance.
	maxProbeFrameCount = 1024
)

// probe collects the first frames of a period, until its tracks are known. Encoders' metadata cannot be trusted for that.
type probe struct {
	frames  []elementary.Frame
	formats [kindCount]*elementary.Format // Of the first video frame, and of the latest audio frame unless hasOverlappingAudio.
	// hasOverlappingAudio is true once audio plays during the video. Its format is then that of the period, and not of the previous one.
	hasOverlappingAudio bool
	size                int
	// expectsVideo is true while audio must wait for a keyframe, and waitStart is the first audio since the latest video.
	expectsVideo bool
	waitStart    *time.Duration
}

func (p *probe) addFrame(frame elementary.Frame) {
	kind := getKind(frame)
	if p.formats[kindVideo] == nil {
		if !frame.IsKeyframe {
			p.expectsVideo, p.waitStart = true, nil
			return
		}
		if p.waitStart == nil {
			p.waitStart = new(frame.DTS)
		}
		p.expectsVideo = kind == kindVideo || (p.expectsVideo && (frame.DTS-*p.waitStart).Abs() < maxTrackSilence)
		p.discardFrames(func(audio elementary.Frame) bool {
			isReplaced := kind == kindAudio && (audio.Format != frame.Format || (p.expectsVideo && audio.DTS >= frame.DTS))
			return isReplaced || (p.expectsVideo && (frame.DTS-audio.DTS).Abs() > maxAudioLead)
		})
	}
	if p.frames, p.size = append(p.frames, cloneFrame(frame)), p.size+estimateSize(frame); p.formats[kind] == nil || (kind == kindAudio && !p.hasOverlappingAudio) {
		p.formats[kind] = frame.Format
	}
	if kind == kindAudio && p.formats[kindVideo] != nil {
		delay := frame.DTS - p.getMainFrame().DTS
		p.hasOverlappingAudio = p.hasOverlappingAudio || (delay >= 0 && delay < interleaveDuration)
	}
}

func cloneFrame(frame elementary.Frame) elementary.Frame {
	frame.Units = slices.Clone(frame.Units)
	for index, unit := range frame.Units {
		frame.Units[index] = bytes.Clone(unit)
	}
	return frame
}

// discardFrames requires that p has only audio.
func (p *probe) discardFrames(isObsolete func(elementary.Frame) bool) {
	p.frames, p.size, p.formats[kindAudio] = slices.DeleteFunc(p.frames, isObsolete), 0, nil
	for _, frame := range p.frames {
		p.size, p.formats[kindAudio] = p.size+estimateSize(frame), frame.Format
	}
}

func (p *probe) canStartPeriod() bool {
	return p.formats[kindVideo] != nil || (len(p.frames) > 0 && !p.expectsVideo)
}

func (p *probe) isComplete(maxBytes int, duration time.Duration) bool {
	if p.size > maxBytes || len(p.frames) >= maxProbeFrameCount {
		return true
	}
	if !slices.Contains(p.formats[:], nil) {
		duration = interleaveDuration
	}
	return p.canStartPeriod() && (p.frames[len(p.frames)-1].DTS-p.getMainFrame().DTS).Abs() >= duration
}

// getMainFrame returns the first frame of the main track.
func (p *probe) getMainFrame() elementary.Frame {
	return p.frames[max(slices.IndexFunc(p.frames, func(frame elementary.Frame) bool { return getKind(frame) == kindVideo }), 0)]
}
