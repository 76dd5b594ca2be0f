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
	for name, secondHandler := range map[string]http.Handler{
		"current release": NewRevocationHandler(http.NotFoundHandler(), servers[1], new(fakeRecipient), nil),
		"074a7c2":         http.NotFoundHandler(),
	} {
		stalled := new(stalledRecipient)
		revoker := Revoker{Client: client, Transport: partitionedLinks{handlers: map[string]http.Handler{
			string(servers[0].ID): NewRevocationHandler(http.NotFoundHandler(), servers[0], stalled, nil),
			string(servers[1].ID): secondHandler,
		}}}
		ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
		if err := revoker.saveRevocation(ctx, metadata.Revocation{Stream: "show"}); err != nil || !stalled.isInformed.Load() {
			t.Errorf("%s: saveRevocation = %v, and the stalled server is informed = %t; expected nil and true", name, err, stalled.isInformed.Load())
		}
		cancel()
	}
}
