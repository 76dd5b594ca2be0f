package nodebench

import (
	"bufio"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/lab/nodebench/load"
	"bitlark.example/bitlark/internal/timing"
)

// The mix is about the mean server of a simulated fleet at its peak.
const (
	mixViewerCount   = 2500
	mixReplicaCount  = 200
	mixOwnedCount    = 50
	mixBackedUpCount = 50
	mixStreamCount   = mixReplicaCount + mixOwnedCount + mixBackedUpCount
	mixCopyCount     = 250
	mixZipfExponent  = 1.1
	// mixBurstPackets take 1 ms on the reference client's link. Linux sizes its offloaded packets by that time.
	mixBurstPackets = 8
	// mixWarmup lets the replicas fill, and the heap reach its size.
	mixWarmup = 12 * time.Second
	// mixSubscriberCount servers receive the copies.
	mixSubscriberCount  = 3
	mixSupportCoreCount = 4
)

func newMixScenario(name string, viewerCount int) scenario {
	random := rand.New(rand.NewPCG(1, 0))
	streamsByRank, ranks := random.Perm(mixStreamCount), rand.NewZipf(random, mixZipfExponent, 1, mixStreamCount-1)
	streamIndexes := random.Perm(mixStreamCount)
	for len(streamIndexes) < viewerCount {
		streamIndexes = append(streamIndexes, streamsByRank[ranks.Uint64()])
	}
	return scenario{name: name, coreCount: 6, burstPackets: mixBurstPackets, isMix: true, Spec: load.Spec{
		TLS: true, Protocol: load.ProtocolLive, PathFormat: "/v1/streams/%s/live", ConnectionCount: viewerCount, StreamCount: mixStreamCount,
		StreamIndexes: streamIndexes, SegmentBytes: fullSegmentBytes, Interval: segmentDuration, Warmup: mixWarmup,
	}}
}

// runMix gives the measured server its roles by the order of the starts. The first streams begin on two servers of one
// region. The measured server then is the only one in another, and so the backup of their next streams. Subscribers come last.
// The trial must end within a minute, after which the first streams move their backups too.
func (t *trial) runMix(ctx context.Context) error {
	options := devcluster.Options{
		NoIngress: true, NoOptionalSecrets: true, DataDir: filepath.Join(t.directory, "cluster"), Regions: 1, ServersPerRegion: 2, DirectoriesPerRegion: 1, ServerCapacityMbps: originCapacityMbps,
	}
	// These servers stand for a fleet, so they must not load the measured server's disk.
	for _, id := range []string{"server-0-0", "server-0-1"} {
		directory := filepath.Join(options.DataDir, id)
		if err := runScript(ctx, `mkdir -p "$1"; mount -t tmpfs -o huge=within_size tmpfs "$1"`, directory); err != nil {
			return err
		}
		defer func() { _ = runScript(context.WithoutCancel(ctx), `umount "$1"`, directory) }() // Otherwise the removal fails.
	}
	return devcluster.RunCluster(ctx, t.executable, options, func(manifest devcluster.Manifest) error {
		var clients sync.WaitGroup
		defer t.stopProcesses()
		defer clients.Wait()
		ctx, stop := context.WithCancelCause(ctx)
		defer stop(nil)
		stop(t.measureMix(ctx, manifest, &clients, stop))
		if err := context.Cause(ctx); err != context.Canceled { //nolint:errorlint // stop(nil) sets exactly this.
			return err
		}
		return nil
	})
}

func (t *trial) measureMix(ctx context.Context, manifest devcluster.Manifest, clients *sync.WaitGroup, stop context.CancelCauseFunc) error {
	var originURLs []string
	for _, node := range manifest.Nodes {
		if node.Role == cluster.RoleServer {
			originURLs = append(originURLs, node.URL)
		}
	}
	for index, url := range originURLs {
		const count = mixReplicaCount / 2
		if err := t.startBroadcasts(ctx, manifest, broadcasts{[]string{url}, index * count, count}, clients, stop); err != nil {
			return err
		}
	}
	if err := t.startEdgeRegion(ctx, manifest); err != nil {
		return err
	}
	timing.SleepFor(ctx, registrationDelay)
	for _, started := range []broadcasts{
		{[]string{"https://" + serverAddress}, mixReplicaCount, mixOwnedCount},
		{originURLs[:1], mixReplicaCount + mixOwnedCount, mixBackedUpCount},
	} {
		if err := t.startBroadcasts(ctx, manifest, started, clients, stop); err != nil {
			return err
		}
	}
	for index := range mixSubscriberCount {
		viewers, err := t.startSubscriber(manifest, index)
		if err != nil {
			return err
		}
		clients.Go(func() {
			timing.SleepFor(ctx, registrationDelay)
			_, err := load.MeasureServer(ctx, viewers)
			stop(fmt.Errorf("viewers of subscriber %d: %w", index, err))
		})
	}
	if err := t.applyLoad(ctx); err != nil {
		return err
	}
	return t.checkRoles(ctx)
}

// startSubscriber starts a server in a region of its own, near the measured one. It returns viewers of the streams that the measured server holds.
func (t *trial) startSubscriber(manifest devcluster.Manifest, index int) (load.Spec, error) {
	location, host := region{fmt.Sprintf("subscriber-%d", index), edgeRegion.longitude + 1 + index}, fmt.Sprintf("127.0.1.%d", 1+index)
	viewers := t.Spec
	viewers.Address, viewers.TLS, viewers.ServerID, viewers.Warmup = host+":7003", false, cluster.NodeID(location.name+"-server"), time.Hour
	viewers.StreamIndexes = nil
	for copyIndex := range mixCopyCount {
		if copyIndex/(mixOwnedCount+mixBackedUpCount) == index {
			viewers.StreamIndexes = append(viewers.StreamIndexes, mixReplicaCount+copyIndex%(mixOwnedCount+mixBackedUpCount))
		}
	}
	viewers.ConnectionCount = len(viewers.StreamIndexes)
	_, err := t.startProcess(location.name, buildNodeCommand(manifest, cluster.RoleServer, location, 7010+index, "--listen="+viewers.Address,
		"--public-url=http://"+viewers.Address, fmt.Sprintf("--capacity-mbps=%d", originCapacityMbps), "--data-dir="+filepath.Join(t.directory, location.name)))
	return viewers, err
}

// checkRoles returns an error if the measured server's saves or copies are more than a tenth from those of the mix.
func (t *trial) checkRoles(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+serverAddress+"/metrics", nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{TLSClientConfig: newTLSConfig(), DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	values := make(map[string]float64)
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		values[name], _ = strconv.ParseFloat(text, 64) // A comment has no value.
	}
	for name, expected := range map[string]float64{
		"bitlark_ingest_owned_streams": mixOwnedCount, "bitlark_ingest_backed_up_streams": mixBackedUpCount,
		"bitlark_replica_copy_bits_per_second": float64(mixCopyCount * t.computeBitrateBps()),
	} {
		if math.Abs(values[name]/expected-1) > 0.1 {
			return fmt.Errorf("%s of the measured server is %v, expected %v", name, values[name], expected)
		}
	}
	return nil
}
