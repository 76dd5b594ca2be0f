package store

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// Generation identifies the contents of etcd from the cluster's creation, or from one restore.
type Generation struct {
	ID string `json:"id"`
	// MinNumber is above every segment number and epoch of all earlier generations.
	MinNumber uint64 `json:"number_floor"`
}

// Fence is the value of GenerationKey from a detected loss until a restore. Its ID is new, so it
// matches the position of no node. Without Loss, the value is an ordinary Generation.
type Fence struct {
	Generation
	Loss string `json:"loss,omitempty"`
	// MergeID is unique to one attempt of the merge, and empty before PhaseMerging.
	MergeID string `json:"merge_id,omitempty"`

	// Revision is the last change of GenerationKey. It is not stored.
	Revision int64 `json:"-"`
}

// GetFenceID returns "" unless etcd is fenced. A further loss changes the result.
func (c *Conn) GetFenceID() string { return c.GetHistory().Fence.ID }

// IsHistoryLost reports whether etcd is fenced, or a restore is running or was interrupted.
func (c *Conn) IsHistoryLost() bool {
	known := c.GetHistory()
	return known.Loss != nil || known.Fence.ID != ""
}

// CompareSameGeneration returns conditions that hold until GenerationKey differs from read. They include
// the value, because another history of etcd can have the same revision.
func CompareSameGeneration(read *etcdserverpb.ResponseOp) []clientv3.Cmp {
	conditions := []clientv3.Cmp{CompareRevision(GenerationKey, GetModRevision(read))}
	if GetModRevision(read) != 0 {
		conditions = append(conditions, CompareGeneration(GetValue(read)))
	}
	return conditions
}

// ReplaceGeneration applies writes and stores the unique value in GenerationKey, if conditions hold. It reports
// whether the key then has value, which another copy of the transaction may have stored.
func (c *Conn) ReplaceGeneration(ctx context.Context, conditions []clientv3.Cmp, value string, writes ...clientv3.Op) (bool, error) {
	response, err := c.CommitOperations(ctx,
		clientv3.OpTxn(conditions, append(writes, clientv3.OpPut(GenerationKey, value)), nil), clientv3.OpGet(GenerationKey))
	return err == nil && GetValue(response.Responses[1]) == value, err
}

// CheckHistoryIntact returns nil, or ErrHistoryLost with the missing servers and the operator's next step. It does not block.
func (c *Conn) CheckHistoryIntact() error {
	if c.IsHistoryLost() {
		return *c.fenceError.Load()
	}
	return nil
}

// SetFenceError sets the error of CheckHistoryIntact. err must wrap ErrHistoryLost.
func (c *Conn) SetFenceError(err error) { c.fenceError.Store(&err) }

// ClearMergeID returns the value that f had before its merge.
func (f Fence) ClearMergeID() Fence {
	f.MergeID = ""
	return f
}
