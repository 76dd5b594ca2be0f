package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

const arrivingFileBody = "the file that is arriving"

// beginFFmpegFile sends the headers of a stream's first file. The returned function sends its body, and reads no response.
func beginFFmpegFile(t *testing.T, c *testcluster.Cluster, nodeID, stream string) (finishFile func()) {
	key := c.CreateKey(stream)
	connection, err := net.Dial("tcp", c.GetFlag(nodeID, "listen"))
	if err != nil {
		t.Fatal(err)
	}
	fmt.Fprintf(connection, "PUT /ingest/%s/%s/1/index0.ts HTTP/1.1\r\nHost: node\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n",
		stream, key, len(arrivingFileBody))
	const expected = "HTTP/1.1 100 Continue\r\n\r\n"
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(connection, actual); string(actual) != expected {
		t.Fatalf("response = %q with error %v, expected %q", actual, err, expected)
	}
	return func() {
		defer connection.Close()
		if _, err := io.WriteString(connection, arrivingFileBody); err != nil {
			t.Errorf("send the body to %s: %v", nodeID, err)
		}
	}
}

func waitForArrivingFile(t *testing.T, baseURL, stream string) {
	testwait.WaitUntil(t, progressTimeout, func() error {
		status, body, err := requestStatus(t.Context(), http.MethodGet, baseURL+"/v1/streams/"+stream+"/segments", "", nil)
		if !strings.Contains(string(body), `"number"`) {
			return fmt.Errorf("listing of %s = %d %q with error %v, expected a segment", stream, status, body, err) //nolint:errorlint // err may be nil.
		}
		return nil
	})
}

func TestNodeSavesTheFileThatIsArrivingAtSIGTERM(t *testing.T) {
	t.Parallel()
	for _, id := range []string{"directory-0-0", "server-0-0"} {
		t.Run(id, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
			finishFile := beginFFmpegFile(t, c, id, "show")
			c.SignalNode(id, syscall.SIGTERM)
			testwait.WaitUntil(t, progressTimeout, func() error {
				if connection, err := net.Dial("tcp", c.GetFlag(id, "listen")); err == nil {
					connection.Close()
					return fmt.Errorf("%s accepts connections, expected a refusal", id)
				}
				return nil
			})
			finishFile()
			c.WaitForExit(id, progressTimeout)
			waitForArrivingFile(t, c.GetNode("server-0-1").URL, "show")
		})
	}
}

func TestNodesKeepTheirListenersAndFilesAcrossARestore(t *testing.T) {
	t.Parallel()
	c, backupPath := testcluster.Start(t, testcluster.Options{Regions: 1}), filepath.Join(t.TempDir(), "backup.json")
	finishers := make(map[string]func())
	for _, id := range []string{"directory-0-0", "server-0-0"} {
		finishers[id] = beginFFmpegFile(t, c, id, id)
	}
	c.RunCommand("etcd", "backup", backupPath)
	c.KillNode(etcdID)
	c.WipeDisk(etcdID)
	c.RestartNodes(etcdID)
	waitForHistoryLostGauge(t, c, 1)
	restore := c.NewCommand("etcd", "restore", backupPath)
	if err := restore.Start(); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(progressTimeout); len(finishers) > 0 && time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		for id, finishFile := range finishers {
			connection, err := net.Dial("tcp", c.GetFlag(id, "listen"))
			if err != nil {
				t.Fatalf("%s refuses a connection during the restore: %v", id, err)
			}
			if connection.Close(); strings.Count(c.ReadLog(id), "node started") > 1 {
				finishFile()
				delete(finishers, id)
			}
		}
	}
	if err := restore.Wait(); err != nil || len(finishers) > 0 {
		t.Fatalf("the restore has ended with error %v, and %d nodes have not started again", err, len(finishers))
	}
	waitForArrivingFile(t, c.DirectoryURLs[0], "directory-0-0")
	waitForArrivingFile(t, c.DirectoryURLs[0], "server-0-0")
}
