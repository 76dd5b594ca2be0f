package nodebench

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/host/ports"
	"bitlark.example/bitlark/internal/lab/nodebench/load"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// cadenceLoad is how full the server is under a cadence: just below the limit for new viewers.
	cadenceLoad = 0.87
	// unlimitedCapacityMbps lets a closed loop pass through admission and the scheduler without waiting.
	unlimitedCapacityMbps = 1e7
	originCapacityMbps    = 25000
	// maxStartsPerSegment limits the new broadcasts in one segmentDuration, for the sake of etcd.
	maxStartsPerSegment = 200
	// registrationDelay lets the added nodes find each other.
	registrationDelay = 1500 * time.Millisecond
)

// runBitlark starts a cluster of two origin servers, publishes to it, and then adds a region that
// has the measured node. The measured server is thus a replica of every stream.
func (t *trial) runBitlark(ctx context.Context) error {
	options := devcluster.Options{
		NoIngress: true, NoOptionalSecrets: true,
		DataDir: filepath.Join(t.directory, "cluster"), Regions: 2, ServersPerRegion: 1, DirectoriesPerRegion: 1, ServerCapacityMbps: originCapacityMbps,
	}
	return devcluster.RunCluster(ctx, t.executable, options, func(manifest devcluster.Manifest) error {
		var publishers sync.WaitGroup
		defer publishers.Wait()
		ctx, stop := context.WithCancelCause(ctx)
		defer stop(nil)
		if err := t.startBroadcasts(ctx, manifest, broadcasts{manifest.DirectoryURLs, 0, t.StreamCount}, &publishers, stop); err != nil {
			return err
		}
		defer t.stopProcesses()
		if err := t.startEdgeRegion(ctx, manifest); err != nil {
			return err
		}
		t.PathFormat = "/v1/streams/%s/live"
		if t.hasParts {
			t.PathFormat += "?parts=1"
		}
		delay := registrationDelay
		switch t.Protocol {
		case load.ProtocolHLS:
			// The entry playlist waits for a broadcast's third segment.
			t.PathFormat, delay = "/hls/%s/index.m3u8", delay+2*segmentDuration
		case load.ProtocolLowLatencyHLS:
			t.PathFormat = "/hls/%s/low-latency.m3u8"
		}
		timing.SleepFor(ctx, delay)
		if err := t.applyLoad(ctx); context.Cause(ctx) == nil {
			return err
		}
		return context.Cause(ctx)
	})
}

// broadcasts is count streams from firstIndex, which are uploaded to urls.
type broadcasts struct {
	urls              []string
	firstIndex, count int
}

// startBroadcasts returns once each stream has a segment. A later failure calls stop.
func (t *trial) startBroadcasts(ctx context.Context, manifest devcluster.Manifest, started broadcasts, publishers *sync.WaitGroup, stop context.CancelCauseFunc) error {
	transport := &http.Transport{MaxIdleConnsPerHost: started.count, TLSClientConfig: newTLSConfig()}
	admin, err := client.NewAdmin(client.AdminOptions{DirectoryURLs: manifest.DirectoryURLs, Token: manifest.AdminToken, Transport: transport})
	if err != nil {
		return err
	}
	var firstSegments sync.WaitGroup
	for offset := range started.count {
		index := started.firstIndex + offset
		firstSegments.Add(1)
		publishers.Go(func() {
			reportSaved := sync.OnceFunc(firstSegments.Done)
			defer reportSaved()
			options := client.PublisherOptions{
				URLs: started.urls, Stream: load.FormatStreamName(index), BitrateBps: t.computeBitrateBps(), Transport: transport,
			}
			time.Sleep(segmentDuration * time.Duration(offset) / time.Duration(min(started.count, maxStartsPerSegment)))
			stop(t.publishStream(ctx, admin, options, load.NewBody(index, t.SegmentBytes), reportSaved))
		})
	}
	firstSegments.Wait()
	return context.Cause(ctx)
}

