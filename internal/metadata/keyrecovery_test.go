package metadata_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/peer/peertest"
	"bitlark.example/bitlark/internal/timing"
)

// revocationDelayingKV makes each revocation slower than all other writes of a write-back together.
type revocationDelayingKV struct{ etcdserverpb.KVClient }

func (k revocationDelayingKV) Txn(ctx context.Context, request *etcdserverpb.TxnRequest, options ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	if strings.Contains(request.String(), "/bitlark/revocation") {
		timing.SleepFor(ctx, 300*time.Millisecond)
	}
	return k.KVClient.Txn(ctx, request, options...)
}

func TestServerIsAwaitedUntilEtcdHasItsRevocations(t *testing.T) {
	t.Parallel()
	const streamCount = 3000
	etcd := metadatatest.StartEmptyEtcd(t, 1)
	maintenance, options := openMaintenance(t, etcd), etcd.NewOptions(t, newMember("a"))
	backup := metadata.Backup{Version: metadata.FormatVersion, Servers: []cluster.NodeID{"a"}, KeyDigests: make(map[string][]byte)}
	options.RetainedKeys = make(map[string]metadata.StreamKey)
	for index := range streamCount {
		stream := fmt.Sprint("stream-", index)
		backup.KeyDigests[stream], options.RetainedKeys[stream] = make([]byte, sha256.Size), metadata.StreamKey{Order: 100}
	}
	_, err := maintenance.RestoreBackup(t.Context(), time.Now(), backup)
	requireSuccess(t, err)
	client := newClient(t, options)
	client.WrapKV(func(next etcdserverpb.KVClient) etcdserverpb.KVClient { return revocationDelayingKV{next} })
	peertest.StartService(t, client.Run)
	requireSuccess(t, client.WaitForRegistration(t.Context()))
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second) // One transaction at a time would take 50 s.
	defer cancel()
	requireSuccess(t, client.FinishWriteBack(ctx))
	stored, err := maintenance.CreateBackup(t.Context(), time.Now())
	requireSuccess(t, err)
	if len(stored.KeyDigests) > 0 {
		t.Errorf("etcd has %d of %d revoked keys after FinishWriteBack, expected none", len(stored.KeyDigests), streamCount)
	}
}

func TestRetainedTakedownRevokesOnlyAnEarlierKey(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		keyOrder, takedownOrder, backupTakedownEpoch uint64
		expected                                     error
	}{
		"the key is earlier":                    {keyOrder: 100, takedownOrder: 200, expected: metadata.ErrInvalidKey},
		"the key is later":                      {keyOrder: 300, takedownOrder: 200},
		"both are of 074a7c2":                   {expected: metadata.ErrInvalidKey},
		"the key of 074a7c2 is migrated":        {keyOrder: 1, expected: metadata.ErrInvalidKey},
		"the key is from after the upgrade":     {keyOrder: 300},
		"the backup has an earlier takedown":    {backupTakedownEpoch: 3, expected: metadata.ErrInvalidKey},
		"the backup has the takedown and a key": {backupTakedownEpoch: 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			etcd, digest := metadatatest.StartEmptyEtcd(t, 1), sha256.Sum256([]byte("key"))
			_, err := openMaintenance(t, etcd).RestoreBackup(t.Context(), time.Now(), metadata.Backup{
				Version: metadata.FormatVersion, KeyDigests: map[string][]byte{"s": digest[:]}, KeyOrders: map[string]uint64{"s": test.keyOrder},
				Takedowns: map[string]metadata.Takedown{"s": {Epoch: test.backupTakedownEpoch}},
			})
			requireSuccess(t, err)
			options := etcd.NewOptions(t, newMember("a"))
			options.RetainedTakedowns = map[string]metadata.Takedown{"s": {Epoch: 5, KeyOrder: test.takedownOrder}}
			client := newClient(t, options)
			peertest.StartService(t, client.Run)
			requireSuccess(t, client.WaitForRegistration(t.Context()))
			requireSuccess(t, client.FinishWriteBack(t.Context()))
			if actual := client.VerifyKey(t.Context(), "s", "key"); !errors.Is(actual, test.expected) {
				t.Errorf("VerifyKey = %v, expected %v", actual, test.expected)
			}
		})
	}
}
