package metadata_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/peer/peertest"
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
			retained, backup := lost.StartClient(t, newMember("a")).GetRetainedHistory(), metadata.Backup{Version: metadata.FormatVersion}
			var err error
			if isInBackup {
				retained = metadata.RetainedHistory{}
				backup, err = openMaintenance(t, lost).CreateBackup(t.Context(), time.Now())
				requireSuccess(t, err)
			}
			_, err = openMaintenance(t, restored).RestoreBackup(t.Context(), time.Now(), backup)
			requireSuccess(t, err)
			returnServer(t, restored, "a", retained)
			var hasStopped atomic.Bool
			options := restored.NewOptions(t, cluster.Member{ID: "directory"})
			options.IsRunning = func(_ context.Context, member cluster.Member) bool {
				return member.ID == holder.ID && member.PeerAddress == holder.PeerAddress && !hasStopped.Load()
			}
			directory := metadatatest.StartClient(t, options)

			if _, err := directory.RemoveAwaitedServer(t.Context(), holder.ID); !errors.Is(err, metadata.ErrMemberLive) {
				t.Errorf("RemoveAwaitedServer() of a running server = %v, expected ErrMemberLive", err)
			}
			checkProvisional(t, directory, "the removal of a running server", true)
			hasStopped.Store(true)
			_, err = directory.RemoveAwaitedServer(t.Context(), holder.ID)
			requireSuccess(t, err)
			checkProvisional(t, directory, "the removal of a stopped server", false)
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
			backup := metadata.Backup{Version: metadata.FormatVersion, Servers: servers, ServerAddresses: map[cluster.NodeID]string{holder: test.backupAddress}}
			_, err := openMaintenance(t, restored).RestoreBackup(t.Context(), time.Now(), backup)
			requireSuccess(t, err)
			returnServer(t, restored, "a", metadata.RetainedHistory{Servers: servers, ServerAddresses: map[cluster.NodeID]string{holder: test.retainedAddress}})
			options := restored.NewOptions(t, cluster.Member{ID: "directory"})
			options.IsRunning = func(_ context.Context, member cluster.Member) bool {
				return member.ID == holder && member.PeerAddress == currentAddress
			}
			directory := metadatatest.StartClient(t, options)

			if _, err := directory.RemoveAwaitedServer(t.Context(), holder); !errors.Is(err, metadata.ErrMemberLive) {
				t.Errorf("RemoveAwaitedServer() of a running server = %v, expected ErrMemberLive", err)
			}
			absent, err := directory.ListAbsentServers(t.Context())
			requireSuccess(t, err)
			if !slices.ContainsFunc(absent, func(member cluster.Member) bool { return member.ID == holder && member.PeerAddress == currentAddress }) {
				t.Errorf("ListAbsentServers() = %+v, expected %q at %q", absent, holder, currentAddress)
			}
		})
	}
}
