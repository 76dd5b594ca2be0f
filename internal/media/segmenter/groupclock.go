package segmenter

import (
	"time"

	"bitlark.example/bitlark/internal/media/elementary"
)

// firstOutputTime leaves room for tracks that start before the first frame's.
const firstOutputTime = 2 * maxAudioLead

// groupClock converts the encoder's times of all tracks to output times that never run backward. The tracks may reach a jump
// at different moments, so each keeps its offset while its own timestamps continue.
type groupClock struct {
	// offset is that of the latest jump.
	offset time.Duration
	tracks map[elementary.Track]trackOffset
	// newest and newestVideo are the highest output decode times.
	newest, newestVideo time.Duration
}

type trackOffset struct{ offset, lastDTS time.Duration }

// convertFrame reports whether the track of frame has jumped.
func (c *groupClock) convertFrame(frame *elementary.Frame) (hasJumped bool) {
	if c.tracks == nil {
		c.tracks, c.offset, c.newest, c.newestVideo = make(map[elementary.Track]trackOffset), firstOutputTime-frame.DTS, firstOutputTime, firstOutputTime
	}
	track := frame.GetTrack()
	previous, isKnown := c.tracks[track]
	offset := previous.offset
	if !isKnown || (frame.DTS+offset-previous.lastDTS).Abs() > maxTimestampStep {
		if dts := frame.DTS + c.offset; dts < max(previous.lastDTS, 0) || dts > c.newest+maxSegmentDuration {
			c.offset = c.newest + 2*maxTimestampStep - frame.DTS
		}
		offset = c.offset
	}
	frame.DTS, frame.PTS = frame.DTS+offset, frame.PTS+offset
	if c.tracks[track], c.newest = (trackOffset{offset, frame.DTS}), max(c.newest, frame.DTS); track.IsVideo {
		c.newestVideo = max(c.newestVideo, frame.DTS)
	}
	return isKnown && offset != previous.offset
}
