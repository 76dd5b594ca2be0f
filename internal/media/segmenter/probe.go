package segmenter

import (
	"bytes"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/media/elementary"
)

const (
	// probeDuration is how long one track waits for another that is not declared. It delays no segment of 2 s.
	probeDuration = 1800 * time.Millisecond
	// interleaveDuration is how long audio of the previous format may follow the keyframe that starts a period.
	interleaveDuration = 450 * time.Millisecond
	// maxAudioLead is how much audio before its first picture a period keeps. Chromium does not start tracks that begin 1 s apart.
	maxAudioLead = 900 * time.Millisecond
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
	// starts and ends are the first and the highest decode time of each kind. The first picture restarts that of the audio.
	starts, ends [kindCount]time.Duration
	// expectsVideo is true while audio waits for a picture, for up to maxTrackSilence.
	expectsVideo bool
}

// addFrame retains frame. It reports whether it has discarded audio that precedes the first picture.
func (p *probe) addFrame(frame elementary.Frame) (hasDiscarded bool) {
	kind := getKind(frame)
	if kind == kindVideo && p.formats[kindVideo] == nil {
		hasDiscarded = p.discardAudio(min(frame.PTS, p.ends[kindAudio]) - maxAudioLead)
		p.starts[kindAudio] = p.ends[kindAudio]
	}
	if p.formats[kind] == nil {
		p.formats[kind], p.starts[kind], p.ends[kind] = frame.Format, frame.DTS, frame.DTS
	}
	p.frames, p.size, p.ends[kind] = append(p.frames, frame), p.size+estimateSize(frame), max(p.ends[kind], frame.DTS)
	if kind == kindAudio && !p.hasOverlappingAudio {
		p.formats[kindAudio], p.hasOverlappingAudio = frame.Format, p.formats[kindVideo] != nil && frame.DTS >= p.starts[kindVideo]
	}
	return hasDiscarded
}

func cloneFrame(frame elementary.Frame) elementary.Frame {
	frame.Units = slices.Clone(frame.Units)
	for index, unit := range frame.Units {
		frame.Units[index] = bytes.Clone(unit)
	}
	return frame
}

// discardAudio requires that p has only audio. It reports whether there were frames before startTime.
func (p *probe) discardAudio(startTime time.Duration) bool {
	count := 0
	for ; count < len(p.frames) && p.frames[count].DTS < startTime; count++ {
		p.size -= estimateSize(p.frames[count])
	}
	if p.frames = slices.Delete(p.frames, 0, count); len(p.frames) > 0 {
		p.starts[kindAudio] = p.frames[0].DTS
	}
	return count > 0
}

func (p *probe) getMainKind() trackKind {
	if p.formats[kindVideo] == nil {
		return kindAudio
	}
	return kindVideo
}

func (p *probe) isWaitingForVideo() bool { return p.expectsVideo && p.formats[kindVideo] == nil }

func (p *probe) isComplete(maxBytes int, duration time.Duration) bool {
	if p.size > maxBytes || len(p.frames) >= maxProbeFrameCount {
		return true
	}
	if p.formats[kindVideo] == nil {
		if p.expectsVideo {
			duration = maxTrackSilence
		}
		return p.ends[kindAudio]-p.starts[kindAudio] >= duration
	}
	if p.formats[kindAudio] != nil {
		duration = interleaveDuration
	}
	return max(p.ends[kindVideo]-p.starts[kindVideo], p.ends[kindAudio]-p.starts[kindAudio]) >= duration
}
