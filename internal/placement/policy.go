package placement

import (
	"errors"
	"math/rand/v2"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// Policy is the routing and planning state of one directory node. RouteViewer, ChooseSources,
// GetStandbyShares, GetSlowServers and IsIsolated are safe for concurrent use with every method, given one random source per goroutine.
// The caller serializes all other methods.
type Policy interface {
	// SetRoster replaces the membership.
	SetRoster(now time.Time, roster *cluster.Roster)
	// SetStream records the location of a live or in-window stream.
	SetStream(now time.Time, location cluster.StreamLocation)
	// RemoveStream forgets a stream whose window has expired.
	RemoveStream(now time.Time, stream string)
	// ApplyReport records a report of a server in this node's region.
	ApplyReport(now time.Time, report *ServerReport)
	// RemoveServer stops routing to a server whose report stream has closed.
	RemoveServer(now time.Time, server cluster.NodeID)
	// SummarizeRegion returns the summary that this node sends to other regions.
	SummarizeRegion(now time.Time, random *rand.Rand) RegionSummary
	// ApplySummary records the summary of another region.
	ApplySummary(now time.Time, summary RegionSummary)
	// IsIsolated reports whether the region appears to be partitioned: most of its replicas are stale,
	// and the summaries of all other regions have stopped.
	IsIsolated(now time.Time) bool
	// GetStandbyShares returns where the region's viewers should resume if it fails, or nil.
	GetStandbyShares() *StandbyShares
	// GetSlowServers returns the servers of the region that are the last choice for new work.
	GetSlowServers() *cluster.SlowServers
	// RouteViewer chooses a server for one viewer of a stream that SetStream has recorded.
	RouteViewer(now time.Time, random *rand.Rand, request RouteRequest) Decision
	// ListEntryServers returns the healthy servers of region, as far as this node knows them.
	ListEntryServers(now time.Time, region string) []EntryServer
	// ChooseSources returns the servers from which server should pull stream, best first.
	ChooseSources(now time.Time, random *rand.Rand, stream string, server cluster.NodeID) []cluster.NodeID
	// PlanReplicas is called every PlanInterval.
	PlanReplicas(now time.Time, random *rand.Rand) []Command
}

// PolicyFactory returns the Policy of the directory node self.
type PolicyFactory func(self cluster.Member) Policy

// Intervals of the control traffic.
const (
	ReportInterval  = 200 * time.Millisecond
	PlanInterval    = 200 * time.Millisecond
	SummaryInterval = 500 * time.Millisecond
)

// ViewerKind selects the admission budget of a viewer.
type ViewerKind uint8

// Viewer kinds.
const (
	// ViewerNew has no valid token.
	ViewerNew ViewerKind = iota
	// ViewerDisplaced has a valid token and has lost its server.
	ViewerDisplaced
	// ViewerMoving has a slot on a server that is draining its replica.
	ViewerMoving
)

// RouteRequest asks for a server for one viewer.
type RouteRequest struct {
	Stream string
	// Region is the viewer's region.
	Region string
	Kind   ViewerKind
	// ViewerID is 0 for ViewerNew.
	ViewerID uint64
	// EntryServer is the server that has received the join and has capacity for it, but lacks the
	// stream or IsInReserve. If it is the target, it hosts the stream. It is "" for any other lookup.
	EntryServer cluster.NodeID
	// CanMove is true if a planned move from EntryServer costs the viewer only one handshake. Some
	// HLS players keep sending every request to their first server.
	CanMove bool
	// IsPlayer is true for an HLS player, which starts two segments before the newest.
	IsPlayer bool
	// ExcludedServer is the server that the viewer leaves, or "".
	ExcludedServer cluster.NodeID
	// MayReturn is true if the viewer itself asks, and not ExcludedServer on its behalf. The target
	// may then be ExcludedServer, if capacity is scarce.
	MayReturn bool
	// Forwarded is true if another directory node has redirected the viewer here. The target is
	// then never a directory node, so redirects between directory nodes cannot loop.
	Forwarded bool
	// IsLastAttempt is true if the viewer has no time for a target that may be down. An isolated
	// node cannot tell whether it is partitioned or the other regions have failed.
	IsLastAttempt bool
	// IsRefused is true if ExcludedServer has no capacity for the viewer, and may not redirect
	// it. The target is then ignored.
	IsRefused bool
	// AcceptsEnded is true if the window of an ended broadcast may have something for the viewer.
	AcceptsEnded bool
	// IsReturning is true if a ViewerMoving is served outside Region, and moves only to a server of Region.
	IsReturning bool
	// QueriedBps, unless 0, makes a ViewerNew a query without effects. It has a target if viewers of that total rate would fit.
	QueriedBps int64
}

// ErrStreamOffline indicates that a directory node has confirmed that no server could serve the viewer of a RouteRequest.
var ErrStreamOffline = errors.New("stream is offline or unknown")

// ErrStreamUnconfirmed is ErrStreamOffline without etcd's confirmation, for which a batch of routes does not wait long.
var ErrStreamUnconfirmed = errors.New("stream may be offline or unknown")

// Decision is the answer to a RouteRequest.
type Decision struct {
	// Target is a server or another directory node. It is "" for a refusal.
	Target cluster.NodeID
	// RetryAfter is the retry hint of a refusal.
	RetryAfter time.Duration
	// LacksCapacity is true if the viewer is displaced and must be expected to wait for capacity.
	LacksCapacity bool
	// HasRoomInRegion is true with LacksCapacity if the viewer's region is another one, which has ample capacity.
	HasRoomInRegion bool
	// LacksReports is true for a refusal by a node that has neither a usable server nor a summary, and so may be cut off.
	LacksReports bool
	// HasReplica is true if Target is known to have the stream, or gets it by Commands.
	HasReplica bool
	// Commands are sent at once, so a replica starts while the redirect is in flight.
	Commands []Command
}

// CommandKind is the action of a Command.
type CommandKind uint8

// Command kinds.
const (
	// CommandHold starts the replica if it is absent, cancels its drain, and keeps it for
	// HoldDuration even without viewers.
	CommandHold CommandKind = iota
	// CommandDrain moves the replica's viewers to other servers. The replica is removed when
	// it has no viewer and no subscriber.
	CommandDrain
	// CommandSetSources replaces the sources of an existing replica.
	CommandSetSources
)

// Command is an idempotent instruction to a server in the directory node's region.
type Command struct {
	Kind   CommandKind
	Server cluster.NodeID
	Stream string
	// Sources are ordered best first. The owner and the backup are implicit fallbacks.
	Sources      []cluster.NodeID
	HoldDuration time.Duration
	// Reason is that of a replica that CommandHold starts.
	Reason ReplicaReason
	// NeedsPredecessors is true if that replica's first viewer is an HLS player.
	NeedsPredecessors bool
}
