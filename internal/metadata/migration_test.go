package metadata_test

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/recovery"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// storeKeyWithoutOrder writes the digest of key as 074a7c2 does.
func storeKeyWithoutOrder(t *testing.T, etcd *clientv3.Client, stream, key string) {
	t.Helper()
	_, err := etcd.Put(t.Context(), "/bitlark/keys/"+stream, fmt.Sprintf(`{"version":1,"value":%q}`, base64.StdEncoding.EncodeToString(computeDigest(key))))
	requireSuccess(t, err)
}

func TestCurrentKeyWithoutAnOrderOutranksTheBackupOfItsRelease(t *testing.T) {
	t.Parallel()
	k := &keyLoss{T: t, etcd: metadatatest.StartEtcd(t, 1), volume: t.TempDir()}
	k.options = k.etcd.NewOptions(t, newMember("a"))
	k.backup = metadata.Backup{Version: store.FormatVersion, KeyDigests: map[string][]byte{"s": computeDigest("revoked")}}
	storeKeyWithoutOrder(t, openMaintenance(t, k.etcd).GetEtcdClient(), "s", "current")
	k.startServer()
	requireSuccess(t, k.server.SyncKeyTable(t.Context()))
	for _, step := range []string{"stop", "loss", "start", "fence", "stop", "restore", "start"} {
		k.runStep(step)
	}
	for key, expected := range map[string]error{"current": nil, "revoked": metadata.ErrInvalidKey} {
		if actual := k.server.VerifyKey(t.Context(), "s", key); !errors.Is(actual, expected) {
			t.Errorf("key %q = %v, expected %v", key, actual, expected)
		}
	}
}

func computeDigest(key string) []byte {
	digest := sha256.Sum256([]byte(key))
	return digest[:]
}

func TestRestoreRevivesNeitherOfTwoKeysWithoutAnOrder(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// steps are those of keyLoss, and the keys "revoked" and "current" of 074a7c2.
		steps       []string
		isAmbiguous bool
	}{
		"the backup is newer":           {[]string{"revoked", "image", "current", "backup", "stop", "loss"}, true},
		"etcd is newer":                 {[]string{"revoked", "backup", "current", "stop"}, true},
		"both have the order of a key":  {[]string{"key", "revoked", "image", "current", "backup", "stop", "loss"}, true},
		"both have the same key":        {[]string{"current", "backup", "stop"}, false},
		"a running server uses the key": {[]string{"revoked", "backup", "image", "current", "upload", "loss", "fence", "stop"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			k := &keyLoss{T: t, etcd: metadatatest.StartEtcd(t, 1), volume: t.TempDir()}
			k.options = k.etcd.NewOptions(t, newMember("a"))
			k.startServer()
			for _, step := range test.steps {
				if step == "revoked" || step == "current" {
					storeKeyWithoutOrder(t, openMaintenance(t, k.etcd).GetEtcdClient(), "s", step)
					k.keys = append(k.keys, step)
				} else {
					k.runStep(step)
				}
			}
			if k.backup.KeyOrders["s"] == 1 { // Only a later release gives a key of 074a7c2 this order.
				k.backup.KeyOrders = nil
			}
			for range 2 { // An interrupted restore is repeated. One of an unfenced etcd waits for the lease of the stopped server.
				var result recovery.RestoreResult
				maintenance := openMaintenance(t, k.etcd)
				testwait.WaitUntil(t, time.Minute, func() (err error) {
					result, err = maintenance.RestoreBackup(t.Context(), time.Now(), k.backup)
					return err
				})
				if slices.Contains(result.AmbiguousStreams, "s") != test.isAmbiguous {
					t.Errorf("ambiguous streams = %q, expected the stream: %v", result.AmbiguousStreams, test.isAmbiguous)
				}
			}
			k.startServer()
			for key, isValid := range map[string]bool{"revoked": false, "current": !test.isAmbiguous} {
				if err := k.server.VerifyKey(t.Context(), "s", key); (err == nil) != isValid || (err != nil && !errors.Is(err, metadata.ErrInvalidKey)) {
					t.Errorf("key %q = %v, expected it to be valid: %v", key, err, isValid)
				}
			}
		})
	}
}
