package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

var ingestFullLength = flag.Bool("ingest-full-length", false, "run the ingest fault tests for minutes, with a full window")

func selectIngestDuration(short, full time.Duration) time.Duration {
	if *ingestFullLength {
		return full
	}
	return short
}

// checkIngestNumbers checks that numbers rise, and returns the longest wait for an acknowledgement.
func checkIngestNumbers(t *testing.T, broadcast *testBroadcast, mayJump bool) (longestWait time.Duration) {
	t.Helper()
	var previous uint64
	for _, saved := range broadcast.listEvents() {
		if saved.Number <= previous || (saved.Number != previous+1 && !mayJump) {
			t.Errorf("acknowledgement of number %d follows number %d", saved.Number, previous)
		}
		previous, longestWait = saved.Number, max(longestWait, saved.AcknowledgedAt.Sub(saved.StartedAt))
	}
	return longestWait
}

func waitForIngestRepair(t *testing.T, c *testcluster.Cluster, stream, lostID string) {
	t.Helper()
	startedAt := time.Now()
	testwait.WaitUntil(t, time.Minute, func() error {
		status := c.GetStream(stream)
		for _, id := range []string{status.Owner, status.Backup} {
			if id == lostID {
				return fmt.Errorf("%s is still a holder", id)
			}
			node := c.GetNode(id)
			heldCount := readNodeMetric(t, node, "bitlark_ingest_owned_streams") + readNodeMetric(t, node, "bitlark_ingest_backed_up_streams")
			if missingCount := readNodeMetric(t, node, "bitlark_ingest_unrepaired_segments"); heldCount == 0 || missingCount > 0 {
				return fmt.Errorf("%s holds %v streams and lacks %v segments", id, heldCount, missingCount)
			}
		}
		return nil
	})
	t.Logf("two copies again after %v", time.Since(startedAt))
}

func TestPausedOwnerCannotGiveANumberTwoContents(t *testing.T) {
	const stream, pause = "chess", 10 * time.Second
	c := testcluster.Start(t, testcluster.Options{})
	key := c.CreateKey(stream)
	var saved eventLog[acknowledgement]
	uploadSegment := func(node devcluster.Node, broadcastID string, index int, body string) int {
		url := fmt.Sprintf("%s/v1/streams/%s/broadcasts/%s/segments/%d", node.URL, stream, broadcastID, index)
		status, responseBody, err := requestStatus(t.Context(), http.MethodPut, url, key, []byte(body))
		var result api.UploadResult
		if err == nil && status < 300 && json.Unmarshal(responseBody, &result) == nil {
			saved.appendEvent(acknowledgement{Number: result.Number, Digest: sha256.Sum256([]byte(body)), AcknowledgedAt: time.Now()})
		}
		return status
	}
	uploadUntilSaved := func(node devcluster.Node, broadcastID string, index int, body string) {
		testwait.WaitUntil(t, progressTimeout, func() error {
			if status := uploadSegment(node, broadcastID, index, body); status != http.StatusCreated && status != http.StatusOK {
				return fmt.Errorf("upload %d of %q = %d, expected 201 or 200", index, broadcastID, status)
			}
			return nil
		})
	}
	owner, otherServer := c.ListNodes(cluster.RoleServer, "region-0")[0], c.ListNodes(cluster.RoleServer, "region-0")[1]
	uploadUntilSaved(owner, "first", 0, "before the pause")

	c.SignalNode(owner.ID, syscall.SIGSTOP)
	resume := time.After(pause)
	var queued sync.WaitGroup
	for _, index := range []int{1, 2, 7} { // These wait in the socket buffers of the paused owner.
		queued.Go(func() {
			if status := uploadSegment(owner, "first", index, "queued at the paused owner"); status != http.StatusConflict {
				t.Errorf("queued upload %d = %d, expected 409", index, status)
			}
		})
	}
	uploadUntilSaved(otherServer, "first", 1, "same broadcast, other bytes")
	uploadUntilSaved(otherServer, "second", 0, "new broadcast")
	<-resume
	c.SignalNode(owner.ID, syscall.SIGCONT)
	queued.Wait()
	uploadUntilSaved(owner, "second", 1, "after the pause")

	for index, acknowledged := range saved.listEvents() {
		if acknowledged.Number != uint64(index+1) {
			t.Errorf("acknowledgement %d has number %d, expected %d", index, acknowledged.Number, index+1)
		}
	}
	for _, node := range c.ListNodes(cluster.RoleServer, cluster.AllRegions) {
		checkWindow(t, node.URL, stream, saved.listEvents())
	}
	if status := c.GetStream(stream); status.Owner == owner.ID {
		t.Errorf("stream = %+v, expected the resumed server not to own it", status)
	}
}

