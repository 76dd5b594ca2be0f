package api

// MediaHealth describes the content of a stream's latest segment. Audio alone has only Codecs.
type MediaHealth struct {
	// Codecs are RFC 6381 names.
	Codecs    []string `json:"codecs,omitempty"`
	Width     int      `json:"width,omitempty"`
	Height    int      `json:"height,omitempty"`
	FrameRate float64  `json:"frame_rate,omitempty"`
	// KeyframeIntervalSeconds is a lower bound if the segment has no keyframe.
	KeyframeIntervalSeconds float64 `json:"keyframe_interval_seconds,omitempty"`
	// Warnings name the encoder's settings that cost latency or viewers.
	Warnings []string `json:"warnings,omitempty"`
	// Errors name the settings that break playback.
	Errors []string `json:"errors,omitempty"`
	// Renditions is empty for a broadcast without them. The fields above describe the first.
	Renditions []RenditionHealth `json:"renditions,omitempty"`
}

// AlignmentAdvice ends each message about renditions with unaligned keyframes.
const AlignmentAdvice = "give all renditions one keyframe interval, equal to the segment duration, and disable scene cuts"

// RenditionHealth describes the segments of one rendition that the stream's owner has saved.
type RenditionHealth struct {
	Name       string `json:"name"`
	BitrateBps int64  `json:"bitrate_bps"`
	// LastSaveAgeSeconds is absent before the first save.
	LastSaveAgeSeconds *float64 `json:"last_save_age_seconds,omitempty"`
	// GapCount is the number of missing segments between saved ones.
	GapCount uint64       `json:"gap_count"`
	Media    *MediaHealth `json:"media,omitempty"`
}
