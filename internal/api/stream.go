package api

import "time"

// Routes of the admin API that concern one stream.
const (
	RouteRotateKey    = "POST /v1/admin/streams/{stream}/key"
	RouteStreamStatus = "GET /v1/admin/streams/{stream}"
	RouteTakeDown     = "DELETE /v1/admin/streams/{stream}"
)

// KeyResult is the body of RouteRotateKey.
type KeyResult struct {
	Key string `json:"key"`
}

// StreamStatus is the body of RouteStreamStatus.
type StreamStatus struct {
	Epoch  uint64 `json:"epoch"`
	Owner  string `json:"owner"`
	Backup string `json:"backup"`
	Live   bool   `json:"live"`
	// Replicas includes the owner and the backup only while they have viewers.
	Replicas []ReplicaStatus `json:"replicas"`
	// Regions are ascending by name.
	Regions []RegionPlan `json:"regions,omitempty"`
	// UnreachableRegions are missing from Replicas and Regions.
	UnreachableRegions []string `json:"unreachable_regions,omitempty"`
	// Unconfirmed is true if etcd has not confirmed Epoch, Owner, Backup and Live, which are then the last known values.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// ReplicaStatus is one stream on one server.
type ReplicaStatus struct {
	// Rendition is absent if the broadcast declares none.
	Rendition   string `json:"rendition,omitempty"`
	Server      string `json:"server"`
	Region      string `json:"region"`
	ViewerCount int    `json:"viewer_count"`
	// Source is the server from which the replica pulls. It is empty on the owner and the backup.
	Source   string `json:"source,omitempty"`
	Depth    int    `json:"depth"`
	Current  bool   `json:"current"`
	Draining bool   `json:"draining"`
	// SourceRegion is the region of Source. Late is true if segments from another region have waited on their path.
	SourceRegion string `json:"source_region,omitempty"`
	Late         bool   `json:"late,omitempty"`
	// Reason states why the replica was started, and StartedAt when, by its server's clock.
	Reason    string    `json:"reason"`
	StartedAt time.Time `json:"started_at"`
}

// RegionPlan is how a directory node of one region treats one rendition of a stream.
type RegionPlan struct {
	// Rendition is absent if the broadcast declares none.
	Rendition   string `json:"rendition,omitempty"`
	Region      string `json:"name"`
	ViewerCount int    `json:"viewer_count"`
	// ReplicaCount includes the origins. ReplicaTarget is the count that the audience and its trend justify.
	ReplicaCount  int `json:"replica_count"`
	ReplicaTarget int `json:"replica_target"`
	// Surging is true while entry servers host the stream instead of redirecting.
	Surging bool `json:"surging"`
	// JoinTarget, in JoinRegion, is where the node would redirect a new viewer now. It is absent for a refusal.
	JoinTarget        string `json:"join_target,omitempty"`
	JoinRegion        string `json:"join_region,omitempty"`
	JoinStartsReplica bool   `json:"join_starts_replica"`
}
