// Package replica copies live streams between servers and proves that each copy is fresh.
// docs/replication.md describes the protocol.
package replica

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/segment"
)

// Locator finds a stream and the servers to copy it from.
type Locator interface {
	// LocateStream returns the sources in order of preference, or cluster.ErrStreamUnknown.
	LocateStream(ctx context.Context, stream string) (cluster.StreamLocation, []cluster.NodeID, error)
}

// Window reads saved segments from the owner or the backup.
type Window interface {
	ReadSegment(ctx context.Context, stream string, number uint64) (*segment.Segment, error)
}

// Options configures a Hub.
type Options struct {
	Self    cluster.NodeID
	Roster  cluster.RosterSource
	Locator Locator
	Window  Window
	// ChargeEgress is called with the payload size of each segment sent to another server.
	ChargeEgress func(bytes int)
	Logger       *slog.Logger
	Metrics      prometheus.Registerer
}

// Hub holds the replicas of one server.
type Hub struct{}

// New returns a Hub. It exchanges messages while Run is active.
func New(options Options) *Hub { return &Hub{} }

// Run returns after ctx ends and the goroutines of the Hub have exited.
func (h *Hub) Run(ctx context.Context) error { return errors.ErrUnsupported }

// PublishSegment exposes a segment that is durable on the owner and the backup.
func (h *Hub) PublishSegment(location cluster.StreamLocation, saved *segment.Segment) {}

// PublishProof exposes a freshness proof of the owner and backup pair.
func (h *Hub) PublishProof(location cluster.StreamLocation, proof segment.Proof) {}

// WithdrawOrigin states that this server is no longer the owner or the backup of stream.
func (h *Hub) WithdrawOrigin(stream string) {}

// HoldReplica starts a replica if there is none, and keeps it for at least duration.
func (h *Hub) HoldReplica(location cluster.StreamLocation, sources []cluster.NodeID, duration time.Duration) {
}

// SetSources replaces the sources of the replica of stream, in order of preference.
func (h *Hub) SetSources(stream string, sources []cluster.NodeID) {}

// SetDraining marks the replica of stream as draining, or removes the mark.
func (h *Hub) SetDraining(stream string, draining bool) {}

// ListReplicas returns the state of every replica, without viewer counts.
func (h *Hub) ListReplicas() []placement.ReplicaReport { return nil }

// GetCopyBps returns the sum of the declared bitrates of all subscriptions by other servers.
func (h *Hub) GetCopyBps() int64 { return 0 }

// Acquire returns a reference to the replica of stream, starting it through the Locator if there
// is none. It does not wait for a segment. The caller calls Release once.
func (h *Hub) Acquire(ctx context.Context, stream string) (*Replica, error) {
	return nil, errors.ErrUnsupported
}

// Snapshot is an immutable state of a replica.
type Snapshot struct {
	Location cluster.StreamLocation
	// Segments are the recent segments in ascending order. It is empty before the first arrives.
	Segments []*segment.Segment
	// Ended is true if the broadcast has ended and Segments ends with its last segment.
	Ended bool
	// Changed is closed when a newer Snapshot exists.
	Changed <-chan struct{}
}

// Replica is the copy of one stream on this server.
type Replica struct{}

// Release ends a reference from Acquire.
func (r *Replica) Release() {}

// GetSnapshot returns the newest state. It takes no lock.
func (r *Replica) GetSnapshot() *Snapshot { return nil }

// GetCurrentAt returns the newest instant at which no saved segment was above the newest one in
// the Snapshot, or the zero Time if there is no proof yet. Call it before GetSnapshot.
func (r *Replica) GetCurrentAt() time.Time { return time.Time{} }

// IsDraining reports whether the viewers of the replica should move to other servers.
func (r *Replica) IsDraining() bool { return false }

// FetchSegment returns the segment with number, from memory or from another server.
func (r *Replica) FetchSegment(ctx context.Context, number uint64) (*segment.Segment, error) {
	return nil, errors.ErrUnsupported
}
