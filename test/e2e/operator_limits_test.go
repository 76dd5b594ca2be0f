package e2e

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestStalledUploadsAreBoundedAndBlockNoRetry(t *testing.T) {
	t.Parallel()
	const stalledCount, bufferedCount = 30, 4
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	for index, testCase := range []struct{ node, path string }{
		{"server-0-0", "/v1/streams/STREAM/broadcasts/b/segments/0"}, {"server-0-0", "/ingest/STREAM/KEY/1/index0.ts"},
		{"directory-0-0", "/v1/streams/STREAM/broadcasts/b/segments/0"}, {"directory-0-0", "/ingest/STREAM/KEY/1/index0.ts"},
	} {
		stream, baseURL := fmt.Sprint("stream-", index), c.GetNode(testCase.node).URL
		key := c.CreateKey(stream)
		path := strings.NewReplacer("STREAM", stream, "KEY", key).Replace(testCase.path)
		var refusedCount atomic.Int64
		for range stalledCount {
			connection, err := net.Dial("tcp", c.GetFlag(testCase.node, "listen"))
			if err != nil {
				t.Fatal(err)
			}
			defer connection.Close()
			fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\nstart", path, key, 16<<20)
			go func() {
				if response, err := http.ReadResponse(bufio.NewReader(connection), nil); err == nil && response.Header.Get("Retry-After") != "" {
					refusedCount.Add(1)
				}
			}()
		}
		testwait.WaitUntil(t, 20*time.Second, func() error { // Below the timeout of a body, which also answers 503.
			if actual := refusedCount.Load(); actual < stalledCount-2*bufferedCount { // A slow key check uses a second pool.
				return fmt.Errorf("%+v: %d of %d stalled uploads are refused", testCase, actual, stalledCount)
			}
			return nil
		})
		if status, body, err := requestStatus(t.Context(), http.MethodPut, baseURL+path, key, make([]byte, 1<<20)); status != http.StatusCreated {
			t.Errorf("%+v: retry = %d %s %v, expected 201", testCase, status, body, err)
		}
	}
}

func TestOneAddressCannotFillTheCluster(t *testing.T) {
	t.Parallel()
	const slotCount = 3 * 17 // 88% of 20 Mbit/s on each server.
	flags := []string{"--trusted-proxies=127.0.0.1"}
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3, ServerCapacityMbps: 20, ServerFlags: flags, DirectoryFlags: flags})
	startBroadcast(t, c, "chess", broadcastOptions{})
	admittedCount := 0
	for admittedCount < slotCount && joinThroughProxy(t, c.DirectoryURLs[0], "203.0.113.1").StatusCode == http.StatusOK {
		admittedCount++
	}
	if admittedCount < slotCount/3 || admittedCount > slotCount*2/3 {
		t.Errorf("one address has %d of %d slots, expected about half", admittedCount, slotCount)
	}
	for index := range slotCount / 4 {
		if actual := joinThroughProxy(t, c.GetNode(fmt.Sprint("server-0-", index%3)).URL, fmt.Sprint("198.51.100.", index)).StatusCode; actual != http.StatusOK {
			t.Fatalf("join %d from another address = %d, expected 200", index, actual)
		}
	}
}
