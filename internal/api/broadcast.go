package api

import "time"

const (
	// HeartbeatInterval is how often an active broadcaster repeats RouteOpenBroadcast.
	HeartbeatInterval = 500 * time.Millisecond
	// HeartbeatTimeout is the time without a heartbeat or an upload after which another broadcast may replace an opened one.
	HeartbeatTimeout = 2 * time.Second
)

// OpenResult is the body of a 200 response to RouteOpenBroadcast.
type OpenResult struct {
	// UploadURLs are base URLs: the owner first, then fallbacks.
	UploadURLs []string `json:"upload_urls"`
	// MaxBitrateBps is the highest value of HeaderBitrate.
	MaxBitrateBps int64 `json:"max_bitrate_bps"`
}
