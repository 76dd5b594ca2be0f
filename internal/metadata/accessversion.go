package metadata

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/timing"
)

// privacyVersionKey is written with each registration that changes a node's private-streams. Its revision and
// that of revocationKey are the version of the access policy.
const privacyVersionKey = store.KeyRoot + "privacy-version"

// ConfirmAccessPolicy returns nil once the KeyTable has every takedown, and GetRoster every private stream, that etcd
// had committed before the call. That takes one read if both are current. A fenced etcd confirms the policy
// only once every former server has reported to it.
func (c *Client) ConfirmAccessPolicy(ctx context.Context) error {
	if c.etcd.IsHistoryLost() {
		return c.confirmFencedPolicy(ctx)
	}
	result, err := c.etcd.CommitVerified(ctx, store.ReadAccess, clientv3.OpGet(revocationKey, clientv3.WithKeysOnly()),
		clientv3.OpGet(privacyVersionKey))
	if err == nil && c.GetKeyTable().GetCursor() != c.keyFollower.buildCursor(store.GetModRevision(result.Responses[0])) {
		err = c.SyncKeyTable(ctx)
	}
	for err == nil && c.members.rosterRevision.Load() < store.GetModRevision(result.Responses[1]) {
		err = timing.WaitForChange(ctx, nil, store.ProgressRetryDelay)
	}
	if err != nil {
		return fmt.Errorf("etcd has not confirmed the access policy: %w", err)
	}
	return nil
}

// confirmFencedPolicy reads the reported policy once, because a fence accepts no takedown. Later calls check that the fence lasts.
func (c *Client) confirmFencedPolicy(ctx context.Context) error {
	if err := c.CheckFormerServersReported(); err != nil {
		c.members.confirmedFenceID.Store(nil) // A server with further restrictions may have become known.
		return err
	}
	result, err := c.etcd.CommitUnverified(ctx, clientv3.OpGet(store.GenerationKey))
	if err != nil {
		return fmt.Errorf("read the fence: %w", err)
	}
	current, err := store.DecodeRead[store.Fence](result.Responses[0])
	if err != nil || current.Loss == "" || current.ID != c.etcd.GetFenceID() {
		return cmp.Or(err, store.ErrGenerationChanged)
	}
	if confirmed := c.members.confirmedFenceID.Load(); confirmed != nil && *confirmed == current.ID {
		return nil
	}
	if err := errors.Join(c.keyFollower.loadFencedTakedowns(ctx), c.checkRosterPrivacy(ctx)); err != nil {
		return fmt.Errorf("read the access policy from the fenced etcd: %w", err)
	}
	c.members.confirmedFenceID.Store(&current.ID)
	return nil
}

// checkRosterPrivacy compares the roster with each registration, because a loss of data makes revisions incomparable.
func (c *Client) checkRosterPrivacy(ctx context.Context) error {
	registered, _, err := store.ListValues[cluster.Member](ctx, c.etcd, store.MemberPrefix)
	for _, member := range registered {
		if known, _ := c.GetRoster().GetMember(member.ID); known.PrivacySummary != member.PrivacySummary {
			return fmt.Errorf("the private streams of node %q have not arrived", member.ID)
		}
	}
	return err
}
