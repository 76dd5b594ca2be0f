package metadata_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestReadReportsAFullEtcd(t *testing.T) {
	t.Parallel()
	client := metadatatest.StartEtcd(t, 1).StartClient(t, newMember("a"))
	swapRecord(t, client, metadata.StreamRecord{Stream: "s"})
	if getRecord(t, client, "s").Store.IsReadOnly {
		t.Fatal("the record is read-only without an alarm")
	}
	requireSuccess(t, client.RaiseSpaceAlarm(t.Context()))
	testwait.WaitUntil(t, 10*time.Second, func() error {
		if !getRecord(t, client, "s").Store.IsReadOnly {
			return errors.New("the record is writable, expected it to be read-only")
		}
		return nil
	})
}

// fullKV refuses every transaction, also one without writes, as a full etcd 3.4 does.
type fullKV struct{ etcdserverpb.KVClient }

func (fullKV) Txn(context.Context, *etcdserverpb.TxnRequest, ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	return nil, rpctypes.ErrGRPCNoSpace
}

func TestBackupReadsAFullEtcd(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	rotateKey(t, etcd.StartClient(t, newMember("a")), "s")
	maintenance := openMaintenance(t, etcd)
	maintenance.WrapKV(func(client etcdserverpb.KVClient) etcdserverpb.KVClient { return fullKV{client} })
	if backup, err := maintenance.CreateBackup(t.Context(), time.Now()); err != nil || len(backup.KeyDigests) != 1 {
		t.Errorf("backup has %d keys (%v), expected 1", len(backup.KeyDigests), err)
	}
}