func (t *trial) publishStream(ctx context.Context, admin *client.Admin, options client.PublisherOptions, body []byte, reportSaved func()) (err error) {
	if options.Key, err = admin.RotateKey(ctx, options.Stream); err != nil {
		return err
	}
	publisher, err := client.NewPublisher(options)
	if err != nil {
		return err
	}
	if t.hasParts {
		return publishParts(ctx, publisher, body, reportSaved)
	}
	ticker := time.NewTicker(segmentDuration)
	defer ticker.Stop()
	for {
		stamped := slices.Clone(body) // A hedged upload may still read the previous one.
		load.StampBody(stamped, time.Now())
		if _, err := publisher.PublishSegment(ctx, client.Segment{Body: stamped, Duration: segmentDuration, ContentType: "video/mp2t"}); err != nil {
			return fmt.Errorf("publish %s: %w", options.Stream, err)
		}
		reportSaved()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// startEdgeRegion adds one directory node and one server. The scenario decides which is measured.
func (t *trial) startEdgeRegion(ctx context.Context, manifest devcluster.Manifest) error {
	capacityMbps := unlimitedCapacityMbps
	if t.isMix {
		capacityMbps = originCapacityMbps
	} else if t.Interval > 0 && t.Protocol != load.ProtocolLookup && t.BurstFactor == 0 {
		capacityMbps = float64(int64(t.ConnectionCount)*t.computeBitrateBps()) / 1e6 / cadenceLoad
	}
	server := buildNodeCommand(manifest, cluster.RoleServer, edgeRegion, 7001, "--max-slots-per-address=0",
		fmt.Sprintf("--capacity-mbps=%v", capacityMbps), "--data-dir="+filepath.Join(t.directory, "edge-server"))
	t.ServerID = "edge-server"
	for _, flag := range server {
		if path, found := strings.CutPrefix(flag, "--secret-file="); found {
			t.SecretFile = path
		}
	}
	directory := buildNodeCommand(manifest, cluster.RoleDirectory, edgeRegion, 7002)
	measured, other := server, directory
	if t.Protocol == load.ProtocolLookup {
		measured, other = directory, server
	}
	if _, err := t.startProcess("edge", append(other, "--listen=127.0.0.2:7003", "--public-url=http://127.0.0.2:7003")); err != nil {
		return err
	}
	measured = append(measured, "--listen="+serverAddress)
	if t.TLS {
		return t.startMeasured(ctx, append(measured, "--public-url=https://"+serverAddress,
			"--tls-cert-file="+t.certificate.Certificate, "--tls-key-file="+t.certificate.Key))
	}
	return t.startMeasured(ctx, append(measured, "--public-url=http://"+serverAddress))
}

// region is a region that a trial adds to its cluster.
type region struct {
	name      string
	longitude int
}

var edgeRegion = region{"edge", 90}

// newTLSConfig accepts the benchmark's own servers, in their private network namespace.
func newTLSConfig() *tls.Config { return &tls.Config{InsecureSkipVerify: true} }

// buildNodeCommand returns the arguments of a further node of manifest's cluster, without a public address.
func buildNodeCommand(manifest devcluster.Manifest, role cluster.Role, location region, peerPort int, flags ...string) []string {
	peerAddress := ports.FormatLoopbackAddress(peerPort) // On another host, the node would be a new failure domain, and get every backup.
	template := manifest.Nodes[slices.IndexFunc(manifest.Nodes, func(node devcluster.Node) bool { return node.Role == role })].Argv
	argv := []string{
		template[0], string(role), fmt.Sprintf("--id=%s-%s", location.name, role), "--region=" + location.name, fmt.Sprintf("--longitude=%d", location.longitude),
		"--peer-listen=" + peerAddress, "--peer-address=" + peerAddress,
	}
	for _, flag := range template {
		if name, _, _ := strings.Cut(flag, "="); name == "--secret-file" || name == "--etcd-endpoints" || name == "--admin-token-file" {
			argv = append(argv, flag)
		}
	}
	return append(argv, flags...)
}
