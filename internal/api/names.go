// Package api defines the public HTTP contract that nodes and clients share.
package api

import (
	"fmt"
	"strings"
)

// Route patterns for http.ServeMux.
const (
	RouteUpload        = "PUT /v1/streams/{stream}/broadcasts/{broadcast}/segments/{index}"
	RouteOpenBroadcast = "PUT /v1/streams/{stream}/broadcasts/{broadcast}"
	RouteEndBroadcast  = "DELETE /v1/streams/{stream}/broadcasts/{broadcast}"
	RouteHLSIngest     = "/ingest/{stream}/{key}/{run}/{file...}"
	RouteLive          = "GET /v1/streams/{stream}/live"
	RouteLeave         = "DELETE /v1/streams/{stream}/live"
	RouteSegment       = "GET /v1/streams/{stream}/segments/{number}"
	RouteHLSEntry      = "GET /hls/{stream}/index.m3u8"
	RouteHLSLowLatency = "GET /hls/{stream}/low-latency.m3u8"
	RouteHLSRewind     = "GET /hls/{stream}/rewind.m3u8"
	RouteHLSSession    = "GET /hls/{stream}/s/{token}/{first}/{region}/{file}"
	RouteHLSLeave      = "DELETE /hls/{stream}/s/{token}/{first}/{region}/{file}"
	// RouteHLSUnnamedIngest lacks the run name, and is refused with the corrected URL.
	RouteHLSUnnamedIngest = "/ingest/{stream}/{key}/{file}"
	// RouteHLSAnnouncement is open at a server while a directory node receives the file. Its body is empty.
	RouteHLSAnnouncement = "POST /ingest/{stream}/{key}/{run}/{file}/arriving"
)

// Header names.
const (
	HeaderDuration      = "Bitlark-Duration"
	HeaderBitrate       = "Bitlark-Bitrate"
	HeaderInputWarning  = "Bitlark-Input-Warning" // On an open request: query-escaped text for the stream's health.
	HeaderWaiting       = "Bitlark-Waiting"       // "true" on an open request that its client repeats after ProblemStreamBusy.
	HeaderRequestID     = "Bitlark-Request-Id"    // Set by a directory node, on each of its attempts of one upload.
	HeaderSegment       = "Bitlark-Segment"
	HeaderGap           = "Bitlark-Gap"
	HeaderDiscontinuity = "Bitlark-Discontinuity"
	HeaderServer        = "Bitlark-Server"
	HeaderTransfer      = "Bitlark-Transfer"
	HeaderBodyTimeout   = "Bitlark-Body-Timeout"
	HeaderStandby       = "Bitlark-Standby"
	HeaderDigest        = "Repr-Digest"
)

// Query parameters of watch requests.
const (
	QueryAfter  = "after"
	QueryToken  = "token"
	QueryRegion = "region"
	// QueryHops counts the redirects that servers have issued for one join.
	QueryHops = "hops"
	// QueryStale marks the redirects that follow one with RedirectReasonStale.
	QueryStale = "stale"
	// StaleAtStandby is the value of QueryStale if the first such redirect answered a resume. Otherwise it is StaleAtOwnServer.
	StaleAtOwnServer = "1"
	StaleAtStandby   = "2"
	// QueryNewest, with the value 1, asks for the newest segment above QueryAfter instead of the first one.
	QueryNewest = "newest"
	// QueryMaxStale is the time in seconds by which a first body may lag behind the request. Without it, a join is exact.
	QueryMaxStale = "max_stale"
	// QueryForwarded marks a redirect from one directory node to another.
	QueryForwarded = "forwarded"
	// QueryAwaitedSegment makes an HLS playlist request wait for that media sequence number.
	QueryAwaitedSegment = "_HLS_msn"
	// QueryPolledSegment does the same for at most timeouts.HoldTime. The response is then the unchanged playlist.
	QueryPolledSegment = "poll_msn"
)

// MaxNameLength is the length limit of a stream name in bytes.
const MaxNameLength = 64

// UploadResult is the body of a 200 or 201 response to an upload.
type UploadResult struct {
	Number uint64 `json:"number"`
	// UploadURLs are base URLs: the owner first, then fallbacks.
	UploadURLs []string `json:"upload_urls"`
}

// MaxRatePercent is the sustained share of its declared bitrate that a broadcast may send.
const MaxRatePercent = 125

// ParseStreamName validates name and folds it to lower case.
func ParseStreamName(name string) (string, error) {
	if len(name) == 0 || len(name) > MaxNameLength {
		return "", fmt.Errorf("stream name has %d bytes, expected 1 to %d", len(name), MaxNameLength)
	}
	for _, character := range name {
		switch {
		case character >= 'a' && character <= 'z', character >= 'A' && character <= 'Z':
		case character >= '0' && character <= '9', character == '_', character == '-':
		default:
			return "", fmt.Errorf("stream name %q contains %q, expected only a-z, 0-9, _ and -", name, character)
		}
	}
	return strings.ToLower(name), nil
}

// MaxHops is the value of QueryHops at which a server refuses a viewer instead of redirecting it.
const MaxHops = 3
