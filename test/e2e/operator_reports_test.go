package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// startDelayProxy forwards connections from address to target. It delays the bytes toward target
// by the current value of delay.
func startDelayProxy(t *testing.T, address, target string, delay *atomic.Int64) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	peertest.StartService(t, func(ctx context.Context) error {
		var connections sync.WaitGroup
		defer connections.Wait()
		context.AfterFunc(ctx, func() { listener.Close() })
		for {
			sender, err := listener.Accept()
			if err != nil {
				return nil //nolint:nilerr // The listener is closed.
			}
			connections.Go(func() { forwardWithDelay(ctx, sender, target, delay) })
		}
	})
}

func forwardWithDelay(ctx context.Context, sender net.Conn, target string, delay *atomic.Int64) {
	defer sender.Close()
	receiver, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer receiver.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { sender.Close() })
	go func() {
		_, _ = io.Copy(sender, receiver) // Any error ends the connection.
		cancel()
	}()
	type chunk struct {
		bytes []byte
		dueAt time.Time
	}
	chunks := make(chan chunk, 1<<16)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 1<<16); ; {
			size, err := sender.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{bytes.Clone(buffer[:size]), time.Now().Add(time.Duration(delay.Load()))}
		}
	}()
	for next := range chunks {
		if timing.SleepFor(ctx, time.Until(next.dueAt)) {
			_, _ = receiver.Write(next.bytes) // The copy in the other direction sees the error too.
		}
	}
}

// Four routers with 5 s old load figures must not stampede onto one server.
func TestBurstOfJoinsOnStaleReports(t *testing.T) {
	const serverSlotCount, reserveSlotCount, burstSize = 100, 10, 800
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 10, DirectoriesPerRegion: 4, ServerCapacityMbps: 114})
	var delay atomic.Int64
	for _, id := range c.ListIDs(cluster.RoleDirectory) {
		address := c.AllocateAddress()
		startDelayProxy(t, address, c.GetFlag(id, "peer-listen"), &delay)
		c.StopNodes(id)
		c.SetFlags(id, "--peer-address="+address)
		c.RestartNodes(id)
	}
	broadcast := startBroadcast(t, c, "chess", broadcastOptions{Interval: 2 * time.Second, URLs: []string{c.GetNode("server-0-0").URL}})
	existing := startViewer(t, c.DirectoryURLs, "chess", "")
	existing.waitForMore(t, 1)
	// The delay grows in steps, so that the reports stay steady instead of seeming to stop.
	for range 50 {
		delay.Add(int64(100 * time.Millisecond))
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(time.Duration(delay.Load())) // The reports that arrive now are this old.

	viewers, startedAt := make([]*testViewer, burstSize), time.Now()
	for index := range viewers {
		time.Sleep(time.Until(startedAt.Add(time.Duration(index) * time.Second / burstSize)))
		viewers[index] = startViewer(t, c.DirectoryURLs[index%4:][:1], "chess", "")
	}
	testwait.WaitUntil(t, progressTimeout, func() error {
		if count := len(listServedViewers(viewers)); count < burstSize {
			var retries []error
			if index := slices.IndexFunc(viewers, func(viewer *testViewer) bool { return len(viewer.listEvents()) == 0 }); index >= 0 {
				retries = viewers[index].Retries.listEvents()
			}
			return fmt.Errorf("%d of %d viewers are served; another has had the retries %q", count, burstSize, retries)
		}
		return nil
	})
	t.Logf("all joined after %v", time.Since(startedAt))
	for _, server := range c.ListNodes(cluster.RoleServer, cluster.AllRegions) {
		// A viewer that times out on a busy machine resumes, and may then use the reserve for displaced viewers.
		count := readNodeMetric(t, server, "bitlark_delivery_viewers")
		resumeCount := readNodeMetric(t, server, `bitlark_delivery_admissions_total{kind="displaced"}`)
		if count > serverSlotCount+min(resumeCount, reserveSlotCount) {
			t.Errorf("%s has %v viewers after %v resumes, expected at most %d besides those", server.ID, count, resumeCount, serverSlotCount)
		}
	}
	checkViewersContinue(t, broadcast, existing)
}

// One hot stream must fill every server before its viewers are refused. Each server has 10 slots,
// less those that its copies to other servers take.
func TestNoRefusalBesideSpareCapacity(t *testing.T) {
	const bitrateBps, joinCount = 1e6, 110
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 10, ServerCapacityMbps: 12.4})
	startBroadcast(t, c, "chess", broadcastOptions{BitrateBps: bitrateBps, Interval: time.Second})
	viewers := make([]*testViewer, joinCount)
	for index := range viewers {
		viewers[index] = startViewer(t, c.DirectoryURLs, "chess", "")
	}
	testwait.WaitUntil(t, progressTimeout, func() error {
		for _, server := range c.ListNodes(cluster.RoleServer, cluster.AllRegions) {
			if freeBps := readNodeMetric(t, server, "bitlark_delivery_free_bps"); freeBps >= bitrateBps {
				return fmt.Errorf("%s has %v bit/s free while %d viewers wait", server.ID, freeBps, joinCount-len(listServedViewers(viewers)))
			}
		}
		for _, viewer := range viewers {
			retries := viewer.Retries.listEvents()
			if len(viewer.listEvents()) > 0 {
				continue
			} else if len(retries) == 0 {
				return errors.New("a viewer is neither served nor refused")
			}
			if problem, isProblem := errors.AsType[*client.Problem](retries[len(retries)-1]); !isProblem || problem.RetryAfter == 0 {
				return fmt.Errorf("a waiting viewer has no retry hint: %w", retries[len(retries)-1])
			}
		}
		return nil
	})
	// The 9 copies take at most one slot each.
	if count := len(listServedViewers(viewers)); count < 91 || count > 100 {
		t.Errorf("%d viewers are served, expected 91 to 100", count)
	}
	t.Logf("%d of %d viewers are served", len(listServedViewers(viewers)), joinCount)
}

func TestIsolatedDirectoryNodeEvictsNobody(t *testing.T) {
	const isolation = 30 * time.Second
	event := fmt.Sprintf("at: 1s, type: partition, target: {role: directory, region: 0, count: 1}, for: %v", isolation)
	outcome := runFaultsDuringRaid(t, isolation+7*time.Second, event)
	if excused, refusals := outcome.Details.History.ExcusedCounts, outcome.Details.AdmittedRefusalCounts; len(excused) > 0 || len(refusals) > 0 {
		t.Errorf("admitted viewers noticed the isolation: failures %v, refusals %v", excused, refusals)
	}
}

func TestCrashedOwnerDoesNotLockOutANewBroadcast(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	crashed := startBroadcast(t, c, "chess", broadcastOptions{})
	crashed.waitForMore(t, 2)
	crashed.Stop() // The broadcast is never ended.
	c.KillNode(c.GetStream("chess").Owner)
	killedAt, saved := time.Now(), crashed.listEvents()

	c.DirectoryURLs = c.DirectoryURLs[1:]
	if number, last := publishTexts(t, c, "chess", crashed.Key, "again"), saved[len(saved)-1].Number; number <= last {
		t.Errorf("the new broadcast starts at number %d, expected more than %d", number, last)
	}
	t.Logf("accepted %v after the crash", time.Since(killedAt))
	checkWindow(t, c.DirectoryURLs[0], "chess", saved)
}
