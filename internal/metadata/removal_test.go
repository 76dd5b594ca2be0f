package metadata_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

func TestRunningNodeWithoutALeaseIsNotRemoved(t *testing.T) {
	t.Parallel()
	h := newReplayHarness(t)
	_, endLease := h.startNode("a", metadata.Position{})
	endLease()
	var hasStopped atomic.Bool
	options := h.etcd.NewOptions(t, newMember("directory"))
	options.IsRunning = func(context.Context, cluster.Member) bool { return !hasStopped.Load() }
	directory, err := metadata.NewClient(options)
	requireSuccess(t, err)
	peertest.StartService(t, directory.Run)
	requireSuccess(t, directory.WaitForRegistration(t.Context()))

	if err := directory.RemoveMember(t.Context(), "a"); !errors.Is(err, metadata.ErrMemberLive) {
		t.Fatalf("RemoveMember() of a running node = %v, expected ErrMemberLive", err)
	}
	hasStopped.Store(true)
	requireSuccess(t, directory.RemoveMember(t.Context(), "a"))
}

func TestRunningServerThatARestoreAwaitsIsNotRemoved(t *testing.T) {
	t.Parallel()
	holder := cluster.Member{ID: "holder", Role: cluster.RoleServer, PeerAddress: "holder.example:7000"}
	for name, isInBackup := range map[string]bool{"the backup has its address": true, "a server has kept its address": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lost, restored := metadatatest.StartEtcd(t, 1), metadatatest.StartEmptyEtcd(t, 1)
			lost.StartClient(t, holder)
			retained, backup := lost.StartClient(t, newMember("a")).GetRetainedHistory(), metadata.Backup{Version: store.FormatVersion}
			var err error
			if isInBackup {
				retained = metadata.RetainedHistory{}
				backup, err = openMaintenance(t, lost).CreateBackup(t.Context(), time.Now())
				requireSuccess(t, err)
			}
			requireSuccess(t, openMaintenance(t, restored).RequestRestore(t.Context(), time.Now(), backup))
			reportServer(t, restored, "a", retained)
			var hasStopped atomic.Bool
			options := restored.NewOptions(t, cluster.Member{ID: "directory"})
			options.IsRunning = func(_ context.Context, member cluster.Member) bool {
				return member.ID == holder.ID && member.PeerAddress == holder.PeerAddress && !hasStopped.Load()
			}
			directory := startInFence(t, options)

			if err := directory.RemoveFormerServers(t.Context(), holder.ID); !errors.Is(err, metadata.ErrMemberLive) {
				t.Errorf("RemoveFormerServers() of a running server = %v, expected ErrMemberLive", err)
			}
			checkMissingServers(t, restored, holder.ID)
			hasStopped.Store(true)
			err = directory.RemoveFormerServers(t.Context(), holder.ID)
			requireSuccess(t, err)
			startAfterRestore(t, restored)
		})
	}
}

func TestRunningServerThatHasChangedItsAddressIsNotRemoved(t *testing.T) {
	t.Parallel()
	const currentAddress, formerAddress = "current.example:7000", "former.example:7000"
	for name, test := range map[string]struct{ backupAddress, retainedAddress string }{
		"the backup is older":   {formerAddress, currentAddress},
		"the data-dir is older": {currentAddress, formerAddress},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			holder, restored := cluster.NodeID("holder"), metadatatest.StartEmptyEtcd(t, 1)
			servers := []cluster.NodeID{"a", holder}
			backup := metadata.Backup{Version: store.FormatVersion, Servers: servers, ServerAddresses: map[cluster.NodeID]string{holder: test.backupAddress}}
			requireSuccess(t, openMaintenance(t, restored).RequestRestore(t.Context(), time.Now(), backup))
			reportServer(t, restored, "a", metadata.RetainedHistory{Servers: servers, ServerAddresses: map[cluster.NodeID]string{holder: test.retainedAddress}})
			options := restored.NewOptions(t, cluster.Member{ID: "directory"})
			options.IsRunning = func(_ context.Context, member cluster.Member) bool {
				return member.ID == holder && member.PeerAddress == currentAddress
			}
			directory := startInFence(t, options)

			if err := directory.RemoveFormerServers(t.Context(), holder); !errors.Is(err, metadata.ErrMemberLive) {
				t.Errorf("RemoveFormerServers() of a running server = %v, expected ErrMemberLive", err)
			}
		})
	}
}
