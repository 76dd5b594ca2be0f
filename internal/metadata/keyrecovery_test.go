package metadata_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/knownissue"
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
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if len(stored.KeyDigests) > 0 {
			t.Errorf("etcd has %d of %d revoked keys after FinishWriteBack, expected none", len(stored.KeyDigests), streamCount)
		}
	})
}
