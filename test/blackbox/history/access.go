package history

import "time"

// The kinds of an AccessEvent.
const (
	// KindAdminCall is one attempt to change a stream's access or key, or to take it down.
	KindAdminCall Kind = "admin-call"
	// KindProbe is one playback request or upload to a stream whose access changes.
	KindProbe Kind = "probe"
	// KindFeedRead is one request for a page of the event feed.
	KindFeedRead Kind = "feed-read"
)

// The routes of an admin call, and that of a probe that uploads.
const (
	RoutePrivate  = "private"
	RoutePublic   = "public"
	RouteNewKey   = "new-key"
	RouteTakedown = "takedown"
	RouteUpload   = "upload"
)

// Credential is the kind of signature that a probe carries.
type Credential string

// Only CredentialValid authorizes playback of a private stream. Every upload has the stream's first key.
const (
	CredentialNone    Credential = "none"
	CredentialValid   Credential = "valid"
	CredentialExpired Credential = "expired"
	// CredentialForeign is a valid signature of another stream.
	CredentialForeign Credential = "foreign"
)

// AccessEvent is an admin call or a probe.
type AccessEvent struct {
	Exchange
	// Route names the admin call, or the last element of a probe's path without its numbers.
	Route      string     `json:"route"`
	Credential Credential `json:"credential,omitempty"`
}

// FeedReset is the Type of a FeedEvent that stands for a 410 of the feed.
const FeedReset = "feed.reset"

// FeedEvent is an element of the event feed.
type FeedEvent struct {
	ID     string        `json:"id"`
	Type   string        `json:"type"`
	Stream string        `json:"stream"`
	ReadAt time.Duration `json:"read_at"`
}
