package metadata

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/timing"
)

// privacyVersionKey is written with each registration that changes a node's private-streams. Its revision and
// that of revocationKey are the version of the access policy.
const privacyVersionKey = keyRoot + "privacy-version"

// ConfirmAccessPolicy returns nil once the KeyTable has every takedown, and GetRoster every private stream, that etcd
// had committed before the call. That takes one read if both are current.
func (c *Client) ConfirmAccessPolicy(ctx context.Context) error {
	result, err := c.commitVerified(ctx, readAccess, clientv3.OpGet(revocationKey, clientv3.WithKeysOnly()), clientv3.OpGet(privacyVersionKey))
	if err == nil && c.GetKeyTable().GetCursor() != c.keyFollower.buildCursor(getModRevision(result.responses[0])) {
		err = c.SyncKeyTable(ctx)
	}
	for err == nil && c.members.rosterRevision.Load() < getModRevision(result.responses[1]) {
		err = timing.WaitForChange(ctx, nil, progressRetryDelay)
	}
	if err != nil {
		return fmt.Errorf("etcd has not confirmed the access policy: %w", err)
	}
	return nil
}
