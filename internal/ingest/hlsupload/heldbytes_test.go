package hlsupload

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/transport/requestbody"
)

// fillHeldMemory holds bodies of other streams until about freeBytes remain.
func fillHeldMemory(server testServer, freeBytes int) {
	content := make([]byte, 1<<20)
	holdBody := func(index, byteCount int) *requestbody.Upload {
		upload := server.options.UploadBudget.BeginUpload(fmt.Sprint(index), "key")
		_, err := upload.ReadBody(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/", bytes.NewReader(content[:byteCount])), byteCount)
		if err != nil || !upload.HoldBody() {
			upload.Close()
			return nil
		}
		return upload
	}
	reserved := []*requestbody.Upload{holdBody(0, freeBytes/2), holdBody(0, freeBytes/2)}
	for index, byteCount := 1, len(content); byteCount > 0; index++ {
		if holdBody(index, byteCount) == nil {
			byteCount /= 2
		}
	}
	for _, upload := range reserved {
		upload.Close()
	}
}

func TestFileNamesCountAgainstTheWriteRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, startedAt := &fakeCluster{}, time.Now()
		server, writtenBytes := newTestServer(cluster), 0
		for runName := 1; runName <= 40; runName++ {
			for index := range maxInitSectionCount {
				revision := cluster.record.Revision
				path := fmt.Sprintf("/ingest/show/key/%d/%s%d.mp4", runName, strings.Repeat("%3C", 240), index)
				if server.sendRequest(http.MethodPut, path, strings.NewReader(formatBox("moov", "a"))); cluster.record.Revision > revision {
					writtenBytes += len(store.EncodeValue(cluster.record))
				}
			}
		}
		if limit := recordBurstBytes + int(time.Since(startedAt).Seconds()+1)*recordBytesPerSecond; writtenBytes > limit*11/10 || writtenBytes == 0 {
			t.Errorf("%d bytes are written, expected about %d", writtenBytes, limit)
		}
	})
}

// ffmpeg sends no Content-Length. Each file of 8.4 Mbit/s is just larger than a buffer that doubles.
func TestFilesOfAHighBitrateAreHeldForTheWholeHoldTime(t *testing.T) {
	const fileCount, outageDuration = 50, 100 * time.Second
	body := bytes.Repeat([]byte("a"), 2<<20+1)
	for name, test := range map[string]struct {
		isKeyVerified bool
		issuedKeys    []string
	}{"verified key": {true, nil}, "issued key": {false, []string{"key"}}} {
		synctest.Test(t, func(t *testing.T) {
			cluster, returnsAt := &fakeCluster{}, time.Now().Add(outageDuration)
			server := newTestServer(cluster)
			server.options.Metadata, server.options.MaxSegmentBytes = fencedCluster{cluster, returnsAt}, 16<<20
			if !test.isKeyVerified {
				cluster.etcdReturnsAt, server.options.Metadata = returnsAt, uncachedKeyCluster{cluster, test.issuedKeys}
			}
			var requests sync.WaitGroup
			for index := range fileCount {
				path := fmt.Sprintf("/ingest/show/key/1/index%d.ts", index)
				requests.Go(func() { server.sendRequest(http.MethodPut, path, io.MultiReader(bytes.NewReader(body))) })
				time.Sleep(2 * time.Second)
			}
			requests.Wait()
			if server.WaitForFiles(t.Context()); len(cluster.bodies) != fileCount {
				t.Errorf("%s: %d files are saved, expected %d", name, len(cluster.bodies), fileCount)
			}
		})
	}
}
