package api

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Routes of the admin API that concern the cluster.
const (
	RouteClusterStatus = "GET /v1/admin/status"
	RouteServerStatus  = "GET /v1/admin/servers/{id}"
	RouteDrainServer   = "POST /v1/admin/servers/{id}/drain"
	RouteRemoveNode    = "DELETE /v1/admin/nodes/{id}"
)

// NodeState is the condition of a server or a directory node.
type NodeState string

// Node states.
const (
	NodeServing  NodeState = "serving"
	NodeDraining NodeState = "draining"
	// NodeDrained has handed over its viewers and its window, and can be stopped.
	NodeDrained NodeState = "drained"
	// NodeBadCertificate runs, but gets no viewers because clients reject its certificate.
	NodeBadCertificate NodeState = "bad-certificate"
	// NodeRecovering runs, but gets no viewers until it has the takedowns that etcd may have lost.
	NodeRecovering NodeState = "recovering"
	// NodeDiskFault serves viewers, but its disk is full, read-only, failing or stalled.
	NodeDiskFault NodeState = "disk-fault"
	// NodeSilent holds its etcd lease but does not answer.
	NodeSilent NodeState = "silent"
	NodeDown   NodeState = "down"
)

// ClusterStatus is the body of RouteClusterStatus.
type ClusterStatus struct {
	Time    time.Time      `json:"time"`
	Regions []RegionStatus `json:"regions"`
	// TopStreams have the most viewers, descending, with live streams first. They are merged from the top streams
	// of each region, so a count omits the regions in which the stream is minor.
	TopStreams      []StreamAudience `json:"top_streams"`
	LiveStreamCount int              `json:"live_stream_count"`
	// TroubledStreams have dropped or rejected uploads, or are live and late with their next save.
	TroubledStreams []StreamCondition `json:"troubled_streams"`
	// Unconfirmed is true if etcd has not confirmed which streams are live. The members may then be outdated too.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// RegionStatus describes the members of one region, ascending by ID.
type RegionStatus struct {
	Name        string            `json:"name"`
	Servers     []ServerStatus    `json:"servers"`
	Directories []DirectoryStatus `json:"directories"`
	// Ingresses are those of the directory nodes' setting ingress-urls, in its order.
	Ingresses []IngressStatus `json:"ingresses,omitempty"`
	// Links are those from this region, ascending by their other region.
	Links []LinkStatus `json:"links,omitempty"`
	Loss  RegionLoss   `json:"loss"`
}

// ServerStatus is the body of RouteServerStatus and RouteDrainServer. The values of a server that
// does not answer are zero. Fields named Total count from the start of its process.
type ServerStatus struct {
	ID          string    `json:"id"`
	State       NodeState `json:"state"`
	CapacityBps int64     `json:"capacity_bps"`
	// StartedAt is the start of the process, by the server's clock.
	StartedAt time.Time `json:"started_at,omitzero"`
	// FailureDomain is the setting failure-domain, or its default.
	FailureDomain string `json:"failure_domain"`
	// ReservedBps is reserved for viewers and for copies to other servers.
	ReservedBps  int64 `json:"reserved_bps"`
	ViewerCount  int   `json:"viewer_count"`
	ReplicaCount int   `json:"replica_count"`
	// HeldStreamCount counts the streams of which the server is the owner or the backup.
	HeldStreamCount int `json:"held_stream_count"`
	// UnrepairedCount counts the segments of the window that have only one copy.
	UnrepairedCount int    `json:"unrepaired_count"`
	RefusalTotal    uint64 `json:"refusal_total"`
	GapTotal        uint64 `json:"gap_total"`
	FailoverTotal   uint64 `json:"failover_total"`
	// LagSecondsTotal sums the time from a save to the start of its delivery, over DeliveryTotal
	// live deliveries.
	LagSecondsTotal float64 `json:"lag_seconds_total"`
	DeliveryTotal   uint64  `json:"delivery_total"`
	// InitialWindow is TCP's initial congestion window in packets, or 0 if it is unknown.
	InitialWindow int `json:"initial_window"`
	// SentBps is absent in a ClusterStatus, whose RegionStatus.Links have the sums.
	SentBps SentRates `json:"sent_bps,omitempty"`
	// Warnings name what an operator should correct.
	Warnings []string `json:"warnings,omitempty"`
}

// DirectoryStatus describes one directory node. Its totals count lookups since its start.
type DirectoryStatus struct {
	ID           string    `json:"id"`
	State        NodeState `json:"state"`
	LookupTotal  uint64    `json:"lookup_total"`
	SpillTotal   uint64    `json:"spill_total"`
	RefusalTotal uint64    `json:"refusal_total"`
	Warnings     []string  `json:"warnings,omitempty"`
	// SentBps is as in a ServerStatus.
	SentBps SentRates `json:"sent_bps,omitempty"`
}

// StreamAudience is the size of one stream. ReplicaCount counts servers, including its owner and its backup.
type StreamAudience struct {
	Stream       string `json:"stream"`
	ViewerCount  int    `json:"viewer_count"`
	ReplicaCount int    `json:"replica_count"`
	Live         bool   `json:"live"`
	// StreamHealth is set only in a ClusterStatus.
	StreamHealth
}

// AudienceTotals sums the audiences of each stream.
type AudienceTotals map[string]StreamAudience

// AddAudience adds added to the total of its stream.
func (t AudienceTotals) AddAudience(added StreamAudience) {
	total := t[added.Stream]
	t[added.Stream] = StreamAudience{
		Stream: added.Stream, Live: total.Live || added.Live,
		ViewerCount: total.ViewerCount + added.ViewerCount, ReplicaCount: total.ReplicaCount + added.ReplicaCount,
	}
}

// ListLargest returns up to limit totals, live streams first and descending by viewers. The result is not nil.
func (t AudienceTotals) ListLargest(limit int) []StreamAudience {
	ranked := slices.SortedFunc(maps.Values(t), func(a, b StreamAudience) int {
		if a.Live && !b.Live {
			return -1
		} else if b.Live && !a.Live {
			return 1
		}
		return cmp.Or(cmp.Compare(b.ViewerCount, a.ViewerCount), cmp.Compare(a.Stream, b.Stream))
	})
	return append([]StreamAudience{}, ranked[:min(len(ranked), limit)]...)
}
