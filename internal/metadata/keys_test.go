package metadata_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

func rotateKey(t *testing.T, client *metadata.Client, stream string) string {
	t.Helper()
	key, err := client.RotateKey(t.Context(), stream)
	requireSuccess(t, err)
	return key
}

// keyLoss takes one stream through the changes of its key, a loss of etcd's data and a restore.
type keyLoss struct {
	*testing.T
	etcd    *metadatatest.Etcd
	options metadata.Options
	server  *metadata.Client
	stop    func()
	backup  metadata.Backup
	volume  string
	// keys are all keys so far. Only the last is valid, unless isTakenDown.
	keys        []string
	isTakenDown bool
}

func (k *keyLoss) startServer() {
	k.options.Self.BootID++
	server, err := metadata.NewClient(k.options)
	requireSuccess(k.T, err)
	server.RevokeLeaseOnExit()
	stop := peertest.StartService(k, server.Run)
	k.server, k.stop = server, func() {
		stop()
		k.options.Position, k.options.KeyTable = server.GetPosition(), server.GetKeyTable().BuildSnapshot()
		k.options.RetainedHistory.FirstKeys = server.GetRetainedHistory().FirstKeys
	}
	requireSuccess(k.T, server.WaitForRegistration(k.Context()))
}

func (k *keyLoss) runStep(step string) {
	var err error
	switch step {
	case "key":
		k.keys, k.isTakenDown = append(k.keys, rotateKey(k.T, k.server, "s")), false
	case "takedown":
		k.isTakenDown, err = true, k.server.TakeDownStream(k.Context(), "s", ownership.BuildTakedownRecord)
	case "upload":
		err = k.server.VerifyKey(k.Context(), "s", k.keys[len(k.keys)-1])
	case "backup":
		k.backup, err = openMaintenance(k.T, k.etcd).CreateBackup(k.Context(), time.Now())
	case "image":
		k.etcd.StopMember[0]()
		err = errors.Join(os.CopyFS(k.volume, os.DirFS(k.etcd.Settings[0].DataDir)), k.etcd.StartMember(k, 0))
	case "stop":
		k.stop()
	case "wipe-server":
		k.options.KeyTable, k.options.RetainedHistory = nil, metadata.RetainedHistory{}
	case "replace-server":
		k.stop()
		k.options.Position, k.options.KeyTable, k.options.RetainedHistory = metadata.Position{}, nil, metadata.RetainedHistory{}
		k.startServer()
		k.waitForRetention()
	case "restart-new-server":
		k.stop()
		k.options.KeyTable = nil
		k.startServer()
		k.waitForRetention()
	case "start":
		k.startServer()
	case "loss":
		replaceVolume(k.T, k.etcd, k.volume)
	case "fence":
		waitForFence(k.T, k.server)
		err = k.server.RepublishKeys(k.Context())
	case "restore":
		k.restoreBackup()
	}
	requireSuccess(k.T, err)
	if step == "takedown" || (step == "key" && len(k.keys) > 1) {
		k.waitForRetention()
	}
}

// restoreBackup starts the stopped server for its report. A further former server keeps the restore from finishing while it runs.
func (k *keyLoss) restoreBackup() {
	maintenance, backup := openMaintenance(k.T, k.etcd), k.backup
	backup.Servers = []cluster.NodeID{"further"}
	requireSuccess(k.T, maintenance.RequestRestore(k.Context(), time.Now(), backup))
	k.startServer()
	requireSuccess(k.T, k.server.ReportRecords(k.Context()))
	k.stop()
	_, err := maintenance.FinishRestore(k.Context())
	requireSuccess(k.T, err)
}

func (k *keyLoss) getStoredOrder() (order uint64) {
	response, err := openMaintenance(k.T, k.etcd).GetEtcdClient().Get(k.Context(), "/bitlark/key-order/s")
	requireSuccess(k.T, err)
	for _, entry := range response.Kvs {
		_, err := fmt.Sscanf(string(entry.Value), `{"version":1,"value":"%d"}`, &order)
		requireSuccess(k.T, err)
	}
	return order
}

// waitForRetention waits until the server's watch has seen the last replacement.
func (k *keyLoss) waitForRetention() {
	testwait.WaitUntil(k, time.Minute, func() error {
		if retained, stored := k.server.GetKeyTable().GetEntry("s").Key.Order, k.getStoredOrder(); retained < stored {
			return fmt.Errorf("the server retains order %d, expected %d", retained, stored)
		}
		return nil
	})
}

