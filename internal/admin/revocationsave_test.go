package admin

import (
	"context"
	"net/http"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
)

type stalledRecipient struct{ fakeRecipient }

func (r *stalledRecipient) SaveRevocation(ctx context.Context, _ metadata.Revocation) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestSaveOfARevocationPassesAStalledServer(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	servers := cluster.RankMembers("show", []cluster.Member{{ID: "a", Role: cluster.RoleServer}, {ID: "b", Role: cluster.RoleServer}})
	etcd.StartClient(t, servers[0])
	client := etcd.StartClient(t, servers[1])
	stalled := new(stalledRecipient)
	revoker := Revoker{Client: client, Transport: partitionedLinks{handlers: map[string]http.Handler{
		string(servers[0].ID): NewRevocationHandler(http.NotFoundHandler(), servers[0], stalled, nil),
		string(servers[1].ID): NewRevocationHandler(http.NotFoundHandler(), servers[1], new(fakeRecipient), nil),
	}}}
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	if err := revoker.saveRevocation(ctx, metadata.Revocation{Stream: "show"}); err != nil || !stalled.isInformed.Load() {
		t.Errorf("saveRevocation = %v, and the stalled server is informed = %t; expected nil and true", err, stalled.isInformed.Load())
	}
	cancel()
}
