package e2e

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// startClientProcess runs command until the test ends, and passes its standard output to
// readOutput. The returned function waits for its exit.
func startClientProcess(t *testing.T, command *exec.Cmd, readOutput func(io.Reader)) (waitForExit func() error) {
	t.Helper()
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	var exits eventLog[error]
	go func() {
		readOutput(output)
		exits.appendEvent(command.Wait())
	}()
	waitForExit = func() error { return exits.waitForCount(t, 1) }
	t.Cleanup(func() {
		_ = command.Process.Kill() // It may have exited.
		_ = waitForExit()
	})
	return waitForExit
}

// waitForNewSegment waits until each viewer has a segment that is saved after the call.
func waitForNewSegment(t *testing.T, broadcast *testBroadcast, viewers ...*testViewer) {
	t.Helper()
	number := broadcast.waitForMore(t, 2).Number
	for _, viewer := range viewers {
		for viewer.waitForCount(t, 1).Number < number {
			viewer.waitForMore(t, 1)
		}
	}
}

// interruptServers pauses the first viewer's server, and then kills its next one.
func interruptServers(t *testing.T, c *testcluster.Cluster, broadcast *testBroadcast, viewers ...*testViewer) {
	t.Helper()
	waitForNewSegment(t, broadcast, viewers...)
	paused := viewers[0].waitForMore(t, 1).Server
	c.SignalNode(paused, syscall.SIGSTOP)
	waitForNewSegment(t, broadcast, viewers...)
	c.SignalNode(paused, syscall.SIGCONT)
	waitForNewSegment(t, broadcast, viewers...)
	c.KillNode(viewers[0].waitForMore(t, 1).Server)
	waitForNewSegment(t, broadcast, viewers...)
}

func TestExampleViewerSurvivesFaults(t *testing.T) {
	binaryPath := filepath.Join(t.TempDir(), "viewer")
	if output, err := exec.Command("go", "build", "-o", binaryPath, "../../examples/viewer").CombinedOutput(); err != nil {
		t.Fatalf("build examples/viewer: %v\n%s", err, output)
	}
	const bodyBytes = 2000
	c := testcluster.Start(t, testcluster.Options{})
	broadcast, viewer := startBroadcast(t, c, "example", broadcastOptions{BodyBytes: bodyBytes}), new(testViewer)
	command := exec.Command(binaryPath, append([]string{broadcast.Stream}, c.DirectoryURLs...)...)
	messages, err := command.StderrPipe()
	if err != nil {
		t.Fatal(err)
	}
	waitForExit := startClientProcess(t, command, func(bodies io.Reader) {
		for lines := bufio.NewScanner(messages); lines.Scan(); {
			delivery, body := client.Delivery{Stream: broadcast.Stream}, make([]byte, bodyBytes)
			_, _ = fmt.Sscanf(lines.Text(), "%s %s segment %d from %s gap %d-%d", // It stops at "gap none".
				new(string), new(string), &delivery.Number, &delivery.Server, &delivery.Gap.First, &delivery.Gap.Last)
			if delivery.Number == 0 {
				t.Log(lines.Text())
			} else if _, err := io.ReadFull(bodies, body); err == nil {
				delivery.Digest = sha256.Sum256(body)
				viewer.appendEvent(receivedDelivery{Delivery: delivery})
			}
		}
	})
	interruptServers(t, c, broadcast, viewer)
	broadcast.Stop()
	if err := broadcast.Publisher.Close(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := waitForExit(); err != nil {
		t.Errorf("exit at the end of the broadcast = %v, expected status 0", err)
	}
	viewer.checkDeliveries(t, broadcast)
}
