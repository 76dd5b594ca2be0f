package metadata_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/peer/peertest"
)

const usedCeiling = 1000

// useNumbers reserves numbers of the stream "s" in a node that then stops, and returns that node's position.
func useNumbers(t *testing.T, etcd *metadatatest.Etcd) (position metadata.Position) {
	t.Run("the only holder", func(t *testing.T) {
		holder := etcd.StartClient(t, newMember("holder"))
		swapRecord(t, holder, metadata.StreamRecord{Stream: "s", FirstNumber: 1, Ceiling: usedCeiling})
		position = holder.GetPosition()
	})
	return position
}

// runUntilRestored runs client. The test must call waitForRestore, which asserts that a restore has ended the client.
func runUntilRestored(t *testing.T, client *metadata.Client) (waitForRestore func()) {
	result := make(chan error, 1)
	peertest.StartService(t, func(ctx context.Context) error { result <- client.Run(ctx); return nil })
	return func() {
		t.Helper()
		select {
		case err := <-result:
			if !errors.Is(err, metadata.ErrRestored) {
				t.Errorf("Run = %v, expected ErrRestored", err)
			}
		case <-time.After(time.Minute):
			t.Error("the node does not restart")
		}
	}
}

func newClient(t *testing.T, options metadata.Options) *metadata.Client {
	t.Helper()
	client, err := metadata.NewClient(options)
	requireSuccess(t, err)
	return client
}

// startWaitingClient returns a client without a position, once it waits for the initialization of etcd.
func startWaitingClient(t *testing.T, etcd *metadatatest.Etcd) *metadata.Client {
	t.Helper()
	client := newClient(t, etcd.NewOptions(t, newMember("empty")))
	peertest.StartService(t, client.Run)
	requireUninitialized(t, client)
	return client
}

func requireUninitialized(t *testing.T, client *metadata.Client) {
	t.Helper()
	uninitialized, joined := client.GetInitializationChannels()
	select {
	case <-uninitialized:
	case <-joined:
		t.Fatal("the node does not wait for an initialization")
	}
}

func TestEmptyNodesDoNotTrustAWipedEtcd(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	useNumbers(t, etcd)
	replaceVolume(t, etcd, t.TempDir())
	empty := newClient(t, etcd.NewOptions(t, newMember("empty")))
	waitForRestore := runUntilRestored(t, empty)
	requireUninitialized(t, empty)
	ctx, cancel := context.WithTimeout(t.Context(), 3*metadata.FencingDelay)
	defer cancel()
	if empty.WaitForRegistration(ctx) == nil {
		t.Fatal("the node has registered in an empty etcd")
	}
	_, err := openMaintenance(t, etcd).RestoreBackup(t.Context(), time.Now(), metadata.Backup{Version: metadata.FormatVersion})
	requireSuccess(t, err)
	waitForRestore()
	if record, err := etcd.StartClient(t, newMember("restarted")).GetStream(t.Context(), "s"); err != nil || record.Ceiling < usedCeiling {
		t.Errorf("record after the restore = %+v, %v; expected a ceiling of at least %d", record, err, usedCeiling)
	}
}

func TestEmptyNodesDoNotTrustARolledBackEtcd(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	image := copyVolume(t, etcd)
	useNumbers(t, etcd)
	replaceVolume(t, etcd, image)
	empty, err := metadata.NewClient(etcd.NewOptions(t, newMember("empty")))
	requireSuccess(t, err)
	peertest.StartService(t, empty.Run)

	knownissue.ExpectFailure(t, func(t testing.TB) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if empty.WaitForRegistration(ctx) != nil {
			return
		}
		if record, err := empty.GetStream(ctx, "s"); err == nil && record.Ceiling < usedCeiling {
			t.Errorf("the stream continues above number %d, expected a refusal or at least %d", record.Ceiling, usedCeiling)
		}
	})
}

func TestInitializationStartsWaitingNodesOnce(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEmptyEtcd(t, 1)
	client, maintenance := startWaitingClient(t, etcd), openMaintenance(t, etcd)
	requireSuccess(t, maintenance.InitializeCluster(t.Context(), 0))
	requireSuccess(t, client.WaitForRegistration(t.Context()))
	record, err := client.GetStream(t.Context(), "s")
	if err != nil || record.Ceiling != 0 {
		t.Fatalf("record of a new cluster = %+v, %v; expected the ceiling 0", record, err)
	}
	if err := maintenance.InitializeCluster(t.Context(), 0); !errors.Is(err, metadata.ErrAlreadyInitialized) || errors.Is(err, metadata.ErrHistoryLost) {
		t.Errorf("second initialization = %v, expected only ErrAlreadyInitialized", err)
	}
	swapRecord(t, client, record)
}

func TestInitializationIsRefusedIfANodeHasAHistory(t *testing.T) {
	for name, keepEvidence := range map[string]func(metadata.Position) metadata.Position{
		"position": func(position metadata.Position) metadata.Position { return position },
		"checkpoint of a segment": func(position metadata.Position) metadata.Position {
			return metadata.Position{Checkpoint: position.Checkpoint}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			etcd := metadatatest.StartEtcd(t, 1)
			options := etcd.NewOptions(t, newMember("holder"))
			options.Position = keepEvidence(useNumbers(t, etcd))
			replaceVolume(t, etcd, t.TempDir())
			empty := startWaitingClient(t, etcd)
			metadatatest.StartClient(t, options)
			if err := openMaintenance(t, etcd).InitializeCluster(t.Context(), 0); !errors.Is(err, metadata.ErrHistoryLost) {
				t.Errorf("initialization = %v, expected ErrHistoryLost", err)
			}
			waitForFence(t, empty)
		})
	}
}

func TestLateInitializationDoesNotStartAWipedEtcd(t *testing.T) {
	t.Parallel()
	h := newReplayHarness(t)
	replaceVolume(t, h.etcd, t.TempDir())
	h.repeats.Store(true)
	requireSuccess(t, h.maintenance.InitializeCluster(t.Context(), 0))
	h.checkReplay("the initialization")
	replaceVolume(t, h.etcd, t.TempDir())
	h.checkReplay("a loss")
}
