package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/timing"
)

const (
	lossServerCount = 4
	// Each core of a server owns lossStreamsPerCore streams and backs up as many.
	lossStreamsPerCore, lossViewersPerCore = 25, 450
	lossRampTime, lossWindowTime           = 15 * time.Second, 30 * time.Second
	lossObservationTime                    = 20 * time.Second
	lossRepairTimeout                      = 60 * time.Second
)

var serverLossBinary = flag.String("server-loss-binary", "", "bitlark command of BenchmarkServerLoss; the default is that of the work tree")

// BenchmarkServerLoss kills one of four servers and its region's directory node, with HTTPS and segments of 1.5 MB. Each
// server has a sixth of the cores, and the load has the rest. A resume lasts from the kill to the end of the first 200 or 204 of
// another server. Run it with -benchtime 1x. With six cores, TMPDIR gets 150 MB/s and 12 GB in all.
func BenchmarkServerLoss(b *testing.B) {
	for b.Loop() {
		measureServerLoss(b)
	}
}

// serverLoss is the load of BenchmarkServerLoss, and what it has observed since the kill.
type serverLoss struct {
	b        *testing.B
	cluster  *testcluster.Cluster
	victim   devcluster.Node
	killedAt atomic.Pointer[time.Time]

	servedCount, displacedCount, gapCount, refusalCount atomic.Int64
	resumeTimes, uploadTimes                            eventLog[time.Duration]
}

func measureServerLoss(b *testing.B) {
	c := testcluster.Start(b, testcluster.Options{TLS: true, BinaryPath: *serverLossBinary})
	defer c.StopCluster()
	servers := c.ListNodes(cluster.RoleServer, cluster.AllRegions)
	serverCoreCount := divideCores(b, c.Nodes) * lossServerCount
	loss := &serverLoss{b: b, cluster: c, victim: servers[0]}
	sumMetric := func(name string) (sum float64) {
		for _, survivor := range servers[1:] {
			sum += readNodeMetric(b, survivor, name)
		}
		return sum
	}
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	streamCount, viewerCount := lossStreamsPerCore*serverCoreCount, lossViewersPerCore*serverCoreCount
	for index := range streamCount {
		key := c.CreateKey(fmt.Sprint("stream-", index))
		clients.Go(func() { loss.publishStream(ctx, fmt.Sprint("stream-", index), key, servers[index%len(servers)]) })
	}
	time.Sleep(2 * ingestSegmentInterval)
	ranks := mathrand.NewZipf(mathrand.New(mathrand.NewPCG(1, 1)), 1.1, 1, uint64(streamCount-1))
	for index := range viewerCount {
		stream := fmt.Sprint("stream-", ranks.Uint64())
		clients.Go(func() { loss.watchStream(ctx, stream, index%len(c.DirectoryURLs)) })
		time.Sleep(lossRampTime / time.Duration(viewerCount))
	}
	const steadyTime = lossWindowTime - lossRampTime
	startCPUSeconds, startLoadTime := sumMetric("process_cpu_seconds_total"), cpu.ReadUsedTime()
	time.Sleep(steadyTime)
	b.ReportMetric(100*(sumMetric("process_cpu_seconds_total")-startCPUSeconds)/steadyTime.Seconds()/float64(serverCoreCount/lossServerCount*(lossServerCount-1)), "%-busy")
	b.ReportMetric(float64(cpu.ReadUsedTime()-startLoadTime)/float64(steadyTime), "load-cores")
	if servedCount := int(loss.servedCount.Load()); servedCount < viewerCount {
		b.Fatalf("%d of %d viewers are served before the kill", servedCount, viewerCount)
	}

	killedAt := time.Now()
	loss.killedAt.Store(&killedAt)
	c.KillNode(loss.victim.ID)
	c.KillNode(c.ListNodes(cluster.RoleDirectory, loss.victim.Region)[0].ID)
	time.Sleep(lossObservationTime)
	for sumMetric("bitlark_ingest_unrepaired_segments") > 0 {
		if time.Sleep(time.Second); time.Since(killedAt) > lossRepairTimeout {
			b.Fatalf("the repair has not ended after %v", lossRepairTimeout)
		}
	}
	b.ReportMetric(time.Since(killedAt).Seconds(), "repaired-by-s")
	loss.reportResults()
}

func (l *serverLoss) reportResults() {
	resumeTimes, uploadTimes := slices.Sorted(slices.Values(l.resumeTimes.listEvents())), slices.Sorted(slices.Values(l.uploadTimes.listEvents()))
	if displacedCount := int(l.displacedCount.Load()); displacedCount == 0 {
		l.b.Fatal("the killed server had no viewer")
	} else if len(resumeTimes) < displacedCount {
		resumeTimes = append(resumeTimes, slices.Repeat([]time.Duration{math.MaxInt64}, displacedCount-len(resumeTimes))...)
	}
	l.b.ReportMetric(float64(len(resumeTimes)), "resumes")
	l.b.ReportMetric(timing.GetQuantile(resumeTimes, 0.5).Seconds(), "resume-p50-s")
	l.b.ReportMetric(timing.GetQuantile(resumeTimes, 0.99).Seconds(), "resume-p99-s")
	l.b.ReportMetric(timing.GetQuantile(uploadTimes, 0.99).Seconds(), "upload-p99-s")
	l.b.ReportMetric(float64(l.gapCount.Load()), "gaps")
	l.b.ReportMetric(float64(l.refusalCount.Load()), "refusals")
	l.b.ReportMetric(0, "ns/op")
}

