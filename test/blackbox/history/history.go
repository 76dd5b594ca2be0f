// Package history defines the record of one black-box run: every HTTP exchange and every fault.
package history

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"
)

// Kind identifies the endpoint of an exchange.
type Kind string

// The endpoints that the clients use.
const (
	KindUpload     Kind = "upload"
	KindEnd        Kind = "end"
	KindLive       Kind = "live"
	KindLeave      Kind = "leave"
	KindFetch      Kind = "fetch"
	KindEntry      Kind = "hls-entry"
	KindPlaylist   Kind = "hls-playlist"
	KindHLSSegment Kind = "hls-segment"
	// KindAdversary is a live request of a viewer that lies or stops reading. Only its content is judged.
	KindAdversary Kind = "adversary"
)

// The outcomes that an application sees, each of any number of requests. They have no node and no status.
const (
	// KindPublishCall lasts from the encoder's completion of a segment to its number, or to an error.
	KindPublishCall Kind = "publish-call"
	// KindReceiveCall is a result of the client package's ReceiveSegment.
	KindReceiveCall Kind = "receive-call"
)

// Exchange is one request and its response. Times are offsets from History.StartTime on one monotonic clock.
type Exchange struct {
	Kind Kind `json:"kind"`
	// Client groups the exchanges of one viewer, or the attempts of one upload or fetch.
	Client string `json:"client"`
	Stream string `json:"stream"`
	Region string `json:"region,omitempty"`
	// UsesGoClient distinguishes the client package from a stock client, which knows only the first API.
	UsesGoClient bool `json:"uses_go_client,omitempty"`
	// Node is the ID of the node that was asked.
	Node string `json:"node"`
	// LinkRatio is the viewer's link rate divided by the stream's bitrate; 0 is unlimited.
	LinkRatio float64 `json:"link_ratio,omitempty"`
	// HasSlowLink reports that the link is not adequate, as docs/promises.md defines it.
	HasSlowLink bool `json:"has_slow_link,omitempty"`
	// Pauses reports that the viewer waits between a delivery and its next request.
	Pauses    bool   `json:"pauses,omitempty"`
	Broadcast string `json:"broadcast,omitempty"`
	Index     uint64 `json:"index,omitempty"`
	// SegmentDuration is the Bitlark-Duration of an upload.
	SegmentDuration time.Duration `json:"segment_duration,omitempty"`
	// TimeAtBitrate is the size of an upload divided by its declared bitrate.
	TimeAtBitrate time.Duration `json:"time_at_bitrate,omitempty"`
	// IdleTime is how long the encoder was stopped before this publish call, which is the first of a run.
	IdleTime time.Duration `json:"idle_time,omitempty"`

	// HasSwitched reports that the viewer came from another stream with its slot, under another Client.
	HasSwitched bool `json:"has_switched,omitempty"`
	// RaisesReservation reports that the switch needs a larger slot, as docs/design/capacity.md defines for long segments.
	RaisesReservation bool `json:"raises_reservation,omitempty"`
	// AtServer reports that the request went to a server, not to a directory node.
	AtServer bool `json:"at_server,omitempty"`
	// After is the parameter of a live request.
	After uint64 `json:"after,omitempty"`
	// IsJoin reports that a live request asked for a first body. MaxStale is its max_stale parameter, or 0.
	IsJoin   bool          `json:"is_join,omitempty"`
	MaxStale time.Duration `json:"max_stale,omitempty"`
	// TokenAge is the time since the request that obtained this request's token; 0 without one.
	TokenAge time.Duration `json:"token_age,omitempty"`

	StartedAt  time.Duration `json:"started_at"`
	HeadersAt  time.Duration `json:"headers_at,omitempty"`
	LastByteAt time.Duration `json:"last_byte_at,omitempty"`
	FinishedAt time.Duration `json:"finished_at"`
	// ProcessingAt has the arrival of each 102 Processing, if the request has asked for those.
	ProcessingAt []time.Duration `json:"processing_at,omitempty"`

	// Status is 0 if no headers arrived. Error is set unless the whole response arrived.
	Status int    `json:"status"`
	Error  string `json:"error,omitempty"`
	// Canceled reports that the client abandoned the request for a reason other than a timeout.
	Canceled bool   `json:"canceled,omitempty"`
	Problem  string `json:"problem,omitempty"`
	Detail   string `json:"detail,omitempty"`
	// HeaderDefects lists the response's deviations from the header contract.
	HeaderDefects []string `json:"header_defects,omitempty"`

	// Number is the acknowledged, delivered or requested segment number.
	Number uint64 `json:"number,omitempty"`
	// Digest identifies the uploaded or received segment bytes.
	Digest        string    `json:"digest,omitempty"`
	Gap           string    `json:"gap,omitempty"`
	Discontinuity bool      `json:"discontinuity,omitempty"`
	Playlist      *Playlist `json:"playlist,omitempty"`
	// HasLink reports a Link header.
	HasLink bool `json:"has_link,omitempty"`
}