func TestWindowSurvivesTheLossOfBothDisksInTurn(t *testing.T) {
	for name, isEnded := range map[string]bool{"live": false, "ended": true} {
		t.Run(name, func(t *testing.T) {
			if *ingestFullLength {
				t.Parallel()
			}
			c := testcluster.Start(t, testcluster.Options{})
			broadcast := startBroadcast(t, c, "chess", broadcastOptions{Interval: 200 * time.Millisecond})
			time.Sleep(selectIngestDuration(3*time.Second, 2*time.Minute)) // Fills the window.
			holders := c.GetStream("chess")
			last := broadcast.waitForMore(t, 1)
			if isEnded {
				broadcast.Stop()
				if err := broadcast.Publisher.Close(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
			for _, id := range []string{holders.Owner, holders.Backup} {
				nextLoss := time.After(selectIngestDuration(0, time.Minute))
				c.KillNode(id)
				c.WipeDisk(id)
				checkWindow(t, c.DirectoryURLs[0], "chess", broadcast.listEvents())
				waitForIngestRepair(t, c, "chess", id)
				<-nextLoss
			}
			c.RestartNodes(holders.Owner, holders.Backup)
			for isDone := false; !isDone; time.Sleep(time.Second) {
				isDone = time.Since(last.AcknowledgedAt) > selectIngestDuration(0, segment.WindowDuration)
				checkWindow(t, c.GetNode(holders.Owner).URL, "chess", broadcast.listEvents())
			}
			t.Logf("longest wait for an acknowledgement: %v", checkIngestNumbers(t, broadcast, false))
		})
	}
}

func TestBroadcastAndViewerOutliveTheMetadataStore(t *testing.T) {
	if *ingestFullLength {
		t.Parallel()
	}
	c := testcluster.Start(t, testcluster.Options{})
	// The ceiling must also last for short segments.
	broadcast := startBroadcast(t, c, "chess", broadcastOptions{Interval: 100 * time.Millisecond})
	viewer := startViewer(t, c.DirectoryURLs, "chess", "region-1")
	viewer.waitForMore(t, 1)
	before := c.GetStream("chess")

	var stoppedIDs []string
	for _, node := range c.ListNodes(cluster.RoleMetadata, cluster.AllRegions) {
		c.KillNode(node.ID)
		stoppedIDs = append(stoppedIDs, node.ID)
	}
	time.Sleep(selectIngestDuration(15*time.Second, 5*time.Minute+10*time.Second)) // Longer than a lease.
	broadcast.waitForMore(t, 1)
	for _, node := range c.ListNodes(cluster.RoleServer, cluster.AllRegions) {
		checkWindow(t, node.URL, "chess", broadcast.listEvents())
	}
	c.RestartNodes(stoppedIDs...)
	viewer.waitForMore(t, 30)

	checkViewersContinue(t, broadcast, viewer)
	t.Logf("longest wait for an acknowledgement: %v", checkIngestNumbers(t, broadcast, false))
	if after := c.GetStream("chess"); after.Epoch != before.Epoch {
		t.Errorf("stream = %+v after the outage, expected epoch %d", after, before.Epoch)
	}
}

func TestClusterRestartReusesNoNumber(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	broadcast := startBroadcast(t, c, "chess", broadcastOptions{Interval: 200 * time.Millisecond})
	broadcastID := broadcast.Publisher.GetBroadcastID()
	for _, isOwnerWiped := range []bool{false, true} {
		broadcast.waitForMore(t, 10)
		ownerID := c.GetStream("chess").Owner
		var ids []string
		for _, node := range c.Nodes { // All nodes stop before any can take over.
			c.SignalNode(node.ID, syscall.SIGSTOP)
			ids = append(ids, node.ID)
		}
		for _, id := range ids {
			c.KillNode(id)
		}
		if isOwnerWiped {
			c.WipeDisk(ownerID)
		}
		c.RestartNodes(ids...)
		checkWindow(t, c.DirectoryURLs[0], "chess", broadcast.listEvents())
	}
	broadcast.waitForMore(t, 10)
	checkWindow(t, c.DirectoryURLs[1], "chess", broadcast.listEvents())
	checkIngestNumbers(t, broadcast, true)
	if actual := broadcast.Publisher.GetBroadcastID(); actual != broadcastID {
		t.Errorf("broadcast ID = %q after the restarts, expected %q to continue", actual, broadcastID)
	}
}

// BenchmarkOwnerFailover reports the longest time from the start of an upload to its
// acknowledgement, over all iterations. Each iteration stops the owner of a running broadcast.
func BenchmarkOwnerFailover(b *testing.B) {
	for name, signal := range map[string]syscall.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP} {
		b.Run(name, func(b *testing.B) {
			c := testcluster.Start(b, testcluster.Options{})
			key, index := c.CreateKey("chess"), 0
			uploadSegment := func(baseURL string) {
				testwait.WaitUntil(b, progressTimeout, func() error {
					url := fmt.Sprintf("%s/v1/streams/chess/broadcasts/a/segments/%d", baseURL, index)
					if status, body, err := requestStatus(b.Context(), http.MethodPut, url, key, make([]byte, 1_500_000)); err != nil || status >= 300 {
						return fmt.Errorf("upload %d = %d %s: %w", index, status, body, err)
					}
					return nil
				})
				index++
			}
			uploadSegment(c.DirectoryURLs[0])
			var longest, total time.Duration
			for b.Loop() {
				time.Sleep(5*time.Second + time.Duration(index)*130*time.Millisecond) // Varies the phase of the heartbeats.
				holders := c.GetStream("chess")
				c.SignalNode(holders.Owner, signal)
				startedAt := time.Now()
				uploadSegment(c.GetNode(holders.Backup).URL)
				longest, total = max(longest, time.Since(startedAt)), total+time.Since(startedAt)
				if signal != syscall.SIGKILL {
					c.SignalNode(holders.Owner, syscall.SIGKILL)
				}
				c.WaitForExit(holders.Owner, progressTimeout)
				c.RestartNodes(holders.Owner)
			}
			b.ReportMetric(longest.Seconds(), "max-s")
			b.ReportMetric(total.Seconds()/float64(b.N), "mean-s")
			b.ReportMetric(0, "ns/op")
		})
	}
}
