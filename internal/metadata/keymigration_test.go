package metadata_test

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/peer/peertest"
	"bitlark.example/bitlark/internal/testwait"
)

// storeKeyWithoutOrder writes the digest of key as 074a7c2 does.
func storeKeyWithoutOrder(t *testing.T, etcd *clientv3.Client, stream, key string) {
	t.Helper()
	digest := sha256.Sum256([]byte(key))
	_, err := etcd.Put(t.Context(), "/bitlark/keys/"+stream, fmt.Sprintf(`{"version":1,"value":%q}`, base64.StdEncoding.EncodeToString(digest[:])))
	requireSuccess(t, err)
}

// runKeyMigration returns once the order of stream is above previousOrder.
func runKeyMigration(t *testing.T, client *metadata.Client, stream string, previousOrder uint64) {
	t.Helper()
	defer peertest.StartService(t, client.RunKeyMigration)()
	testwait.WaitUntil(t, time.Minute, func() error {
		if current, err := client.ReadRevocation(t.Context(), stream); err != nil || current.Key.Order <= previousOrder {
			return errors.Join(err, errors.New("the key has no order of its own"))
		}
		return nil
	})
}

func TestKeyOfAnEarlierReleaseOutranksItsPredecessor(t *testing.T) {
	t.Parallel()
	k := &keyLoss{T: t, etcd: metadatatest.StartEtcd(t, 1), volume: t.TempDir()}
	k.options = k.etcd.NewOptions(t, newMember("a"))
	for _, step := range []string{"start", "key", "key", "stop"} {
		k.runStep(step)
	}
	stale := k.options.RetainedKeys
	storeKeyWithoutOrder(t, openMaintenance(t, k.etcd).GetEtcdClient(), "s", "current")
	k.runStep("start")
	runKeyMigration(t, k.server, "s", stale["s"].Order)
	k.runStep("backup")
	k.runStep("stop")
	k.options.RetainedKeys = stale // Those of a server that has missed the change.
	for _, step := range []string{"loss", "start", "fence", "stop", "restore", "start"} {
		k.runStep(step)
	}
	for key, expected := range map[string]error{"current": nil, k.keys[1]: metadata.ErrInvalidKey} {
		if actual := k.server.VerifyKey(t.Context(), "s", key); !errors.Is(actual, expected) {
			t.Errorf("key %q = %v, expected %v", key, actual, expected)
		}
	}
}
