package media

const (
	// defaultFrameTicks is the assumed duration of a track's only frame.
	defaultFrameTicks = ClockRate / 25
	// maxFrameTicks separates a long frame from a timestamp jump. ffmpeg uses the same threshold.
	maxFrameTicks = 10 * ClockRate
	// maxStillTicks replaces it for video that has no other track to tell a still picture from a jump.
	maxStillTicks = 30 * ClockRate
	// maxReorderTicks is how far timestamps may fall in a track that has no decode timestamps.
	maxReorderTicks = ClockRate
)

// subtractTimestamps returns later - earlier for 33-bit timestamps that may have wrapped.
func subtractTimestamps(later, earlier int64) int64 {
	const unusedBits = 64 - 33
	return (later - earlier) << unusedBits >> unusedBits
}

// trackClock follows the decode timestamps of the PES packets of one track.
type trackClock struct {
	hasTimestamp bool
	timestamp    int64
	// audioBytes is the payload size of the latest PES packet, or 0 if it is unknown or video.
	audioBytes int64
	// previousTicks and previousAudioBytes describe the latest PES packet whose duration is known.
	previousTicks, previousAudioBytes int64
	longestTicks                      int64
}

// advanceClock returns the ticks from the previous timestamp, and whether they are a jump.
func (c *trackClock) advanceClock(timestamp int64, audioBytes int) (intervalTicks int64, hasJumped bool) {
	if c.hasTimestamp {
		intervalTicks = subtractTimestamps(timestamp, c.timestamp)
	}
	hasJumped = intervalTicks < -maxReorderTicks || intervalTicks > maxFrameTicks
	if intervalTicks > 0 && !hasJumped {
		c.previousTicks, c.previousAudioBytes, c.longestTicks = intervalTicks, c.audioBytes, max(c.longestTicks, intervalTicks)
	}
	c.hasTimestamp, c.timestamp, c.audioBytes = true, timestamp, int64(audioBytes)
	return intervalTicks, hasJumped
}

// estimateLastTicks returns the probable duration of the latest PES packet. One of audio has
// several frames, and fewer at the end of a file, so its duration follows its size.
func (c *trackClock) estimateLastTicks() int64 {
	switch {
	case c.previousTicks == 0:
		return defaultFrameTicks
	case c.audioBytes > 0 && c.previousAudioBytes > 0:
		return min(c.previousTicks*c.audioBytes/c.previousAudioBytes, c.longestTicks)
	}
	return c.previousTicks
}
