package metadata

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/timing"
)

// RunKeyMigration gives each key and takedown that 074a7c2 has written an order of its own, and then returns. A
// restore could otherwise not tell it from its predecessor, and would revoke both. Each directory node runs it
// at its start, so the upgrade of the last one orders all keys.
func (c *Client) RunKeyMigration(ctx context.Context) error {
	for ok := true; ok; ok = timing.SleepFor(ctx, requestTimeout) {
		err := c.migrateKeys(ctx)
		if err == nil {
			break
		}
		c.logger.Debug("keys not migrated", "error", err)
	}
	return nil
}

func (c *Client) migrateKeys(ctx context.Context) error {
	if _, err := c.commitVerified(ctx, readAccess); err != nil {
		return err
	}
	// Each stream's last change, unless that has also written its order. orderPrefix must be the last.
	changeRevisions := make(map[string]int64)
	for _, prefix := range []string{digestPrefix, takedownPrefix, orderPrefix} {
		entries, _, err := c.listPrefix(ctx, prefix)
		if err != nil {
			return fmt.Errorf("list %s: %w", prefix, err)
		}
		for _, entry := range entries {
			if stream := strings.TrimPrefix(string(entry.Key), prefix); prefix != orderPrefix {
				changeRevisions[stream] = max(changeRevisions[stream], entry.ModRevision)
			} else if entry.ModRevision >= changeRevisions[stream] {
				delete(changeRevisions, stream)
			}
		}
	}
	var group errgroup.Group
	group.SetLimit(maxBatchSize)
	for stream := range changeRevisions {
		group.Go(func() error { return c.migrateKey(ctx, stream) })
	}
	return group.Wait()
}

// migrateKey raises the order by one. The current time would displace later keys that a stopped server retains.
func (c *Client) migrateKey(ctx context.Context, stream string) error {
	current, err := c.readBatched(ctx, digestPrefix+stream, orderPrefix+stream, takedownPrefix+stream)
	if err != nil {
		return err
	}
	key, err := decodeStreamKey(current[digestPrefix+stream], current[orderPrefix+stream])
	changeRevision := max(getModRevision(current[digestPrefix+stream]), getModRevision(current[takedownPrefix+stream]))
	if err != nil || changeRevision <= getModRevision(current[orderPrefix+stream]) {
		return err
	}
	// Servers can retain a predecessor only if that has had an order. The revocation replaces it.
	change := streamChange{conditions: current.compareUnchanged(), key: &StreamKey{Digest: key.Digest, Order: key.Order + 1}, revokesKey: key.Order != 0}
	revision, err := c.commitStreamWrite(ctx, streamWrite{stream, change})
	if err == nil && revision == 0 {
		return errors.New("the write has met a concurrent one")
	}
	return err
}
