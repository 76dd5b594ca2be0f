package ownership

import (
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
)

// Origin receives the saved segments and freshness proofs of the streams that a server holds.
// Its methods do not block and do not call the Node.
type Origin interface {
	// PublishPart and PublishSegment follow each save in which this server takes part. A segment of which
	// this server has missed a part is only named by a proof.
	PublishPart(location cluster.StreamLocation, saved *segment.Part)
	PublishSegment(location cluster.StreamLocation, saved *segment.Segment)
	PublishProof(location cluster.StreamLocation, proof segment.Proof)
	WithdrawOrigin(stream string)
}

// Effects starts the I/O of a Node. No method blocks or calls the Node before it returns.
type Effects interface {
	Origin
	// SendMessage sends a message to another server. The message may be lost.
	SendMessage(to cluster.NodeID, message *logpb.Message, payload []byte)
	// SendStored sends a message with the body of entry key as its payload, possibly to this
	// server. If the entry is unreadable, Node.HandleDamage follows instead.
	SendStored(to cluster.NodeID, message *logpb.Message, key segmentlog.Key)
	// WriteEntry makes entry durable. Exactly one Node.HandleWriteResult follows.
	WriteEntry(entry segmentlog.Entry)
	DeleteEntry(key segmentlog.Key)
	// ReadRecord starts a linearizable read. Exactly one Node.HandleReadResult follows.
	ReadRecord(stream string)
	// SwapRecord starts a compare-and-swap on record.Revision. Exactly one Node.HandleSwapResult
	// follows.
	SwapRecord(record metadata.StreamRecord, options metadata.SwapOptions)
	// RequireCheckpoint makes all servers refuse a metadata store that lacks checkpoint.
	RequireCheckpoint(checkpoint metadata.Checkpoint)
	// ReportEpoch reports that this server has swapped record, for logs and metrics.
	ReportEpoch(record metadata.StreamRecord, reason Reason)
}

// Reason is the cause of a new epoch.
type Reason string

// Causes of a new epoch.
const (
	reasonNone Reason = ""
	// ReasonBroadcast is the start or end of a broadcast.
	ReasonBroadcast Reason = "broadcast"
	// ReasonRetire is the expiry of the last segment of an ended broadcast.
	ReasonRetire Reason = "retire"
	// ReasonFailover is a silent or restarted partner.
	ReasonFailover Reason = "failover"
	// ReasonHandover is a holder that is draining or cannot write.
	ReasonHandover Reason = "handover"
	// ReasonRebalance is a backup in the owner's region, while another region has room for it, or a holder whose slowness lasts.
	ReasonRebalance Reason = "rebalance"
	// ReasonRestart is the restart of both holders, with both tails read.
	ReasonRestart Reason = "restart"
	// ReasonForcedFailover is the loss of both holders' memory, with the tail unknown.
	ReasonForcedFailover Reason = "jump"
	// ReasonResolve is the return of a holder whose epoch a forced failover has closed.
	ReasonResolve Reason = "resolve"
	// ReasonColdStart is the jump above the cold-start minimum that has waited for an open segment.
	ReasonColdStart Reason = "cold-start"
)
