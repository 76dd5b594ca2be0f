package e2e

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// At this capacity a body needs several egress grants, so the client's FIN arrives during a wait.
func TestWindowFetchCompletesAfterHalfClose(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 2, DirectoriesPerRegion: 1, ServerCapacityMbps: 20})
	broadcast := startBroadcast(t, c, "half-close", broadcastOptions{Interval: 2 * time.Second, BodyBytes: 1_500_000, BitrateBps: 6_000_000})
	saved := broadcast.waitForCount(t, 1)
	for _, node := range c.Nodes {
		if node.Role == cluster.RoleMetadata {
			continue
		}
		socket, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { socket.Close() })
		fmt.Fprintf(socket, "GET /v1/streams/%s/segments/%d HTTP/1.1\r\nHost: a\r\n\r\n", broadcast.Stream, saved.Number)
		if err := socket.(*net.TCPConn).CloseWrite(); err != nil {
			t.Fatal(err)
		}
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		if err != nil {
			t.Fatal(err)
		}
		if body, err := io.ReadAll(response.Body); sha256.Sum256(body) != saved.Digest {
			t.Errorf("fetch from %s = status %d with %d bytes and error %v, expected the acknowledged bytes", node.ID, response.StatusCode, len(body), err)
		}
	}
}
