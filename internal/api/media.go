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
}
