package metadata

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/recovery"
)

// RemoveMember deletes the registration of a node that has left the cluster permanently. In a fence that replaces the
// report of a server. It returns ErrMemberLive while the node holds its lease or answers. It obeys the api.Command of ctx.
func (c *Client) RemoveMember(ctx context.Context, id cluster.NodeID) error {
	if err := c.deleteRegistration(ctx, id); err != nil && !errors.Is(err, recovery.ErrNotFormerServer) {
		return fmt.Errorf("remove member %q: %w", id, err)
	}
	return nil
}

func (c *Client) deleteRegistration(ctx context.Context, id cluster.NodeID) error {
	memberKey := store.MemberPrefix + string(id)
	for {
		current, err := c.readRegistration(ctx, id)
		if err != nil {
			return err
		}
		if store.GetModRevision(current[memberKey]) == 0 { // The roster of a running node keeps the members that etcd has lost.
			return c.RemoveFormerServers(ctx, id)
		}
		if store.GetModRevision(current[store.LeasePrefix+string(id)]) != 0 {
			return ErrMemberLive
		}
		member, err := store.DecodeRead[cluster.Member](current[memberKey])
		if err != nil {
			return err
		}
		if err := api.GetCommand(ctx).CheckVersion(FormatMemberVersion(member)); err != nil {
			return err
		}
		if c.etcd.IsHistoryLost() && member.Role == cluster.RoleServer {
			return c.RemoveFormerServers(ctx, id)
		}
		if err := c.checkProcessStopped(ctx, id, member.PeerAddress); err != nil {
			return err
		}
		writes := []clientv3.Op{clientv3.OpDelete(memberKey), clientv3.OpPut(store.RemovalPrefix+string(id), "")}
		if member.Role == cluster.RoleServer {
			writes = append(writes, store.NewDiskLossWrite(id))
		}
		result, err := c.etcd.CommitMembership(ctx, store.WriteAccess, clientv3.OpTxn(current.CompareUnchanged(), writes, nil))
		if err != nil || result.Responses[0].GetResponseTxn().Succeeded {
			return err
		}
	}
}
