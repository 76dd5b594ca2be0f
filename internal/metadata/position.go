package metadata

import (
	"cmp"
	"strconv"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Writer identifies a process that changes etcd. Each of its transactions also modifies a key that no
// other process writes, so no later activity can hide the loss of that transaction.
type Writer struct {
	ID uint64 `json:"id"`
	// NumberFloor is that of the writer's generation.
	NumberFloor uint64 `json:"number_floor,omitempty"`
}

func (w Writer) getKey() string { return writerPrefix + strconv.FormatUint(w.ID, 16) }

// Checkpoint states that Writer has committed a transaction at Revision. An etcd that has it also
// has all earlier transactions. Every etcd has the zero Checkpoint.
type Checkpoint struct {
	Writer   Writer `json:"writer"`
	Revision int64  `json:"revision"`
}

// compareCommitted holds in an etcd that has the transaction of c.
func (c Checkpoint) compareCommitted() clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(c.Writer.getKey()), ">", c.Revision-1)
}

func (c Checkpoint) isAfter(other Checkpoint) bool {
	return cmp.Or(cmp.Compare(c.Writer.NumberFloor, other.Writer.NumberFloor), cmp.Compare(c.Revision, other.Revision)) > 0
}

// Position is the newest state of etcd that a node has seen.
type Position struct {
	Generation Generation `json:"generation"`
	// Revision also covers the transactions of earlier releases, which have no Writer.
	Revision   int64      `json:"revision"`
	Checkpoint Checkpoint `json:"checkpoint,omitzero"`
}

// history is what a node knows about the continuity of etcd's contents.
type history struct {
	position Position
	// loss wraps ErrHistoryLost, or is nil. Once it is set, position no longer changes.
	loss error
	// fence is the newest known, or zero.
	fence fence
	// coldStartFloor is the value of coldStartKey in a recent transaction.
	coldStartFloor uint64
	// isAdopted is true if the process has started without a position, and taken etcd's.
	isAdopted bool
	// isDisproved is true if an etcd that had the adopted position was fenced. That position is then no evidence.
	isDisproved bool
}

// sharedHistory is safe for concurrent use.
type sharedHistory struct {
	mu      sync.Mutex
	current history
}

func (h *sharedHistory) getHistory() history {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.current
}

func (h *sharedHistory) updateHistory(update func(*history)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	update(&h.current)
}

func (h *sharedHistory) advancePosition(revision int64, checkpoint Checkpoint) {
	h.updateHistory(func(current *history) {
		if current.loss != nil {
			return
		}
		position := &current.position
		position.Revision = max(position.Revision, revision)
		if checkpoint.isAfter(position.Checkpoint) && checkpoint.Writer.NumberFloor >= position.Generation.NumberFloor {
			position.Checkpoint = checkpoint
		}
	})
}

// GetPosition is valid after WaitForRegistration.
func (c *Client) GetPosition() Position { return c.history.getHistory().position }

// RequireCheckpoint makes the node use only an etcd that has checkpoint. It may precede Run.
func (c *Client) RequireCheckpoint(checkpoint Checkpoint) { c.history.advancePosition(0, checkpoint) }
