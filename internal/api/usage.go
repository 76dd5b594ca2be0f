package api

import "time"

// RouteListUsage reports one minute of every stream. It takes QueryMinute, QueryAfter and QueryLimit.
const RouteListUsage = "GET /v1/admin/usage"

// QueryMinute is an RFC 3339 time within the minute of RouteListUsage.
const QueryMinute = "minute"

// UsageRetention is how long a server keeps the usage of a minute after its end.
const UsageRetention = 24 * time.Hour

// Usage is what viewers have received.
type Usage struct {
	// Bytes counts the bodies of segments and parts.
	Bytes         int64   `json:"bytes"`
	ViewerSeconds float64 `json:"viewer_seconds"`
}

// StreamUsage is the Usage of one stream.
type StreamUsage struct {
	Stream string `json:"stream"`
	Usage
}

// UsagePage is the body of RouteListUsage.
type UsagePage struct {
	// Minute is the start of the minute.
	Minute time.Time `json:"minute"`
	// Streams have had a delivery or a viewer, and are ascending by name.
	Streams []StreamUsage `json:"streams"`
	// Next is the QueryAfter of the next page, or "" on the last.
	Next string `json:"next,omitempty"`
	// MissingServers have not answered, so Streams lacks their share.
	MissingServers []string `json:"missing_servers,omitempty"`
	// LostServers have crashed, lost their disk or been removed, so Streams may lack a part of their share permanently.
	LostServers []string `json:"lost_servers,omitempty"`
	// Incomplete is true if the figures may be too low: a server is missing or lost, or the minute has not ended there.
	Incomplete bool `json:"incomplete,omitempty"`
}