// divideCores gives each server its own cores, and the rest to the other nodes and this process. It returns the count of one server.
func divideCores(b *testing.B, nodes []devcluster.Node) (coreCount int) {
	cores := listAllowedCores(b)
	if coreCount = len(cores) / 6; coreCount == 0 {
		b.Skipf("the process has %d cores, expected at least 6", len(cores))
	}
	b.Cleanup(func() { pinProcess(b, os.Getpid(), cores) })
	serverCores, otherCores := cores[:coreCount*lossServerCount], cores[coreCount*lossServerCount:]
	pinProcess(b, os.Getpid(), otherCores)
	for _, node := range nodes {
		if node.Role != cluster.RoleServer {
			pinProcess(b, node.PID, otherCores)
			continue
		}
		pinProcess(b, node.PID, serverCores[:coreCount])
		serverCores = serverCores[coreCount:]
	}
	return coreCount
}

func listAllowedCores(b *testing.B) []string {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &allowed); err != nil {
		b.Fatal(err)
	}
	var cores []string
	for index := 0; len(cores) < allowed.Count(); index++ {
		if allowed.IsSet(index) {
			cores = append(cores, strconv.Itoa(index))
		}
	}
	return cores
}

func pinProcess(b *testing.B, pid int, cores []string) {
	if output, err := exec.Command("taskset", "-apc", strings.Join(cores, ","), strconv.Itoa(pid)).CombinedOutput(); err != nil {
		b.Fatalf("taskset: %v: %s", err, output)
	}
}

func (l *serverLoss) publishStream(ctx context.Context, stream, key string, server devcluster.Node) {
	publisher, err := client.NewPublisher(client.PublisherOptions{URLs: append([]string{server.URL}, l.cluster.DirectoryURLs...), Stream: stream, Key: key, BitrateBps: 6e6})
	if err != nil {
		l.b.Error(err)
		return
	}
	payload := make([]byte, ingestSegmentBytes)
	rand.Read(payload)
	for dueAt := time.Now().Add(mathrand.N(ingestSegmentInterval)); timing.SleepFor(ctx, time.Until(dueAt)); dueAt = dueAt.Add(ingestSegmentInterval) {
		body := slices.Clone(payload)
		binary.BigEndian.PutUint64(body, uint64(dueAt.UnixNano()))
		if _, err := publisher.PublishSegment(ctx, client.Segment{Body: body, CompletedAt: dueAt}); err != nil && ctx.Err() == nil {
			l.b.Errorf("publish %s: %v", stream, err)
		}
		if killedAt := l.killedAt.Load(); killedAt != nil && dueAt.Sub(*killedAt) < lossObservationTime {
			l.uploadTimes.appendEvent(time.Since(dueAt))
		}
	}
}

// lossViewer observes the exchanges of one viewer.
type lossViewer struct {
	*serverLoss
	transport http.RoundTripper
	// isAtVictim is true while the viewer's last 200 or 204 is the victim's. isDisplaced is true from a failure there until its resume.
	isAtVictim, isDisplaced atomic.Bool
}

func (l *serverLoss) watchStream(ctx context.Context, stream string, regionIndex int) {
	watched := &lossViewer{serverLoss: l, transport: client.NewViewerTransport(http.DefaultTransport.(*http.Transport))}
	viewer, err := client.NewViewer(client.ViewerOptions{
		DirectoryURLs: slices.Concat(l.cluster.DirectoryURLs[regionIndex:], l.cluster.DirectoryURLs[:regionIndex]),
		Stream:        stream, Region: fmt.Sprint("region-", regionIndex), Transport: watched, OnRetry: watched.recordRetry,
	})
	for deliveryCount := 0; err == nil; deliveryCount++ {
		var delivery client.Delivery
		if delivery, err = viewer.ReceiveSegment(ctx); err != nil {
			break
		}
		if deliveryCount == 0 {
			l.servedCount.Add(1)
		} else if delivery.Gap.CountSegments() > 0 {
			l.gapCount.Add(1)
		}
	}
	if ctx.Err() == nil {
		l.b.Errorf("watch %s: %v", stream, err)
	}
}

func (v *lossViewer) recordRetry(cause error, _ time.Duration) {
	if refusal, isRefusal := errors.AsType[*client.Problem](cause); isRefusal && v.killedAt.Load() != nil {
		if v.refusalCount.Add(1) == 1 {
			v.b.Logf("first refusal, %v after the kill: %v", time.Since(*v.killedAt.Load()), refusal)
		}
	}
	if v.killedAt.Load() != nil && v.isAtVictim.Swap(false) {
		v.displacedCount.Add(1)
		v.isDisplaced.Store(true)
	}
}

func (v *lossViewer) recordResponse(isFromVictim bool) {
	if v.isAtVictim.Store(isFromVictim); !isFromVictim && v.isDisplaced.Swap(false) {
		v.resumeTimes.appendEvent(time.Since(*v.killedAt.Load()))
	}
}

// RoundTrip receives each segment, and gives the viewer a short substitute. Its buffers and digests would need more cores than the servers.
func (v *lossViewer) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := v.transport.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK && response.StatusCode != http.StatusNoContent {
		return response, err
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return nil, err
	}
	if v.recordResponse(strings.HasSuffix(v.victim.URL, request.URL.Host)); response.StatusCode == http.StatusOK {
		substitute := make([]byte, 64<<10)
		response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(substitute)), int64(len(substitute))
		response.Header.Set(api.HeaderDigest, api.FormatDigest(sha256.Sum256(substitute)))
	}
	return response, nil
}
