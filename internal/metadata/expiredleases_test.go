package metadata_test

import (
	"errors"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
)

func TestSwapRequiresTheExpiryOfLeases(t *testing.T) {
	t.Parallel()
	running := newMember("running")
	client := metadatatest.StartEtcd(t, 1).StartClient(t, running)
	absent, predecessor := metadata.Holder{ID: "absent", BootID: 1}, metadata.Holder{ID: running.ID, BootID: running.BootID + 1}

	record := metadata.StreamRecord{Stream: "s"}
	options := metadata.SwapOptions{ExpiredHolders: []metadata.Holder{absent, {ID: running.ID, BootID: running.BootID}}}
	if _, swapped, err := client.SwapStream(t.Context(), record, options); swapped || !errors.Is(err, metadata.ErrMemberLive) {
		t.Fatalf("swap while a holder has its lease = %v, %v, expected ErrMemberLive", swapped, err)
	}
	options.ExpiredHolders = []metadata.Holder{absent, predecessor}
	swapWithOptions(t, client, record, options)
}

// An outdated roster lacks a server that has registered since.
func TestSwapRequiresTheRemovalOfHolders(t *testing.T) {
	t.Parallel()
	client := metadatatest.StartEtcd(t, 1).StartClient(t, newMember("registered"))
	record := metadata.StreamRecord{Stream: "s"}
	options := metadata.SwapOptions{RemovedHolders: []cluster.NodeID{"removed", "registered"}}
	if _, swapped, err := client.SwapStream(t.Context(), record, options); swapped || !errors.Is(err, metadata.ErrMemberLive) {
		t.Fatalf("swap while a holder is registered = %v, %v, expected ErrMemberLive", swapped, err)
	}
	options.RemovedHolders = options.RemovedHolders[:1]
	swapWithOptions(t, client, record, options)
}
