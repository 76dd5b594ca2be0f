package health

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/media"
)

const (
	// minDescribedDuration omits the short segment before a discontinuity or an end.
	minDescribedDuration    = 900 * time.Millisecond
	maxQuietKeyframeSeconds = 3
	// playerSegmentCount is the distance that HLS players keep from the newest segment.
	playerSegmentCount = 3
)

// RecordMedia records the content of the segment of the latest RecordSave.
func (t *Tracker) RecordMedia(stream string, body []byte, duration time.Duration) {
	if t != nil && duration >= minDescribedDuration {
		description := describeMedia(body, duration)
		t.updateEntry(stream, true, func(e *entry, _ time.Time) { e.media = description })
	}
}

// describeMedia returns nil unless body is MPEG-TS or MP4.
func describeMedia(body []byte, duration time.Duration) *api.MediaHealth {
	format := media.InspectFormat(body)
	if format.Codecs == nil && format.Width == 0 {
		return nil
	}
	description := &api.MediaHealth{Codecs: format.Codecs, Width: format.Width, Height: format.Height}
	if format.Width == 0 || duration <= 0 {
		return description
	}
	count := media.CountVideoFrames(body)
	description.FrameRate = math.Round(100*float64(count.Frames)/duration.Seconds()) / 100
	description.KeyframeIntervalSeconds = math.Round(100*duration.Seconds()/float64(max(count.Keyframes, 1))) / 100
	if interval := description.KeyframeIntervalSeconds; interval > maxQuietKeyframeSeconds {
		description.Warnings = append(description.Warnings, fmt.Sprintf(
			"a keyframe interval of %.1f s delays viewers by up to %.0f s; set it to 2 s in the encoder", interval, playerSegmentCount*interval))
	}
	if format.Codecs != nil && !slices.ContainsFunc(format.Codecs, func(codec string) bool { return strings.HasPrefix(codec, "avc") }) {
		description.Warnings = append(description.Warnings, "the video is not H.264, so some browsers cannot play it")
	}
	return description
}
