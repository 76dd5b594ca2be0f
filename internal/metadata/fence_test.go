package metadata_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// replaceVolume restarts the only member of etcd with dataDirectory, and returns its previous one.
func replaceVolume(t *testing.T, etcd *metadatatest.Etcd, dataDirectory string) (previous string) {
	t.Helper()
	etcd.StopMember[0]()
	previous, etcd.Settings[0].DataDir = etcd.Settings[0].DataDir, dataDirectory
	requireSuccess(t, etcd.StartMember(t, 0))
	return previous
}

// copyVolume restarts the only member of etcd, and returns a copy of its data directory.
func copyVolume(t *testing.T, etcd *metadatatest.Etcd) string {
	t.Helper()
	image := t.TempDir()
	etcd.StopMember[0]()
	requireSuccess(t, os.CopyFS(image, os.DirFS(etcd.Settings[0].DataDir)))
	requireSuccess(t, etcd.StartMember(t, 0))
	return image
}

func waitForFence(t *testing.T, clients ...*metadata.Client) {
	t.Helper()
	for _, client := range clients {
		testwait.WaitUntil(t, time.Minute, func() error {
			if client.GetFenceID() == "" {
				return errors.New("etcd is not fenced")
			}
			return nil
		})
	}
}

func TestCompactionOfAFencedEtcdKeepsWhatNodesKnow(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	client := etcd.StartClient(t, newMember("a"))
	streams := watchRecords(t, client)
	swapRecord(t, client, metadata.StreamRecord{Stream: "running"})
	checkObserved(t, client, streams, "running", true)
	replaceVolume(t, etcd, t.TempDir())
	waitForFence(t, client)
	republishStream := func(stream string) {
		requireSuccess(t, client.RepublishRecords(t.Context(), []metadata.StreamRecord{{Stream: stream, Epoch: 1}}))
		testwait.WaitUntil(t, time.Minute, func() error {
			if _, found := streams.records.Load(stream); !found {
				return errors.New("the watch lacks stream " + stream)
			}
			return nil
		})
	}
	republishStream("before")
	for range 2 { // The watch resumes at the first of these revisions.
		requireSuccess(t, client.PublishWindows(t.Context(), []string{"running"}, time.Hour))
	}
	requireSuccess(t, openMaintenance(t, etcd).ReclaimSpace(t.Context()))
	replaceVolume(t, etcd, etcd.Settings[0].DataDir)
	republishStream("after")
	if _, found := streams.records.Load("running"); !found {
		t.Error("the watch has replaced its streams with those of the fenced etcd")
	}
}

func TestRightVolumeIsNotFencedAfterAWrongOne(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	var bootID cluster.BootID
	newBootedClient := func(id cluster.NodeID, position metadata.Position) *metadata.Client {
		options := etcd.NewOptions(t, newMember(id))
		bootID++
		options.Self.BootID, options.Position = bootID, position
		return newClient(t, options)
	}
	runClient := func(id cluster.NodeID, position metadata.Position) (client *metadata.Client, waitForRestart func()) {
		client = newBootedClient(id, position)
		waitForRestart = runUntilRestored(t, client)
		requireSuccess(t, client.WaitForRegistration(t.Context()))
		return client, waitForRestart
	}
	var record metadata.StreamRecord
	var position metadata.Position
	wrongVolume := copyVolume(t, etcd)
	t.Run("before the reboot", func(t *testing.T) {
		client := etcd.StartClient(t, newMember("witness"))
		record, position = swapRecord(t, client, metadata.StreamRecord{Stream: "s"}), client.GetPosition()
	})
	rightVolume := replaceVolume(t, etcd, wrongVolume)
	early, waitForEarly := runClient("before-the-fence", metadata.Position{})
	formerHolder, waitForFormerHolder := runClient("witness", position)
	_, waitForLate := runClient("after-the-fence", metadata.Position{})
	waitForFence(t, formerHolder, early)
	replaceVolume(t, etcd, rightVolume)
	waitForFormerHolder()
	waitForEarly()
	waitForLate()
	for id, previous := range map[cluster.NodeID]*metadata.Client{"witness": formerHolder, "before-the-fence": early} {
		restarted := newBootedClient(id, previous.GetPosition())
		peertest.StartService(t, restarted.Run)
		requireSuccess(t, restarted.WaitForRegistration(t.Context()))
		record = swapRecord(t, restarted, record)
	}
}

func TestNodeWithoutADiskFencesEachLoss(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	client := etcd.StartClient(t, newMember("a"))
	images := []string{copyVolume(t, etcd), copyVolume(t, etcd)}
	swapRecord(t, client, metadata.StreamRecord{Stream: "s"})
	for _, image := range images {
		previousID := client.GetFenceID()
		replaceVolume(t, etcd, image)
		testwait.WaitUntil(t, time.Minute, func() error {
			if client.GetFenceID() == previousID {
				return errors.New("etcd has no new fence")
			}
			return nil
		})
	}
}

func TestBackupOfALostHistoryFails(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEmptyEtcd(t, 1)
	checkBackup := func(state string, expected error) {
		t.Helper()
		if _, err := openMaintenance(t, etcd).CreateBackup(t.Context(), time.Now()); !errors.Is(err, expected) {
			t.Errorf("backup of an etcd that is %s = %v, expected %v", state, err, expected)
		}
	}
	checkBackup("empty", metadata.ErrHistoryLost)
	requireSuccess(t, openMaintenance(t, etcd).InitializeCluster(t.Context(), 0))
	client := etcd.StartClient(t, newMember("a"))
	checkBackup("intact", nil)
	replaceVolume(t, etcd, t.TempDir())
	waitForFence(t, client)
	checkBackup("fenced", metadata.ErrHistoryLost)
}

func TestRestoreNeverDeletesTheRecordOfARunningStream(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	options := etcd.NewOptions(t, newMember("a"))
	options.Position.Generation.ID = "lost"
	t.Run("write-back", func(t *testing.T) {
		holder := metadatatest.StartClient(t, options)
		requireSuccess(t, holder.RepublishRecords(t.Context(), []metadata.StreamRecord{{Stream: "running", Epoch: 1, Live: true}}))
	})
	maintenance := openMaintenance(t, etcd)
	_, err := maintenance.RestoreBackup(t.Context(), time.Now(), metadata.Backup{Version: store.FormatVersion})
	requireSuccess(t, err)
	// etcd counts the versions of a key from its last deletion, which would have emptied the stream lists.
	response, err := maintenance.GetEtcdClient().Get(t.Context(), "/bitlark/streams/running")
	if err != nil || len(response.Kvs) != 1 || response.Kvs[0].Version != 2 {
		t.Errorf("record after the restore = %v, %v; expected the second version of the republished key", response, err)
	}
}
