package recovery

import (
	"context"
	"encoding/json"
	"log/slog"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
)

// Node is what the recovery needs from the owners of etcd's contents.
type Node interface {
	// ListKnownServers returns the servers that this node knows. isComplete is true if they include a roster of an intact etcd.
	ListKnownServers() (servers ServerAddresses, isComplete bool)
	CountMembers() int
	// SampleRoster is called after each check that finds etcd intact or fenced.
	SampleRoster()
	// RegisterAgain is called at each new fence, because etcd may have lost the node's registration.
	RegisterAgain()
	// CheckProcessStopped returns ErrMemberLive if a process of node id answers at one of addresses.
	CheckProcessStopped(ctx context.Context, id cluster.NodeID, addresses ...string) error
	// WriteKeysBack and WriteEndsBack store the node's stream keys and ended broadcasts while etcd has the fence open.
	WriteKeysBack(ctx context.Context, open store.Fence) error
	WriteEndsBack(ctx context.Context, open store.Fence) error
	// WriteDiskLossesBack does the same for the removals and replaced disks of servers, which keep their usage from being final.
	WriteDiskLossesBack(ctx context.Context, open store.Fence) error
	// MergeContents combines etcd, the write-backs and backup. It may write while store.GenerationKey has mergingValue, may be
	// repeated, and returns the remaining writes and RestoreResult.AmbiguousStreams.
	MergeContents(ctx context.Context, backup json.RawMessage, minNumber uint64, mergingValue string) ([]clientv3.Op, []string, error)
}

// Options configures a Participant or an Operator.
type Options struct {
	Etcd *store.Conn
	Node Node
	// Self is zero for an Operator.
	Self   cluster.Member
	Logger *slog.Logger
}

// machine has the transitions that both a Participant and an Operator make. It has no state outside etcd.
type machine struct {
	etcd   *store.Conn
	node   Node
	self   cluster.Member
	logger *slog.Logger
}

func newMachine(options Options) machine {
	return machine{options.Etcd, options.Node, options.Self, options.Logger}
}

// Operator makes the transitions of the `bitlark etcd` commands.
type Operator struct{ machine }

// NewOperator returns an Operator, which needs no background loop.
func NewOperator(options Options) *Operator { return &Operator{newMachine(options)} }
