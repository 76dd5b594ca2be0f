package hlsupload

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// countSavesAfterOutage sends the first file of streamCount streams, while etcd cannot verify their issued key.
func countSavesAfterOutage(t *testing.T, streamCount int) (savedCount int) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{etcdReturnsAt: time.Now().Add(unverifiedOutageDuration)}
		server := newTestServer(cluster)
		server.options.Metadata = uncachedKeyCluster{cluster, []string{"key"}}
		var requests sync.WaitGroup
		for index := range streamCount {
			requests.Go(func() {
				server.sendRequest(http.MethodPut, fmt.Sprintf("/ingest/show%d/key/1/index0.ts", index), strings.NewReader("a"))
			})
		}
		requests.Wait()
		server.WaitForFiles(t.Context())
		savedCount = len(cluster.bodies)
	})
	return savedCount
}

func TestFilesOfManyRunsOutlastAnOutage(t *testing.T) {
	if savedCount := countSavesAfterOutage(t, maxKeyWaiterCount); savedCount != maxKeyWaiterCount {
		t.Fatalf("%d files are saved, expected maxKeyWaiterCount = %d", savedCount, maxKeyWaiterCount)
	}
	const streamCount = maxKeyWaiterCount + 1
	savedCount := countSavesAfterOutage(t, streamCount)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if savedCount != streamCount {
			t.Errorf("%d files of one byte are saved, expected %d", savedCount, streamCount)
		}
	})
}
