package metadata

import (
	"context"
	"encoding/json"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/recovery"
)

// recoveryNode is the recovery.Node of a Client.
type recoveryNode struct{ *Client }

func (c *Client) buildRecoveryOptions() recovery.Options {
	return recovery.Options{Etcd: c.etcd, Node: recoveryNode{c}, Self: *c.self.Load(), Logger: c.logger}
}

func (c recoveryNode) ListKnownServers() (servers recovery.ServerAddresses, isComplete bool) {
	retained := c.GetRetainedHistory()
	servers = recovery.NewServerAddresses(retained.Servers, retained.ServerAddresses)
	for _, server := range c.GetRoster().ListMembers(cluster.RoleServer, cluster.AllRegions) {
		servers.AddServer(server.ID, server.PeerAddress)
	}
	return servers, len(retained.Servers) > 0
}

func (c recoveryNode) CountMembers() int { return c.members.countMembers() }

func (c recoveryNode) SampleRoster() { c.sampleRoster() }

func (c recoveryNode) RegisterAgain() { notify.SendSignal(c.selfChanged) }

func (c recoveryNode) CheckProcessStopped(ctx context.Context, id cluster.NodeID, addresses ...string) error {
	return c.checkProcessStopped(ctx, id, addresses...)
}

func (c recoveryNode) WriteKeysBack(ctx context.Context, open store.Fence) error {
	return c.republishKeys(ctx, open)
}

func (c recoveryNode) MergeContents(
	ctx context.Context, encodedBackup json.RawMessage, minNumber uint64, mergingValue string,
) ([]clientv3.Op, []string, error) {
	var backup Backup
	if err := json.Unmarshal(encodedBackup, &backup); err != nil {
		return nil, nil, fmt.Errorf("decode the stored backup: %w", err)
	}
	takedowns, ambiguousStreams, err := c.mergeKeysAndTakedowns(ctx, backup, mergingValue)
	if err != nil {
		return nil, nil, err
	}
	writes, err := c.buildRecordWrites(ctx, minNumber, backup, takedowns)
	if err != nil {
		return nil, nil, fmt.Errorf("read the stream records: %w", err)
	}
	return append(writes, buildEventDeletions()...), ambiguousStreams, nil
}
