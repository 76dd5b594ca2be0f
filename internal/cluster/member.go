// Package cluster defines the nodes and regions of a cluster, and where a stream is saved.
package cluster

import (
	"cmp"
	"errors"
	"net"

	"bitlark.example/bitlark/internal/segment"
)

// NodeID identifies a node across restarts.
type NodeID string

// BootID is random for each process start. A changed BootID means that the node's disk may be
// empty or rolled back.
type BootID uint64

// Role is the job of a node process.
type Role string

// Node roles.
const (
	RoleServer    Role = "server"
	RoleDirectory Role = "directory"
	RoleMetadata  Role = "metadata"
	RoleIngress   Role = "ingress"
)

// Member is the registration of one server or directory node.
type Member struct {
	ID          NodeID      `json:"id"`
	Role        Role        `json:"role"`
	Region      string      `json:"region"`
	Coordinates Coordinates `json:"coordinates"`
	BootID      BootID      `json:"boot_id"`
	// PublicURL is the base URL for clients, without a trailing slash.
	PublicURL string `json:"public_url"`
	// PriorityURL, unless it is "", replaces PublicURL for uploads.
	PriorityURL string `json:"priority_url,omitempty"`
	// PeerAddress is the host:port for other nodes.
	PeerAddress string `json:"peer_address"`
	// FailureDomain is the setting failure-domain. GetFailureDomain applies its default.
	FailureDomain string `json:"failure_domain,omitempty"`
	// CapacityBps is the payload egress capacity in bit/s. It is 0 for a directory node.
	CapacityBps int64 `json:"capacity_bps"`
	// Links has the items of a directory node's setting region-links, separated by spaces.
	Links string `json:"links,omitempty"`
	// Draining is true while the node hands its work to other nodes.
	Draining bool `json:"draining"`
	// CertificateUnusable is true while clients reject the certificate of PublicURL, and while a server is api.NodeRecovering.
	CertificateUnusable bool `json:"certificate_unusable,omitempty"`
	// HasDiskFault is true while a server is api.NodeDiskFault, and for a few seconds afterwards.
	HasDiskFault bool `json:"disk_fault,omitempty"`
	// Privacy is zero for a node of a release that does not publish its settings.
	Privacy PrivacySettings `json:"privacy,omitzero"`
	// PrivacySummary has the declarations of other nodes that this node applies. It outlasts a loss of
	// their member records. Package privacy defines the encoding. It is "" for a node of 074a7c2.
	PrivacySummary string `json:"privacy_summary,omitempty"`
	// Live is true while the node holds its etcd lease. It lags a failure by the lease TTL and
	// is frozen while etcd is unreachable, so it is a hint and never a fence.
	Live bool `json:"-"`
}

// AcceptsClients reports whether clients may be sent to PublicURL, provided that the node runs.
func (m Member) AcceptsClients() bool { return !m.Draining && !m.CertificateUnusable }

// CanHoldStreams reports whether the server is in service and can take the streams of another, provided that it runs.
func (m Member) CanHoldStreams() bool { return m.AcceptsClients() && !m.HasDiskFault }

// GetFailureDomain returns the name of the servers that can fail together with m: FailureDomain, or
// by default the host of PeerAddress. All malformed addresses give one shared name.
func (m Member) GetFailureDomain() string {
	host, _, _ := net.SplitHostPort(m.PeerAddress)
	return cmp.Or(m.FailureDomain, host)
}

// PrivacySettings are the private streams that one node process declares for the whole cluster.
type PrivacySettings struct {
	// DeclaredAt is the start of the process in Unix microseconds, or just above the declarations that it found then.
	DeclaredAt int64 `json:"declared_at"`
	// Patterns are the values of private-streams, separated by spaces.
	Patterns string `json:"patterns,omitempty"`
	// SealedSecrets are the playback secrets, encrypted with a key from the cluster secret.
	SealedSecrets string `json:"sealed_secrets,omitempty"`
}

// StreamLocation names the two servers that save a stream in one epoch.
type StreamLocation struct {
	Stream string
	Epoch  uint64
	Owner  NodeID
	Backup NodeID
	// BitrateBps is the declared peak bitrate of the newest broadcast, or of its default rendition.
	BitrateBps int64
	// Renditions are those of the newest broadcast, with their current bitrates.
	Renditions segment.Renditions `json:",omitzero"`
	// Live is false after the newest broadcast has ended.
	Live bool
	// StartedAtMillis is the Unix time at which the live broadcast began. Only a directory node's watch of the records sets it.
	StartedAtMillis int64
	// AwaitsSegment is true if a broadcast is opened, and only the holders know whether it has saved a segment. The same watch sets it.
	AwaitsSegment bool `json:"-"`
}

// IsOffline reports whether the record of l shows that no broadcast saves segments.
func (l StreamLocation) IsOffline() bool { return !l.Live && !l.AwaitsSegment }

// ErrStreamUnknown indicates that a stream is neither live nor in the window.
var ErrStreamUnknown = errors.New("stream is offline or unknown")
