package segmenter

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/media/elementary"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// maxHoldDuration is how far a video track may be behind the newest one before the others cut without it.
	maxHoldDuration = 500 * time.Millisecond
	// stopDuration is how far the other video tracks advance without a frame of one before its segment is completed.
	stopDuration = 3 * time.Second
	// maxQueuedCount bounds each queue of a rendition. It holds 10 s of audio.
	maxQueuedCount = 512
)

// Group is an elementary.TrackSink that cuts one rendition for each video track, with the first audio track, and one for each
// further audio track. It is not safe for concurrent use, and not usable after an error.
type Group struct {
	options Options
	// declared has the tracks that precede the first frame. Without video, each audio track is a rendition.
	declared map[elementary.Track]bool
	// sharedAudio is the audio track of the video renditions.
	sharedAudio elementary.Track
	// renditions is nil before the first frame. Those with video come first.
	renditions []*rendition
	clock      inputClock
	schedule   schedule
}

// rendition holds the frames of one Segmenter whose segment is not decided yet.
type rendition struct {
	*Segmenter
	track elementary.Track
	// main has frames of track, and audio those of the shared track.
	main, audio frameQueue
	// The fields below describe the frames of track that have arrived. seenAt was the Group's newest video time at the latest one.
	lastDTS, maxPTS, seenAt time.Duration
	format                  *elementary.Format
}

// frameQueue has cloned frames in decode order.
type frameQueue struct {
	frames []elementary.Frame
	size   int
}

func (q *frameQueue) addFrame(frame elementary.Frame) {
	q.frames, q.size = append(q.frames, frame), q.size+estimateSize(frame)
}

func (q *frameQueue) takeFrame() elementary.Frame {
	frame := q.frames[0]
	q.frames, q.size = slices.Delete(q.frames, 0, 1), q.size-estimateSize(frame)
	return frame
}

func (q *frameQueue) isFull(options Options) bool {
	return len(q.frames) >= maxQueuedCount || q.size > options.MaxSegmentBytes/4
}

// NewGroup returns a Group without tracks.
func NewGroup(options Options) *Group {
	return &Group{options: options, declared: make(map[elementary.Track]bool)}
}

// DeclareTrack announces track before the first frame. It reports whether the Group cuts that track: a later one only
// if it is the first of its kind, because the renditions of a broadcast are fixed.
func (g *Group) DeclareTrack(track elementary.Track) (isUsed bool, err error) {
	if g.renditions == nil {
		g.declared[track] = true
		if count := len(g.listMainTracks()); count > segment.MaxRenditionCount {
			return false, fmt.Errorf("the encoder sends over %d renditions: one for each video track, and one for each audio track after the first", segment.MaxRenditionCount)
		}
	} else if len(g.listTracks(track.IsVideo)) == 0 && (!track.IsVideo || len(g.renditions) == 1) {
		if g.declared[track] = true; !track.IsVideo {
			g.sharedAudio = track
		} else {
			g.renditions[0].probe.expectsVideo = true
		}
	}
	return g.declared[track], nil
}

func (g *Group) listTracks(isVideo bool) []elementary.Track {
	tracks := slices.SortedFunc(maps.Keys(g.declared), func(a, b elementary.Track) int { return cmp.Compare(a.ID, b.ID) })
	return slices.DeleteFunc(tracks, func(track elementary.Track) bool { return track.IsVideo != isVideo })
}

func (g *Group) listMainTracks() []elementary.Track {
	video, audio := g.listTracks(true), g.listTracks(false)
	return append(video, audio[min(len(video), len(audio), 1):]...)
}

// ListRenditions returns the track that distinguishes each rendition. It is empty before the first frame.
func (g *Group) ListRenditions() (tracks []elementary.Track) {
	for _, r := range g.renditions {
		tracks = append(tracks, r.track)
	}
	return tracks
}

func (g *Group) createRenditions() {
	tracks := g.listMainTracks()
	if len(tracks) == 0 {
		tracks = []elementary.Track{{IsVideo: true}}
	}
	if audio := g.listTracks(false); len(audio) > 0 {
		g.sharedAudio = audio[0]
	}
	for index, track := range tracks {
		options := g.options
		options.isAligned, options.EmitPart = len(tracks) > 1, func(part Part) error {
			part.Rendition = index
			return g.options.EmitPart(part)
		}
		g.renditions = append(g.renditions, &rendition{Segmenter: New(options), track: track, lastDTS: firstOutputTime, seenAt: firstOutputTime})
		g.renditions[index].probe.expectsVideo = track.IsVideo && g.declared[track]
	}
}