func TestNewestKeyOutlastsALoss(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string][]string{
		"only the backup has the key":            {"key", "image", "key", "backup", "stop", "wipe-server", "loss", "start", "stop", "restore", "start"},
		"only etcd has the key":                  {"key", "backup", "key", "stop", "wipe-server", "restore", "start"},
		"only a server has the key":              {"key", "backup", "key", "stop", "loss", "start", "fence", "stop", "wipe-server", "restore", "start"},
		"only an owner has the first key":        {"backup", "key", "upload", "loss", "fence", "stop", "wipe-server", "restore", "start"},
		"only an owner's disk has the first key": {"backup", "key", "upload", "stop", "loss", "restore", "start"},
		"a stored first key is replaced":         {"backup", "key", "upload", "stop", "start", "key", "stop", "loss", "restore", "start"},
		"a stored first key is taken down":       {"backup", "key", "upload", "stop", "start", "takedown", "stop", "loss", "restore", "start"},
		"only a server has the second takedown":  {"key", "takedown", "key", "backup", "takedown", "stop", "loss", "start", "fence", "stop", "wipe-server", "restore", "start"},
		"the backup's takedown precedes the key": {"key", "takedown", "backup", "key", "key", "stop", "loss", "start", "fence", "stop", "wipe-server", "restore", "start"},
		"only a later server has the key":        {"key", "backup", "key", "replace-server", "stop", "loss", "restore", "start"},
		"a server is replaced after a restore":   {"key", "backup", "key", "loss", "fence", "stop", "restore", "start", "replace-server", "stop", "loss", "restore", "start"},
		"a new server restarts before its copy":  {"key", "backup", "key", "restart-new-server", "stop", "loss", "restore", "start"},
		"the server starts after the restore":    {"key", "backup", "key", "stop", "loss", "restore", "start"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			k := &keyLoss{T: t, etcd: metadatatest.StartEtcd(t, 1), volume: t.TempDir()}
			k.options = k.etcd.NewOptions(t, newMember("a"))
			k.startServer()
			for _, step := range steps {
				k.runStep(step)
			}
			testwait.WaitUntil(t, 30*time.Second, func() error {
				for index, key := range k.keys {
					expected := metadata.ErrInvalidKey
					if index == len(k.keys)-1 && !k.isTakenDown {
						expected = nil
					}
					if actual := k.server.VerifyKey(t.Context(), "s", key); !errors.Is(actual, expected) {
						return fmt.Errorf("key %d of %d = %s, expected %s", index+1, len(k.keys), fmt.Sprint(actual), fmt.Sprint(expected))
					}
				}
				return nil
			})
		})
	}
}

func TestNewOwnerAndNewKeyNeedNoFurtherRead(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	directory, server := etcd.StartClient(t, newMember("a")), etcd.StartClient(t, newMember("b"))
	keys := map[string]string{"taken-over": rotateKey(t, directory, "taken-over"), "replaced": rotateKey(t, directory, "replaced")}
	record := swapRecord(t, server, metadata.StreamRecord{Stream: "taken-over"})
	keys["replaced"] = rotateKey(t, directory, "replaced")
	testwait.WaitUntil(t, time.Minute, func() error {
		if !server.IsKeyCurrent("replaced", keys["replaced"], 0) {
			return errors.New("the revocation has not brought the new key")
		}
		return nil
	})
	etcd.StopMember[0]()
	for stream, key := range keys {
		if err := server.VerifyKey(t.Context(), stream, key); err != nil || !server.IsKeyCurrent(stream, key, record.Revision) {
			t.Errorf("key of stream %s with etcd stopped = %v, expected it to be current", stream, err)
		}
	}
	if server.IsKeyCurrent("taken-over", keys["taken-over"], record.Revision+1000) {
		t.Error("a key that was read before a record is current for it")
	}
}

func TestWrongKeysDoNotDisplaceOtherStreams(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	directory, server := etcd.StartClient(t, newMember("a")), etcd.StartClient(t, newMember("b"))
	keys := make([]string, 16)
	for index := range keys {
		keys[index] = rotateKey(t, directory, fmt.Sprint("stream-", index))
	}
	var flood sync.WaitGroup
	defer flood.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var wrongCount atomic.Int64
	for range 512 { // Twice the reads of one interval.
		flood.Go(func() {
			for ctx.Err() == nil {
				_ = server.VerifyKey(ctx, fmt.Sprint("unknown-", wrongCount.Add(1)), "wrong")
			}
		})
	}
	testwait.WaitUntil(t, time.Minute, func() error {
		if wrongCount.Load() < 2000 {
			return errors.New("the flood has not reached the limit")
		}
		return nil
	})
	var checks sync.WaitGroup
	for index, key := range keys {
		checks.Go(func() {
			if err := server.VerifyKey(t.Context(), fmt.Sprint("stream-", index), key); err != nil {
				t.Errorf("valid key during a flood of wrong ones = %v, expected nil", err)
			}
		})
	}
	checks.Wait()
}

func TestKnownRevokedKeyIsRefusedWithoutEtcd(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	client := etcd.StartClient(t, newMember("a"))
	revoked := rotateKey(t, client, "s")
	rotateKey(t, client, "s")
	etcd.StopMember[0]()
	if err := client.VerifyKey(t.Context(), "s", revoked); !errors.Is(err, metadata.ErrInvalidKey) {
		t.Errorf("revoked key with etcd stopped = %v, expected ErrInvalidKey", err)
	}
}
