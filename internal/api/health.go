package api

import "time"

import "bitlark.example/bitlark/internal/segment"

// Routes of the admin API that report on streams.
const (
	RouteListStreams  = "GET /v1/admin/streams"
	RouteStreamHealth = "GET /v1/admin/streams/{stream}/health"
)

const (
	// QueryLimit is the page size of RouteListStreams.
	QueryLimit = "limit"
	// MaxPageSize is the default of QueryLimit, and its highest value.
	MaxPageSize = 1000
	// QuerySort is the order of RouteListStreams: SortByName, which is the default, or SortByViewers.
	QuerySort     = "sort"
	SortByName    = "name"
	SortByViewers = "viewers"
)

// StreamPage is the body of RouteListStreams.
type StreamPage struct {
	// Streams are live, and ascending by name or descending by viewers.
	Streams []StreamSummary `json:"streams"`
	// Next is the QueryAfter of the next page, or "" on the last.
	Next string `json:"next,omitempty"`
	// CountedAt is when the viewers of a list by viewers were counted.
	CountedAt time.Time `json:"counted_at,omitzero"`
	// UnreachableRegions are missing from the counts.
	UnreachableRegions []string `json:"unreachable_regions,omitempty"`
	// Unconfirmed is true if etcd has not answered, so Streams may lack live streams and include ended ones.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// StreamSummary is the body of RouteStreamHealth.
type StreamSummary struct {
	StreamCondition
	// ViewerCount omits the viewers that have received no video yet.
	ViewerCount int `json:"viewer_count"`
	// StartedAt is the time of the live broadcast's EventBroadcastStarted.
	StartedAt time.Time `json:"started_at,omitzero"`
	// Renditions are those that the newest broadcast declares, the default first.
	Renditions []segment.Rendition `json:"renditions"`
	// Private is true if the stream plays only with a signature.
	Private bool `json:"private,omitempty"`
	// Unconfirmed is true if etcd has not confirmed Live, or the list that has this element.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// StreamCondition is the state of the broadcast of a stream.
type StreamCondition struct {
	Name string `json:"name"`
	Live bool   `json:"live"`
	// Overdue is true if the stream is live, and its next save is 6 s late.
	Overdue bool `json:"overdue,omitempty"`
	StreamHealth
}

// StreamHealth describes the uploads of the last five minutes, as far as running nodes have seen them.
type StreamHealth struct {
	DeclaredBitrateBps int64 `json:"declared_bitrate_bps"`
	// BitrateBps is measured over the latest segments.
	BitrateBps         int64        `json:"bitrate_bps"`
	LastSaveAgeSeconds *float64     `json:"last_save_age_seconds,omitempty"`
	Media              *MediaHealth `json:"media,omitempty"`
	// DroppedUploadCount counts the indexes that a later saved upload has passed over.
	DroppedUploadCount uint64   `json:"dropped_upload_count"`
	LastDropAgeSeconds *float64 `json:"last_drop_age_seconds,omitempty"`
	// RejectedUploadCount counts error responses, also those whose retry has succeeded.
	RejectedUploadCount uint64           `json:"rejected_upload_count"`
	LastRejection       *UploadRejection `json:"last_rejection,omitempty"`
	// Incomplete is true if a region or a node that may be running has not answered, or the owner has no lease, so the figures may be too low or absent.
	Incomplete bool `json:"incomplete,omitempty"`
}

// UploadRejection is the error response of Node to an upload.
type UploadRejection struct {
	AgeSeconds float64     `json:"age_seconds"`
	Node       string      `json:"node"`
	Status     int         `json:"status"`
	Type       ProblemType `json:"type"`
	Detail     string      `json:"detail"`
}
