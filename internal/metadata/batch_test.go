package metadata_test

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
)

func TestLargeRecordsDoNotFailTheirBatch(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	client := etcd.StartClient(t, newMember("a"))
	records := make([]metadata.StreamRecord, 32)
	var swaps sync.WaitGroup
	for index := range records {
		records[index] = metadata.StreamRecord{Stream: fmt.Sprint("s", index), EndedBroadcasts: slices.Repeat([]uint64{math.MaxUint64}, 5000)} // 105 kB.
		swaps.Go(func() {
			if _, isSwapped, err := client.SwapStream(t.Context(), records[index], metadata.SwapOptions{}); !isSwapped {
				t.Errorf("swap %d failed: %v", index, err)
			}
		})
	}
	swaps.Wait()
	replaceVolume(t, etcd, t.TempDir())
	waitForFence(t, client)
	for index := range records {
		records[index].Epoch = 1
	}
	requireSuccess(t, client.RepublishRecords(t.Context(), records))
}
