package metadata

import (
	"context"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/timing"
)

const (
	writerPruneInterval = 10 * time.Minute
	// retainedWriterCount is the number of process starts for which a server can prove a loss
	// although the old etcd has no registration of it.
	retainedWriterCount = 10_000
)

// RunWriterPruning bounds the number of writer keys until ctx ends. Several nodes may run it.
func (c *Client) RunWriterPruning(ctx context.Context) error {
	for timing.SleepFor(ctx, writerPruneInterval) {
		if err := c.pruneWriters(ctx, retainedWriterCount); err != nil && ctx.Err() == nil {
			c.logger.Warn("etcd writer keys not pruned", "error", err)
		}
	}
	return nil
}

// pruneWriters raises the horizon and deletes the writer keys below it. Every checkpoint below the horizon
// counts as present. The horizon never passes the last registration of any member, so in an old etcd it stays
// below each lost checkpoint of a member until that member has registered, and thereby detected the loss.
func (c *Client) pruneWriters(ctx context.Context, retainedCount int) error {
	oldestFirst := clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortAscend)
	result, err := c.commitVerified(ctx, readAccess,
		clientv3.OpGet(writerPrefix, clientv3.WithPrefix(), oldestFirst),
		clientv3.OpGet(memberPrefix, clientv3.WithPrefix(), oldestFirst, clientv3.WithLimit(1)))
	if err != nil {
		return fmt.Errorf("list writers: %w", err)
	}
	writers, members := result.responses[0].GetResponseRange().Kvs, result.responses[1].GetResponseRange().Kvs
	if len(writers) <= retainedCount || len(members) == 0 {
		return nil
	}
	horizon := min(writers[len(writers)-retainedCount].ModRevision, members[0].ModRevision)
	var deletions []clientv3.Op
	for _, writer := range writers {
		if key := string(writer.Key); writer.ModRevision < horizon {
			deletions = append(deletions, newConditionalWrite(key, writer.ModRevision, clientv3.OpDelete(key)))
		}
	}
	raiseHorizon := clientv3.OpTxn([]clientv3.Cmp{compareHorizonAbove(horizon - 1)}, nil, []clientv3.Op{clientv3.OpPut(horizonKey, encodeHorizon(horizon))})
	for batch := range slices.Chunk(deletions, maxBatchSize) {
		if _, err := c.commitVerified(ctx, writeAccess, append(batch, raiseHorizon)...); err != nil {
			return fmt.Errorf("delete writers below revision %d: %w", horizon, err)
		}
	}
	return nil
}

// encodeHorizon pads revision, because etcd compares values as strings.
func encodeHorizon(revision int64) string { return encodeValue(fmt.Sprintf("%020d", revision)) }

// compareHorizonAbove is false for an etcd without a horizon.
func compareHorizonAbove(revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(horizonKey), ">", encodeHorizon(revision))
}