// WriteFrame takes a frame of a used track, or of the only track of its kind. It emits the parts that frame completes.
func (g *Group) WriteFrame(frame elementary.Frame) error {
	if g.renditions == nil {
		g.createRenditions()
	}
	if len(g.renditions) == 1 {
		return g.renditions[0].WriteFrame(frame)
	}
	frame = cloneFrame(frame)
	previousVideo := max(g.clock.newestVideo, firstOutputTime)
	g.clock.convertFrame(&frame, g.options.reportWarning)
	track := frame.GetTrack()
	g.schedule.startSchedule(frame.PTS, g.options)
	for _, r := range g.renditions {
		r.seenAt += max(g.clock.newestVideo-previousVideo-maxTimestampStep, 0) // A pause of all video is no stop of one track.
		r.options.PrefersMP4 = r.options.PrefersMP4 || needsMP4(frame.Format)  // Players cannot switch between containers.
		if track == g.sharedAudio && r.track.IsVideo {
			if r.audio.addFrame(frame); r.audio.isFull(g.options) {
				r.audio.takeFrame() // Its video has stopped.
			}
		} else if track == r.track {
			if (frame.FollowsJump || (r.format != nil && r.format != frame.Format)) && track.IsVideo {
				g.schedule.dueAt = min(g.schedule.dueAt, frame.PTS-alignmentTolerance)
			}
			// After a stop, the Segmenter would take the waiting audio for a period without video.
			for r.period == nil && r.IsAwaitingKeyframe() && len(r.audio.frames) > 0 && r.audio.frames[0].DTS < frame.DTS-maxAudioLead {
				r.audio.takeFrame()
			}
			r.main.addFrame(frame)
			r.lastDTS, r.maxPTS, r.seenAt, r.format = frame.DTS, max(r.maxPTS, frame.PTS), g.clock.newestVideo, frame.Format
		}
	}
	return g.writeDecidedFrames()
}

func (g *Group) writeDecidedFrames() error {
	// One rendition's frame can decide that of an earlier one, which then follows with the next frame.
	for _, r := range g.renditions {
		err := g.writeQueues(r, false)
		if err == nil && r.track.IsVideo && g.clock.newestVideo-r.seenAt > stopDuration {
			err = r.Flush()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (g *Group) isLagging(r *rendition) bool {
	return r.track.IsVideo && g.clock.newestVideo-r.lastDTS > maxHoldDuration
}

// writeQueues passes frames to the Segmenter of r in decode order, up to one that must wait. With isFinal, no video waits.
func (g *Group) writeQueues(r *rendition, isFinal bool) error {
	for {
		source, isAudioNext := &r.main, len(r.audio.frames) > 0
		if isAudioNext && len(r.main.frames) > 0 {
			isAudioNext = r.audio.frames[0].DTS < r.main.frames[0].DTS
		} else if isAudioNext && g.isLagging(r) {
			isAudioNext = r.audio.frames[0].DTS <= r.lastDTS
		}
		if isAudioNext {
			source = &r.audio
		}
		if len(source.frames) == 0 || (!g.decideCut(r, source.frames[0], isFinal || r.main.isFull(g.options) || r.audio.isFull(g.options))) {
			return nil
		}
		frame := source.takeFrame()
		frame.SegmentIndex = g.schedule.findIndex(frame)
		if err := r.WriteFrame(frame); err != nil {
			return err
		}
	}
}

func (g *Group) flushRendition(r *rendition) error {
	if err := g.writeQueues(r, true); err != nil {
		return err
	}
	return r.Flush()
}

// IsAwaitingKeyframe reports whether WriteFrame discards the video of every rendition.
func (g *Group) IsAwaitingKeyframe() bool {
	return !slices.ContainsFunc(g.renditions, func(r *rendition) bool { return !r.IsAwaitingKeyframe() })
}

// MarkLoss implements elementary.Sink. The renditions of track get a discontinuity at the next keyframe, at which all are cut.
func (g *Group) MarkLoss(track elementary.Track, cause string) error {
	g.ReportWarning(cause)
	for _, r := range g.renditions {
		if len(g.renditions) > 1 && track != r.track && (track != g.sharedAudio || !r.track.IsVideo) {
			continue
		}
		if track.IsVideo && len(g.renditions) > 1 {
			if err := g.writeQueues(r, true); err != nil {
				return err
			}
			g.schedule.dueAt = min(g.schedule.dueAt, g.clock.newest)
		}
		if err := r.MarkLoss(track, cause); err != nil {
			return err
		}
	}
	return nil
}

// ReportWarning calls Options.ReportWarning.
func (g *Group) ReportWarning(cause string) { g.options.reportWarning(cause) }

// Flush emits the frames that no part has yet.
func (g *Group) Flush() error {
	for _, r := range g.renditions {
		if err := g.flushRendition(r); err != nil {
			return err
		}
	}
	return nil
}
