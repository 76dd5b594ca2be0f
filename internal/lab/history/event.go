// Package history checks what clients sent and received against the promises in
// docs/promises.md.
//
// Each load process feeds a Recorder, whose memory grows with the number of segments and live
// viewers, not with the number of exchanges. A Checker merges the summaries of all processes.
//
// These inputs affect the verdict:
//   - For a broadcast that opens during a fault, the holders of its first epoch stand for the snapshot.
//   - If the snapshot lacks a stream, or has it without some region, a failure that the fault would excuse for a touched stream
//     is undecided, and makes the run invalid.
//   - A changed delay between two regions is upstream of each replica that depends on a server in them.
//   - A run of refusals for capacity is checked as a whole once it has lasted 6 s, except its first and last second.
//   - Clock error between load hosts relaxes each bound by that much, for streams whose clients run in several processes.
//     Merging rounds by up to 20 ms more, and fault times to seconds.
package history

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/lab/linksim"
)

// Content identifies the bytes of a segment.
type Content uint64

// IdentifyContent returns the identity of body. An intact synthetic body is identified by the
// parameters that generate it, so consecutive segments have consecutive identities and cost no
// space in a summary. Any other body is identified by 64 bits of its SHA-256.
func IdentifyContent(body []byte) Content {
	first, _ := linksim.ParseFirstHeader(body)
	if _, _, hasParts := linksim.SplitPartIndex(first.Index); !hasParts {
		return IdentifyPart(body)
	}
	if content, rest, isIntact := scanParts(body); isIntact && len(rest) == 0 {
		return content
	}
	return hashContent(body)
}

// hashContent returns a Content that is never that of a part.
func hashContent(body []byte) Content {
	digest := sha256.Sum256(body)
	return Content(binary.BigEndian.Uint64(digest[:])) &^ Content(linksim.ComputePartIndex(0, 0))
}

// Timing holds the instants of one HTTP exchange at the client.
type Timing struct {
	SentAt time.Time `json:"sent_at"`
	// HeadersAt and LastByteAt are zero if no response headers arrived.
	HeadersAt  time.Time `json:"headers_at,omitzero"`
	LastByteAt time.Time `json:"last_byte_at,omitzero"`
	// FinishedAt is when the last byte arrived or the exchange failed.
	FinishedAt time.Time `json:"finished_at"`
}

// Gap is an inclusive range of skipped numbers.
type Gap struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// maxSkippedCount exceeds the segments of a stream in any run, so a longer gap is a jump in the numbering.
const maxSkippedCount = 10_000

// CountSkippedSegments returns what a gap of numberCount numbers adds to a report. A jump counts as one segment,
// because nearly all of its numbers are unused.
func CountSkippedSegments(numberCount uint64) int64 {
	if numberCount > maxSkippedCount {
		return 1
	}
	return int64(numberCount)
}

// Kind identifies the endpoint of an Exchange.
type Kind string

// The endpoints of a viewer.
const (
	KindLive          Kind = ""
	KindLeave         Kind = "leave"
	KindPlayerEntry   Kind = "hls-entry"
	KindPlaylist      Kind = "hls-playlist"
	KindPlayerSegment Kind = "hls-segment"
)

// Exchange is one request of a viewer and its response.
type Exchange struct {
	Timing
	Kind Kind `json:"kind,omitzero"`
	// Stream is the NameRendition of the request, and ServedRendition that of a response that names its rendition.
	Stream          string `json:"stream"`
	ServedRendition string `json:"served_rendition,omitzero"`
	// Host is the host and port that the request went to.
	Host string `json:"host,omitzero"`
	// HasAfter is true if the request had an after parameter.
	HasAfter bool `json:"has_after,omitzero"`
	// IsJoin is true if the request asked for a first body. MaxStale is its max_stale parameter, or 0.
	IsJoin   bool          `json:"is_join,omitzero"`
	MaxStale time.Duration `json:"max_stale_ns,omitzero"`
	// Status is 0 if no complete response arrived.
	Status       int             `json:"status"`
	HasRetryHint bool            `json:"has_retry_hint,omitzero"`
	Problem      api.ProblemType `json:"problem,omitzero"`

	// The fields below describe a 200 response, also one whose body did not complete. The Number of
	// a playlist is the last that it lists.
	Number        uint64  `json:"number,omitzero"`
	Content       Content `json:"content,omitzero"`
	Gap           Gap     `json:"gap,omitzero"`
	Discontinuity bool    `json:"discontinuity,omitzero"`
	Server        string  `json:"server,omitzero"`
	// HasWrongDigest is true if Repr-Digest is not the digest of the body.
	HasWrongDigest bool `json:"has_wrong_digest,omitzero"`
	// PartContent identifies the last complete part that the viewer has after a streamed response, whatever its Status.
	PartContent Content `json:"part_content,omitzero"`
	// HasWrongPart is true if that response skips, alters or reorders bytes of the segment's parts.
	HasWrongPart bool `json:"has_wrong_part,omitzero"`

	digestHeader string
	// isStreamed is true if the response has the header with offset, and mayEndEarly if the request has that parameter.
	isStreamed, mayEndEarly bool
	asksForParts            bool
	offset                  int
}

// Upload is one upload request and its response.
type Upload struct {
	Timing
	Stream      string  `json:"stream"`
	BroadcastID string  `json:"broadcast_id"`
	Index       uint64  `json:"index"`
	Content     Content `json:"content"`
	// IsInnerPart is true for a part that does not close its segment. The upload of a last part stands for the segment.
	IsInnerPart bool `json:"is_inner_part,omitzero"`
	// Status is 0 if no complete response arrived.
	Status       int    `json:"status"`
	HasRetryHint bool   `json:"has_retry_hint,omitzero"`
	Number       uint64 `json:"number,omitzero"`
}

// Fetch is one window fetch, including its redirects and its retries after 503 or no response.
type Fetch struct {
	Stream string `json:"stream"`
	Number uint64 `json:"number"`
	// IsPart is true for a fetch of only the part with the index Part.
	IsPart    bool      `json:"is_part,omitzero"`
	Part      int       `json:"part,omitzero"`
	StartedAt time.Time `json:"started_at"`
	// Status is that of the last response, or 0 if there was none.
	Status  int     `json:"status"`
	Content Content `json:"content,omitzero"`
}

// ViewerInfo describes a viewer.
type ViewerInfo struct {
	// ID is unique in the run.
	ID     uint64 `json:"id"`
	Region int    `json:"region"`
	// SlowLink is true if the viewer's link has at most half of the stream's bitrate. Any other
	// link has at least twice the bitrate.
	SlowLink bool `json:"slow_link,omitzero"`
}
