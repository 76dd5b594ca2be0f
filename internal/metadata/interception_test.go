package metadata

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// WrapKV passes all reads and writes of c through the result of wrap. It must precede Run.
func (c *Client) WrapKV(wrap func(etcdserverpb.KVClient) etcdserverpb.KVClient) {
	for _, client := range c.etcd.ListClients() {
		client.KV = clientv3.NewKVFromKVClient(wrap(clientv3.RetryKVClient(client)), client)
	}
}

// WrapKV is Client.WrapKV.
func (m *Maintenance) WrapKV(wrap func(etcdserverpb.KVClient) etcdserverpb.KVClient) {
	m.client.WrapKV(wrap)
}

// GetEtcdClient returns the client of the first endpoint.
func (m *Maintenance) GetEtcdClient() *clientv3.Client { return m.client.etcd.ListClients()[0] }

// ClaimRelay makes this node the relay of its region in place of the one that was stored at failedRevision.
func (c *Client) ClaimRelay(ctx context.Context, failedRevision int64) {
	_, _, _ = c.electRelay(ctx, failedRevision) // A successful claim returns errNoRelay.
}
