package store

import (
	"cmp"
	"strconv"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Writer identifies a process that changes etcd. Each of its transactions also modifies a key that no
// other process writes, so no later activity can hide the loss of that transaction.
type Writer struct {
	ID uint64 `json:"id"`
	// MinNumber is that of the writer's generation.
	MinNumber uint64 `json:"number_floor,omitempty"`
}

func (w Writer) getKey() string { return WriterPrefix + strconv.FormatUint(w.ID, 16) }

// Checkpoint states that Writer has committed a transaction at Revision. An etcd that has it also
// has all earlier transactions. Every etcd has the zero Checkpoint.
type Checkpoint struct {
	Writer   Writer `json:"writer"`
	Revision int64  `json:"revision"`
}

// CompareCommitted holds in an etcd that has the transaction of c.
func (c Checkpoint) CompareCommitted() clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(c.Writer.getKey()), ">", c.Revision-1)
}

func (c Checkpoint) isAfter(other Checkpoint) bool {
	return cmp.Or(cmp.Compare(c.Writer.MinNumber, other.Writer.MinNumber), cmp.Compare(c.Revision, other.Revision)) > 0
}

// Position is the newest state of etcd that a node has seen.
type Position struct {
	Generation Generation `json:"generation"`
	// Revision also covers the transactions of earlier releases, which have no Writer.
	Revision   int64      `json:"revision"`
	Checkpoint Checkpoint `json:"checkpoint,omitzero"`
}

// History is what a node knows about the continuity of etcd's contents.
type History struct {
	Position Position
	// Loss wraps ErrHistoryLost, or is nil. Once it is set, position no longer changes.
	Loss error
	// Fence is the newest known, or zero.
	Fence Fence
	// ColdStartMinimum is the value of ColdStartKey in a recent transaction.
	ColdStartMinimum uint64
	// ColdStartSeenAt is the end of the first such transaction, or zero without a minimum.
	ColdStartSeenAt time.Time
	// IsAdopted is true if the process has started without a position, and taken etcd's.
	IsAdopted bool
	// IsDisproved is true if an etcd that had the adopted position was fenced. That position is then no evidence.
	IsDisproved bool
}

// sharedHistory is safe for concurrent use.
type sharedHistory struct {
	mu      sync.Mutex
	current History
}

func (h *sharedHistory) GetHistory() History {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.current
}

func (h *sharedHistory) UpdateHistory(update func(*History)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	update(&h.current)
}

func (h *sharedHistory) advancePosition(revision int64, checkpoint Checkpoint) {
	h.UpdateHistory(func(current *History) {
		if current.Loss != nil {
			return
		}
		position := &current.Position
		position.Revision = max(position.Revision, revision)
		if checkpoint.isAfter(position.Checkpoint) && checkpoint.Writer.MinNumber >= position.Generation.MinNumber {
			position.Checkpoint = checkpoint
		}
	})
}

// GetPosition is valid after WaitForRegistration.
func (c *Conn) GetPosition() Position { return c.GetHistory().Position }

// RequireCheckpoint makes the node use only an etcd that has checkpoint. It may precede Run.
func (c *Conn) RequireCheckpoint(checkpoint Checkpoint) { c.advancePosition(0, checkpoint) }
