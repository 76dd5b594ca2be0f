package e2e

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// releasedClientCommit is the release whose Go client must work with the work tree's nodes.
const releasedClientCommit = "03ac1ae5"

// buildReleasedClient returns the path of testdata/releasedclient, built in the source of releasedClientCommit.
func buildReleasedClient(t *testing.T) string {
	t.Helper()
	if err := exec.Command("git", "cat-file", "-e", releasedClientCommit+"^{commit}").Run(); err != nil {
		t.Skipf("the checkout lacks commit %s: %v", releasedClientCommit, err)
	}
	source := t.TempDir()
	if err := os.CopyFS(filepath.Join(source, "releasedclient"), os.DirFS("testdata/releasedclient")); err != nil {
		t.Fatal(err)
	}
	archivePath, binaryPath := filepath.Join(source, "source.tar"), filepath.Join(source, "releasedclient.bin")
	for _, arguments := range [][]string{
		{"git", "-C", "../..", "archive", "--output=" + archivePath, releasedClientCommit, "go.mod", "go.sum", "client", "internal"},
		{"tar", "-xf", archivePath, "-C", source},
		{"go", "-C", source, "build", "-buildvcs=false", "-trimpath", "-o", binaryPath, "./releasedclient"},
	} {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%q: %v\n%s", arguments, err, output)
		}
	}
	return binaryPath
}

func TestReleasedClientSurvivesFaultsAndShortage(t *testing.T) {
	const stream, viewerCount = "released", 40
	binaryPath := buildReleasedClient(t)
	c := testcluster.Start(t, testcluster.Options{})
	broadcast, viewers := &testBroadcast{Stream: stream}, make([]*testViewer, viewerCount)
	for index := range viewers {
		viewers[index] = new(testViewer)
	}
	command := exec.Command(binaryPath, append([]string{stream, c.CreateKey(stream), strconv.Itoa(viewerCount)}, c.DirectoryURLs...)...)
	command.Stderr = t.Output()
	startClientProcess(t, command, func(output io.Reader) {
		var event struct {
			ViewerIndex int
			Delivery    client.Delivery
		}
		for decoder := json.NewDecoder(output); decoder.Decode(&event) == nil; {
			if event.ViewerIndex < 0 {
				broadcast.appendEvent(acknowledgement{Number: event.Delivery.Number, Digest: event.Delivery.Digest})
			} else {
				viewers[event.ViewerIndex].appendEvent(receivedDelivery{Delivery: event.Delivery})
			}
		}
	})
	waitForNewSegment(t, broadcast, viewers...)

	// For 8 s, all nodes run for about 1 ms in every 400 ms.
	signalNodes := func(signal syscall.Signal, duration time.Duration) {
		for _, id := range c.ListIDs(cluster.RoleServer, cluster.RoleDirectory) {
			c.SignalNode(id, signal)
		}
		time.Sleep(duration)
	}
	for range 20 {
		signalNodes(syscall.SIGSTOP, 400*time.Millisecond)
		signalNodes(syscall.SIGCONT, time.Millisecond)
	}
	interruptServers(t, c, broadcast, viewers...)
	for _, viewer := range viewers {
		viewer.checkDeliveries(t, broadcast)
	}
}
