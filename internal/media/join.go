package media

import (
	"maps"
	"time"
)

// These rules decide which segments one finished playlist can have, in a clip and in a recording.
const (
	// MaxSampleInterval exceeds the time between two packets of a track that has not stopped.
	MaxSampleInterval = time.Second
	// maxOverlap of two segments is an error in the duration of the last frame, and no restart of the timestamps.
	maxOverlap = 100 * time.Millisecond
)

// SelectSampledTracks returns the tracks of l that have samples.
func (l TrackList) SelectSampledTracks() TrackList {
	sampled := maps.Clone(l)
	maps.DeleteFunc(sampled, func(_ string, hasSamples bool) bool { return !hasSamples })
	return sampled
}

// CanContinueTracks reports whether a segment with tracks can follow in a playlist whose first segment has the sampled tracks l.
// It follows hls.js and ffmpeg, which take their tracks from the first segment. A declared track without
// samples counts as interrupted, and as removed only if needsSamples.
func (l TrackList) CanContinueTracks(tracks TrackList, needsSamples bool) bool {
	if len(l) == 0 || len(tracks) == 0 {
		return true
	}
	for key, hasSamples := range tracks {
		if hasSamples && !l[key] {
			return false
		}
	}
	for key := range l {
		if hasSamples, isDeclared := tracks[key]; !isDeclared || needsSamples && !hasSamples {
			return false
		}
	}
	return true
}

// RestartsTimestamps reports whether t starts before the end of previous. ffmpeg omits frames of MP4 after such a restart.
func (t Timing) RestartsTimestamps(previous Timing) bool {
	return t.Start < previous.Start+previous.Duration-maxOverlap
}
