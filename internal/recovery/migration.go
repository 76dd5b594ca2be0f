package recovery

import (
	"context"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
)

// fenceUnfinishedRestore fences an etcd on which a restore of 074a7c2 or 61c0118 still awaits servers. Those releases
// started the generation first and accepted the write-back later, so such an etcd may lack records and key changes. The
// awaited servers become former servers of the fence, and the operator repeats the restore. The result is etcd's generation.
func (m *machine) fenceUnfinishedRestore(ctx context.Context) (store.Generation, error) {
	stored, err := m.etcd.CommitUnverified(ctx, clientv3.OpGet(store.GenerationKey))
	if err != nil {
		return store.Generation{}, err
	}
	// An interrupted restore has left an invalid value, and no minimum number.
	current, _ := store.DecodeRead[store.Fence](stored.Responses[0])
	if current.MinNumber == 0 {
		return current.Generation, nil
	}
	var writes []clientv3.Op
	for _, name := range []string{"awaited", "awaited-address"} { // Their keys end with ID and with ID/ADDRESS.
		prefix := fmt.Sprintf("%s%s/%d/", store.KeyRoot, name, current.MinNumber)
		entries, _, err := m.etcd.ListPrefix(ctx, prefix)
		if err != nil || (name == "awaited" && len(entries) == 0) {
			return current.Generation, err
		}
		for _, entry := range entries {
			if id, address, _ := strings.Cut(string(entry.Key[len(prefix):]), "/"); id != string(UnknownServers) &&
				(address != "" || name == "awaited") {
				writes = append(writes, clientv3.OpPut(getFormerServerKey(cluster.NodeID(id), address), ""))
			}
		}
	}
	if err := m.etcd.CommitInGeneration(ctx, store.GetValue(stored.Responses[0]), writes); err != nil {
		return store.Generation{}, err
	}
	_, err = m.etcd.ReplaceGeneration(ctx, store.CompareSameGeneration(stored.Responses[0]),
		store.EncodeValue(newFence(current.MinNumber, "a restore of an earlier release was still awaiting servers")),
		append(buildFenceWrites(), clientv3.OpDelete(store.KeyRoot+"awaited", clientv3.WithPrefix()))...)
	if err != nil {
		return store.Generation{}, err
	}
	return m.fenceUnfinishedRestore(ctx) // Another fence may have preceded this one.
}
