package api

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
	// UnreachableRegions are missing from Replicas.
	UnreachableRegions []string `json:"unreachable_regions,omitempty"`
	// Unconfirmed is true if etcd has not confirmed Epoch, Owner, Backup and Live, which are then the last known values.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// ReplicaStatus is one stream on one server.
type ReplicaStatus struct {
	Server      string `json:"server"`
	Region      string `json:"region"`
	ViewerCount int    `json:"viewer_count"`
	// Source is the server from which the replica pulls. It is empty on the owner and the backup.
	Source   string `json:"source,omitempty"`
	Depth    int    `json:"depth"`
	Current  bool   `json:"current"`
	Draining bool   `json:"draining"`
}
