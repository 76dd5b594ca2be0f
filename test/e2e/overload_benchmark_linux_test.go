package e2e

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/timing"
)

const (
	recoveryServerCount = 3
	// The load starts recoveryStartRate broadcasts a second.
	recoveryStartRate   = 300
	recoveryTargetTime  = 10 * time.Second
	recoveryTimeout     = time.Minute
	recoveryHogsPerCore = 6
)

var (
	recoveryBinary    = flag.String("recovery-binary", "", "bitlark command of BenchmarkSaveRecovery; the default is that of the work tree")
	recoveryFaultTime = flag.Duration("recovery-fault-time", 10*time.Second, "duration of each fault of BenchmarkSaveRecovery")
	recoveryStep      = flag.Int("recovery-step", 1000, "broadcasts by which BenchmarkSaveRecovery raises its load")
)

// BenchmarkSaveRecovery raises the number of broadcasts for each fault, in a new cluster each time, until the saves are not
// timely again within recoveryTargetTime of the fault's end. It reports the last load that recovered, and logs all.
// Three servers in three regions share three cores, and a segment has 1,000 bytes. Run it with -benchtime 1x -timeout 1h.
func BenchmarkSaveRecovery(b *testing.B) {
	faults := map[string]func(*saveLoad){
		"pause-region": func(l *saveLoad) { l.pauseNodes(l.listRegionIDs()) },
		"pause-etcd":   func(l *saveLoad) { l.pauseNodes(l.cluster.ListIDs(cluster.RoleMetadata)) },
		"kill-region":  (*saveLoad).killRegion,
		"cpu-shortage": (*saveLoad).occupyCores,
	}
	for name, injectFault := range faults {
		b.Run(name, func(b *testing.B) {
			cores := listAllowedCores(b)
			if len(cores) < 2*recoveryServerCount {
				b.Skipf("the process has %d cores, expected at least %d", len(cores), 2*recoveryServerCount)
			}
			defer pinProcess(b, os.Getpid(), cores)
			pinProcess(b, os.Getpid(), cores[recoveryServerCount:])
			for b.Loop() {
				for streamCount := *recoveryStep; ; streamCount += *recoveryStep {
					busyShare, recoveryTime := measureSaveRecovery(b, cores[:recoveryServerCount], streamCount, injectFault)
					b.Logf("%d broadcasts at %.0f%% of the CPU time recover after %v (at most %v)", streamCount, 100*busyShare, recoveryTime, recoveryTimeout)
					if recoveryTime > recoveryTargetTime {
						break
					}
					b.ReportMetric(float64(streamCount), "broadcasts")
					b.ReportMetric(100*busyShare, "%-busy")
				}
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

// saveLoad is one cluster of BenchmarkSaveRecovery, and its publishers.
type saveLoad struct {
	b           *testing.B
	cluster     *testcluster.Cluster
	serverCores []string
	// lateCount has the segments that were dropped, or acknowledged over ingestSegmentInterval after their completion.
	timelyCount, lateCount atomic.Int64
}

func measureSaveRecovery(b *testing.B, serverCores []string, streamCount int, injectFault func(*saveLoad)) (busyShare float64, recoveryTime time.Duration) {
	c := testcluster.Start(b, testcluster.Options{Regions: recoveryServerCount, ServersPerRegion: 1, BinaryPath: *recoveryBinary})
	defer c.StopCluster()
	load := &saveLoad{b: b, cluster: c, serverCores: serverCores}
	load.pinServers()
	var publishers sync.WaitGroup
	defer publishers.Wait()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	admin, err := client.NewAdmin(client.AdminOptions{DirectoryURLs: c.DirectoryURLs, Token: c.AdminToken})
	if err != nil {
		b.Fatal(err)
	}
	for index := range streamCount {
		publishers.Go(func() { load.publishStream(ctx, admin, index) })
		time.Sleep(time.Second / recoveryStartRate)
	}
	if load.waitForTimelySaves(streamCount) >= recoveryTimeout {
		b.Logf("%d broadcasts are not steady before the fault", streamCount)
		return math.NaN(), recoveryTimeout
	}
	const steadyTime = 3 * ingestSegmentInterval
	cpuSeconds := load.sumCPUSeconds()
	time.Sleep(steadyTime)
	busyShare = (load.sumCPUSeconds() - cpuSeconds) / steadyTime.Seconds() / recoveryServerCount
	injectFault(load)
	return busyShare, load.waitForTimelySaves(streamCount)
}

func (l *saveLoad) listServers() []devcluster.Node {
	return l.cluster.ListNodes(cluster.RoleServer, cluster.AllRegions)
}

func (l *saveLoad) pinServers() {
	for _, server := range l.listServers() {
		pinProcess(l.b, l.cluster.GetNode(server.ID).PID, l.serverCores)
	}
}

func (l *saveLoad) sumCPUSeconds() (sum float64) {
	for _, server := range l.listServers() {
		sum += readNodeMetric(l.b, server, "process_cpu_seconds_total")
	}
	return sum
}

// waitForTimelySaves returns the start of the first three consecutive intervals in which nearly all broadcasts save in time, or recoveryTimeout.
func (l *saveLoad) waitForTimelySaves(streamCount int) time.Duration {
	for elapsed, timelySince := time.Duration(0), time.Duration(0); timelySince < recoveryTimeout; {
		l.timelyCount.Store(0)
		l.lateCount.Store(0)
		time.Sleep(ingestSegmentInterval)
		elapsed += ingestSegmentInterval
		if l.timelyCount.Load() < int64(streamCount)*9/10 || l.lateCount.Load() > int64(streamCount)/100 {
			timelySince = elapsed
		} else if elapsed-timelySince >= 3*ingestSegmentInterval {
			return timelySince
		}
	}
	return recoveryTimeout
}

func (l *saveLoad) publishStream(ctx context.Context, admin *client.Admin, index int) {
	stream, urls := fmt.Sprint("stream-", index), l.cluster.DirectoryURLs
	key, err := admin.RotateKey(ctx, stream)
	if err != nil {
		l.b.Errorf("create the key of %s: %v", stream, err)
		return
	}
	transport := &http.Transport{}
	defer transport.CloseIdleConnections()
	publisher, err := client.NewPublisher(client.PublisherOptions{
		URLs: slices.Concat(urls[index%len(urls):], urls[:index%len(urls)]), Stream: stream, Key: key, BitrateBps: 100_000, Transport: transport,
	})
	if err != nil {
		l.b.Error(err)
		return
	}
	for dueAt := time.Now(); timing.SleepFor(ctx, time.Until(dueAt)); dueAt = dueAt.Add(ingestSegmentInterval) {
		_, err := publisher.PublishSegment(ctx, client.Segment{Body: fmt.Appendf(nil, "%1000d", rand.Uint64()), CompletedAt: dueAt})
		if err == nil && time.Since(dueAt) <= ingestSegmentInterval {
			l.timelyCount.Add(1)
		} else {
			l.lateCount.Add(1)
		}
	}
}

// listRegionIDs returns the server and the directory node of one region.
func (l *saveLoad) listRegionIDs() []string {
	server := l.listServers()[0]
	return []string{server.ID, l.cluster.ListNodes(cluster.RoleDirectory, server.Region)[0].ID}
}

func (l *saveLoad) pauseNodes(ids []string) {
	for _, id := range ids {
		l.cluster.SignalNode(id, syscall.SIGSTOP)
		defer l.cluster.SignalNode(id, syscall.SIGCONT)
	}
	time.Sleep(*recoveryFaultTime)
}

func (l *saveLoad) killRegion() {
	for _, id := range l.listRegionIDs() {
		l.cluster.KillNode(id)
	}
	time.Sleep(*recoveryFaultTime)
	l.cluster.RestartNodes(l.listRegionIDs()...)
	l.pinServers()
}

func (l *saveLoad) occupyCores() {
	var hogs sync.WaitGroup
	defer hogs.Wait()
	for range recoveryHogsPerCore * len(l.serverCores) {
		hogs.Go(func() { // timeout exits with 124.
			_ = exec.Command("taskset", "-c", strings.Join(l.serverCores, ","), "timeout", fmt.Sprint(recoveryFaultTime.Seconds()), "sh", "-c", "while :; do :; done").Run()
		})
	}
}
