package segmenter

import (
	"cmp"
	"fmt"
	"time"

	"bitlark.example/bitlark/internal/media/elementary"
)

// firstOutputTime leaves room for tracks that start before the first frame's.
const firstOutputTime = maxTrackSilence + 2*maxTimestampStep

// inputClock converts the encoder's times of all tracks to output times without jumps. It keeps the distance between two tracks
// up to maxTrackSilence. The tracks may reach a jump at different moments, so each keeps its offset while its own timestamps continue.
type inputClock struct {
	// offset is that of the latest jump.
	offset time.Duration
	tracks map[elementary.Track]*trackOffset
	// newest and newestVideo are the highest output decode times.
	newest, newestVideo time.Duration
}

type trackOffset struct {
	offset time.Duration
	// lastDTS is the highest output time, and duration the step to it. seenAt was inputClock.newest then.
	lastDTS, duration, seenAt time.Duration
	// previousDTS is the value of lastDTS before its latest rise.
	previousDTS time.Duration
}

// convertFrame also sets frame.FollowsJump.
func (c *inputClock) convertFrame(frame *elementary.Frame, reportWarning func(cause string)) {
	if c.tracks == nil {
		c.tracks, c.offset, c.newest, c.newestVideo = make(map[elementary.Track]*trackOffset), firstOutputTime-frame.DTS, firstOutputTime, firstOutputTime
	}
	name := frame.GetTrack()
	track := c.tracks[name]
	if track == nil {
		track = &trackOffset{offset: c.offset, duration: elementary.DefaultFrameDuration}
		if distance := frame.DTS + c.offset - c.newest; distance.Abs() > maxTrackSilence {
			track.offset -= distance
			reportWarning(fmt.Sprintf("the timestamps of two tracks are %v apart, so the tracks are aligned by their arrival", distance.Abs().Round(time.Second)))
		}
		c.tracks[name], track.lastDTS, track.previousDTS = track, frame.DTS+track.offset, frame.DTS+track.offset
	} else if dts := frame.DTS + track.offset; track.followsOutlier(dts) {
		// The outlier is already written, so all tracks continue after it, which keeps their distances.
		c.shiftOffsets(track.lastDTS + elementary.DefaultFrameDuration - dts)
		frame.FollowsJump = true
		reportWarning("the timestamp of one frame is over " + maxTimestampStep.String() + " too high, so all tracks have a gap")
	} else {
		expectedOffset, previousOffset := track.lastDTS+max(track.duration, c.newest-track.seenAt)-frame.DTS, track.offset
		canFollow := func(offset time.Duration) bool {
			return frame.DTS+offset >= track.lastDTS-maxTimestampStep && frame.DTS+offset <= c.newest+maxTrackSilence
		}
		if (track.offset - expectedOffset).Abs() > maxTimestampStep/2 {
			if nearest := c.findNearestOffset(expectedOffset); (nearest-expectedOffset).Abs() <= maxTimestampStep || !canFollow(track.offset) {
				track.offset = nearest
			}
		}
		if !canFollow(track.offset) {
			track.offset, c.offset = expectedOffset, expectedOffset
		}
		frame.FollowsJump = track.offset != previousOffset
	}
	if frame.DTS, frame.PTS = frame.DTS+track.offset, frame.PTS+track.offset; frame.DTS > track.lastDTS {
		track.previousDTS, track.lastDTS, track.duration = track.lastDTS, frame.DTS, min(frame.DTS-track.lastDTS, maxTimestampStep)
	}
	if c.newest = max(c.newest, frame.DTS); name.IsVideo {
		c.newestVideo = max(c.newestVideo, frame.DTS)
	}
	track.seenAt = c.newest
}

// followsOutlier reports whether dts is too far below lastDTS, but continues the frame before that.
func (t *trackOffset) followsOutlier(dts time.Duration) bool {
	return dts < t.lastDTS-maxTimestampStep && dts >= t.previousDTS
}

func (c *inputClock) shiftOffsets(shift time.Duration) {
	c.offset += shift
	for _, track := range c.tracks {
		track.offset += shift
	}
}

// findNearestOffset lets a track that jumps to the clock of another keep its exact distance from that one.
func (c *inputClock) findNearestOffset(expected time.Duration) time.Duration {
	nearest := c.offset
	for _, track := range c.tracks {
		if cmp.Or(cmp.Compare((track.offset-expected).Abs(), (nearest-expected).Abs()), cmp.Compare(track.offset, nearest)) < 0 {
			nearest = track.offset
		}
	}
	return nearest
}
