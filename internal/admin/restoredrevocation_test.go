package admin

import (
	"context"
	"errors"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
)

func TestRevocationIsUnconfirmedWhileARestoreAwaitsAPair(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEmptyEtcd(t, 1)
	maintenance, err := metadata.NewMaintenance(etcd.NewOptions(t, cluster.Member{}))
	if err != nil {
		t.Fatal(err)
	}
	defer maintenance.Close()
	backup := metadata.Backup{Version: metadata.FormatVersion, Servers: []cluster.NodeID{"owner", "backup"}}
	if _, err := maintenance.RestoreBackup(t.Context(), time.Now(), backup); err != nil {
		t.Fatal(err)
	}
	revoker := Revoker{Client: etcd.StartClient(t, cluster.Member{ID: "directory"})}
	rotateKey := func(ctx context.Context) error {
		_, err := revoker.RotateKey(ctx, "s")
		return err
	}
	checkCalls := func(expected error) {
		t.Helper()
		if err := rotateKey(t.Context()); err != nil {
			t.Errorf("first key = %v, expected nil", err)
		}
		for _, call := range []func(context.Context) error{rotateKey, func(ctx context.Context) error {
			return revoker.TakeDownStream(ctx, "s", ownership.BuildTakedownRecord)
		}} {
			ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
			if err := call(ctx); !errors.Is(err, expected) {
				t.Errorf("revocation = %v, expected %v", err, expected)
			}
			cancel()
		}
	}
	checkCalls(metadata.ErrServersAwaited)
	if _, err := revoker.ReleaseAwaitedServer(t.Context(), "backup"); err != nil {
		t.Fatal(err)
	}
	checkCalls(nil)
}
