package metadata_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/recovery"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

const usedReservedLimit = 1000

// useNumbers reserves numbers of the stream "s" in a node that then stops, and returns that node's position.
func useNumbers(t *testing.T, etcd *metadatatest.Etcd) (position metadata.Position) {
	t.Run("the only holder", func(t *testing.T) {
		holder := etcd.StartClient(t, newMember("holder"))
		swapRecord(t, holder, metadata.StreamRecord{Stream: "s", FirstNumber: 1, ReservedLimit: usedReservedLimit})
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
			if !errors.Is(err, recovery.ErrRestored) {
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
	ctx, cancel := context.WithTimeout(t.Context(), 3*store.FencingDelay)
	defer cancel()
	if empty.WaitForRegistration(ctx) == nil {
		t.Fatal("the node has registered in an empty etcd")
	}
	_, err := openMaintenance(t, etcd).RestoreBackup(t.Context(), time.Now(), metadata.Backup{Version: store.FormatVersion})
	requireSuccess(t, err)
	waitForRestore()
	if record, err := etcd.StartClient(t, newMember("restarted")).GetStream(t.Context(), "s"); err != nil || record.ReservedLimit < usedReservedLimit {
		t.Errorf("record after the restore = %+v, %v; expected a reserved limit of at least %d", record, err, usedReservedLimit)
	}
}

func TestEmptyNodesDoNotTrustARolledBackEtcd(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	image := copyVolume(t, etcd)
	useNumbers(t, etcd)
	usedAt := time.Now()
	replaceVolume(t, etcd, image)
	if actual := getRecord(t, etcd.StartClient(t, newMember("empty")), "s").Store.ColdStartMinimum; actual < uint64(usedAt.UnixMicro()) {
		t.Errorf("ColdStartMinimum = %d, expected a time after the last use of a number at %v", actual, usedAt)
	}
}

func TestUnsealedSwapFromBeforeAColdStartIsAConflict(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	client := etcd.StartClient(t, newMember("a"))
	outdated := getRecord(t, client, "s")
	replaceVolume(t, etcd, etcd.Settings[0].DataDir)
	current, swapped, err := etcd.StartClient(t, newMember("b")).SwapStream(t.Context(), outdated, metadata.SwapOptions{IsUnsealed: true})
	if err != nil || swapped || outdated.Store.ColdStartMinimum != 0 {
		t.Fatalf("swap with ColdStartMinimum %d = %v, %v; expected 0 and a conflict", outdated.Store.ColdStartMinimum, swapped, err)
	}
	swapWithOptions(t, client, current, metadata.SwapOptions{IsUnsealed: true})
}

func TestOnlyAStartWithoutARunningQuorumRaisesTheColdStartMinimum(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 3)
	for _, settings := range etcd.Settings {
		testwait.WaitUntil(t, time.Minute, func() error {
			if content, err := os.ReadFile(filepath.Join(settings.DataDir, "etcd", "volume-state.json")); strings.Count(string(content), "https://") < 2 {
				return fmt.Errorf("the member has not stored its peers: %w", err)
			}
			return nil
		})
	}
	client := etcd.StartClient(t, newMember("a"))
	readFloor := func() (minNumber uint64) {
		testwait.WaitUntil(t, time.Minute, func() error {
			record, err := client.GetStream(t.Context(), "s")
			minNumber = record.Store.ColdStartMinimum
			return err
		})
		return minNumber
	}
	for index := range etcd.Members {
		etcd.StopMember[index]()
		readFloor() // The others have elected a leader.
		requireSuccess(t, etcd.StartMember(t, index))
		waitForServingMembers(t, etcd.Members...)
	}
	if actual := readFloor(); actual != 0 {
		t.Fatalf("ColdStartMinimum after a rolling restart = %d, expected 0", actual)
	}
	stopMembers(etcd)
	stoppedAt := time.Now()
	for index := range etcd.Members {
		requireSuccess(t, etcd.StartMember(t, index))
	}
	if actual := readFloor(); actual < uint64(stoppedAt.UnixMicro()) {
		t.Errorf("ColdStartMinimum after a cold start = %d, expected a time after %v", actual, stoppedAt)
	}
}

// The cold-start minimum protects only numbers. Records and keys are safe once one node with a later state runs.
func TestLateNodeFencesARolledBackEtcdThatEmptyNodesUse(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	image, options := copyVolume(t, etcd), etcd.NewOptions(t, newMember("holder"))
	options.Position = useNumbers(t, etcd)
	replaceVolume(t, etcd, image)
	emptyMember := newMember("empty")
	emptyMember.BootID += 100 // The boot ID identifies a writer.
	empty := etcd.StartClient(t, emptyMember)
	for empty.GetPosition().Revision <= options.Position.Revision {
		swapRecord(t, empty, getRecord(t, empty, "s"))
	}
	options.Self.BootID++
	waitForFence(t, metadatatest.StartClient(t, options), empty)
	if _, err := empty.GetStream(t.Context(), "s"); !errors.Is(err, metadata.ErrHistoryLost) {
		t.Errorf("GetStream = %v, expected ErrHistoryLost", err)
	}
}

func TestInitializationStartsWaitingNodesOnce(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEmptyEtcd(t, 1)
	client, maintenance := startWaitingClient(t, etcd), openMaintenance(t, etcd)
	requireSuccess(t, maintenance.InitializeCluster(t.Context(), 0))
	requireSuccess(t, client.WaitForRegistration(t.Context()))
	record, err := client.GetStream(t.Context(), "s")
	if err != nil || record.ReservedLimit != 0 {
		t.Fatalf("record of a new cluster = %+v, %v; expected the reserved limit 0", record, err)
	}
	if err := maintenance.InitializeCluster(t.Context(), 0); !errors.Is(err, recovery.ErrAlreadyInitialized) || errors.Is(err, metadata.ErrHistoryLost) {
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
