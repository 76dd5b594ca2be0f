package placement

import (
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement/backbone"
)

// ServerReport is the load of one server and the changes to its replicas.
type ServerReport struct {
	Server cluster.NodeID
	Load   ServerLoad
	// Complete is true if Replicas lists every replica, and false if it lists only changes.
	Complete       bool
	Replicas       []ReplicaReport
	RemovedStreams []string
}

// ServerLoad is the admission state of one server. Rates are payload bit/s.
type ServerLoad struct {
	ViewerCount int
	// ViewerBps is reserved for admitted viewers.
	ViewerBps int64
	// CopyBps is sent to other servers, or kept free for window fetches and repair.
	CopyBps int64
	// NewViewerFreeBps is what new viewers can still reserve.
	NewViewerFreeBps int64
	// DisplacedFreeBps is what displaced viewers can still reserve.
	DisplacedFreeBps int64
	// AdmittedCount and RefusedCount are cumulative since the process started.
	AdmittedCount uint64
	RefusedCount  uint64
	Draining      bool
	// AcceptsConnections tells a full server, which still redirects viewers, from one that they cannot reach.
	AcceptsConnections bool
	// IsCongested is true while viewers may be waiting for the server's CPU time.
	IsCongested bool
	// Slowness covers the process and its incoming link.
	Slowness cluster.Slowness
}

// ReplicaReport is the state of one stream on one server.
type ReplicaReport struct {
	Stream      string
	ViewerCount int
	// WaitingCount is that of StreamLoad. Only the admin API reads it.
	WaitingCount int
	// AdmittedCount is cumulative since the replica started.
	AdmittedCount uint64
	// Source is "" on the owner and on the backup.
	Source cluster.NodeID
	// Depth is the number of hops from the owner or the backup.
	Depth           int
	SubscriberCount int
	// Current is true while the replica has the newest segment and a recent freshness proof.
	Current  bool
	Draining bool
	// IsLate is true if the newest segment from a source in another region has waited on its path.
	IsLate bool
	Reason ReplicaReason
	// StartedAtMillis is a Unix time on the server's clock.
	StartedAtMillis int64
}

// RegionSummary is what a region tells other regions about its free capacity.
type RegionSummary struct {
	Region string
	// Directory is the sender.
	Directory        cluster.NodeID
	NewViewerFreeBps int64
	DisplacedFreeBps int64
	// Servers is a sample of the servers with free capacity, as targets for spilled viewers. Full servers
	// follow with an empty budget, for entry lists.
	Servers []cluster.NodeID
	// ServerBudgets has one entry for each entry of Servers.
	ServerBudgets []ServerBudget
	// RelayOffers may be nil.
	RelayOffers *backbone.OfferPage
}

// ServerBudget is the capacity that one server offers to viewers of other regions.
type ServerBudget struct {
	NewViewerFreeBps int64
	DisplacedFreeBps int64
	// IsSlow is true for a member of Policy.GetSlowServers.
	IsSlow bool
}

// StreamLoad is the audience of one stream on one server.
type StreamLoad struct {
	ViewerCount int
	// WaitingCount is the part of ViewerCount that has received no video yet.
	WaitingCount int
	// AdmittedCount counts arrivals, except planned moves, since the stream last had no viewer.
	AdmittedCount uint64
}