// Playlist is the parsed content of an HLS media playlist.
type Playlist struct {
	MediaSequence uint64          `json:"media_sequence"`
	Entries       []PlaylistEntry `json:"entries"`
	Ended         bool            `json:"ended,omitempty"`
}

// PlaylistEntry is one listed segment and its discontinuity sequence number.
type PlaylistEntry struct {
	Number                uint64 `json:"n"`
	DiscontinuitySequence uint64 `json:"d"`
}

// HasStatus reports whether the whole response arrived with one of the statuses.
func (e *Exchange) HasStatus(statuses ...int) bool {
	return e.Error == "" && slices.Contains(statuses, e.Status)
}

// Scope says which effects of a fault the promises tolerate.
type Scope string

// The scopes, from the least to the most disruptive.
const (
	// ScopeTransparent must go unnoticed: a drain, a clock step, or a failure of etcd or directories.
	ScopeTransparent Scope = "transparent"
	// ScopeServer is the failure of one server.
	ScopeServer Scope = "server"
	// ScopePartition cuts nodes off from other nodes, but not from clients.
	ScopePartition Scope = "partition"
	// ScopeShortage limits the CPU time of nodes.
	ScopeShortage Scope = "shortage"
	// ScopeTakedown is the takedown of Fault.Stream, from its request to its response.
	ScopeTakedown Scope = "takedown"
	// ScopeHolders is the simultaneous failure of both holders of a stream.
	ScopeHolders Scope = "holders"
	// ScopeCluster is the failure of all nodes.
	ScopeCluster Scope = "cluster"
)

// Fault is an interval in which Nodes were failing.
type Fault struct {
	Name      string    `json:"name"`
	Scope     Scope     `json:"scope"`
	Nodes     []string  `json:"nodes"`
	StartTime time.Time `json:"start_time"`
	EndTime   time.Time `json:"end_time"`
	// IsPermanent reports that Nodes never return. The others must still recover by EndTime.
	IsPermanent bool `json:"is_permanent,omitempty"`
	// HasEtcdMember reports that Nodes include a metadata node.
	HasEtcdMember bool `json:"has_etcd_member,omitempty"`
	// Snapshot holds each stream's placement before the fault. A stream that it lacks counts as touched.
	Snapshot map[string]Placement `json:"snapshot,omitempty"`
	// Stream is set for ScopeTakedown.
	Stream string `json:"stream,omitempty"`
}

// Placement is the admin API's description of a stream.
type Placement struct {
	Owner    string    `json:"owner"`
	Backup   string    `json:"backup"`
	Replicas []Replica `json:"replicas"`
}

// Replica is one stream on one server.
type Replica struct {
	Server      string `json:"server"`
	Source      string `json:"source,omitempty"`
	ViewerCount int    `json:"viewer_count"`
}

// History is the record of one run.
type History struct {
	StartTime time.Time `json:"start_time"`
	// MaxTimerDelay is the worst scheduling delay of the recording process.
	MaxTimerDelay time.Duration   `json:"max_timer_delay"`
	Faults        []Fault         `json:"faults"`
	Exchanges     []*Exchange     `json:"exchanges"`
	PartEvents    []*PartEvent    `json:"part_events,omitempty"`
	AccessEvents  []*AccessEvent  `json:"access_events,omitempty"`
	IngressEvents []*IngressEvent `json:"ingress_events,omitempty"`
	FeedEvents    []FeedEvent     `json:"feed_events,omitempty"`
	// ServerSlotCount is a server's capacity divided by the bitrate; 0 if it is unknown.
	ServerSlotCount int `json:"server_slot_count,omitempty"`
	// ControlStream, if set, has the encoder schedule of all other streams, and only fast viewers.
	ControlStream string `json:"control_stream,omitempty"`
}

// ReadJSON decodes the file at path into value.
func ReadJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

// WriteFile stores the history as JSON.
func (h *History) WriteFile(path string) error {
	content, err := json.Marshal(h)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}
