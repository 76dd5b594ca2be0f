package peerraid

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/lab/hlsplayer"
	"bitlark.example/bitlark/internal/lab/realnet"
	"bitlark.example/bitlark/internal/timing"
)

// Bitlark runs the real binary with its default settings: one directory node and one etcd member
// on the front host, and a server on each shaped host. The servers' links also carry saves and
// copies.
type Bitlark struct {
	// Executable is the path of the bitlark binary.
	Executable string

	adminToken  string
	entryList   atomic.Pointer[client.EntryList]
	viewerCount atomic.Int64
	// firstSaves has a channel for each stream, which is closed when its first segment is acknowledged.
	firstSaves []chan struct{}
}

func formatStreamName(stream int) string { return fmt.Sprintf("stream-%d", stream) }

func (b *Bitlark) startStack(ctx context.Context, run *run) error {
	b.adminToken, b.firstSaves = rand.Text(), nil
	for range run.Streams + run.Raids {
		b.firstSaves = append(b.firstSaves, make(chan struct{}))
	}
	secretPath, err := run.writeFile("cluster-secret", rand.Text())
	if err != nil {
		return err
	}
	tokenPath, err := run.writeFile("admin-token", b.adminToken)
	if err != nil {
		return err
	}
	etcdURL, etcdPeerURL := "https://"+run.front.FormatAddress(2379), "https://"+run.front.FormatAddress(2380)
	startNode := func(host *realnet.Host, role, id string, flags ...string) error {
		argv := []string{b.Executable, role, "--id=" + id, "--secret-file=" + secretPath}
		if role != "metadata" {
			argv = append(argv, "--listen="+host.FormatAddress(httpPort), "--public-url="+run.formatHostURL(host), "--region=region",
				"--peer-address="+host.FormatAddress(7070), "--etcd-endpoints="+etcdURL)
			if run.UsesTLS() {
				argv = append(argv, "--tls-cert-file="+run.getCertificatePath(host), "--tls-key-file="+run.getKeyPath(host))
			}
		}
		if role != "directory" {
			argv = append(argv, "--data-dir="+filepath.Join(run.directory, id))
		}
		return run.startProcess(host, id, append(argv, flags...)...)
	}
	if err := startNode(run.front, "metadata", "metadata", "--client-url="+etcdURL, "--peer-url="+etcdPeerURL); err != nil {
		return err
	}
	if err := startNode(run.front, "directory", "directory", "--admin-token-file="+tokenPath); err != nil {
		return err
	}
	for index, host := range run.servers {
		// All clients have one address.
		if err := startNode(host, "server", fmt.Sprintf("server-%d", index),
			fmt.Sprintf("--capacity-mbps=%d", run.ServerMbps), "--max-slots-per-address=0"); err != nil {
			return err
		}
	}
	argv := run.front.WrapCommand(b.Executable, "etcd", "init", "--etcd-endpoints="+etcdURL, "--secret-file="+secretPath)
	if output, err := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("initialize the cluster: %w: %s", err, output)
	}
	if err := run.waitUntilHealthy(ctx, append([]*realnet.Host{run.front}, run.servers...)...); err != nil {
		return err
	}
	return b.refreshEntries(ctx, run)
}

// refreshEntries waits for an entry list with every server.
func (b *Bitlark) refreshEntries(ctx context.Context, run *run) (err error) {
	if !run.EntersAtServers() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	transport := realnet.NewTransport(run.front.Dial, run.identity)
	defer transport.CloseIdleConnections()
	for timing.SleepFor(ctx, startPollInterval) {
		var list *client.EntryList
		list, err = client.FetchEntryList(ctx, client.EntryListOptions{URLs: []string{run.formatHostURL(run.front)}, Transport: transport})
		if err == nil && len(list.Servers) == len(run.servers) {
			b.entryList.Store(list)
			return nil
		}
	}
	return fmt.Errorf("wait for an entry list of %d servers: %w", len(run.servers), cmp.Or(err, ctx.Err()))
}

func (b *Bitlark) publishStream(ctx context.Context, run *run, stream int) error {
	transport := realnet.NewTransport(run.front.Dial, run.identity)
	defer transport.CloseIdleConnections()
	urls := []string{run.formatHostURL(run.front)}
	admin, err := client.NewAdmin(client.AdminOptions{DirectoryURLs: urls, Token: b.adminToken, Transport: transport})
	if err != nil {
		return err
	}
	key, err := admin.RotateKey(ctx, formatStreamName(stream))
	if err != nil {
		return err
	}
	publisher, err := client.NewPublisher(client.PublisherOptions{
		URLs: urls, Stream: formatStreamName(stream), Key: key, Transport: transport,
		BitrateBps: int64(float64(8*run.SegmentBytes) / segmentDuration.Seconds()),
	})
	for index := 0; err == nil; index++ {
		body := run.generateBody(stream, index)
		if !timing.SleepFor(ctx, time.Until(run.getSegmentTime(stream, index))) {
			return ctx.Err()
		}
		if _, err = publisher.PublishSegment(ctx, client.Segment{Body: body}); err == nil && index == 0 {
			close(b.firstSaves[stream])
		}
	}
	return err
}

func (b *Bitlark) watchStream(ctx context.Context, run *run, stream int, transport http.RoundTripper, deliver func([]byte) error) error {
	// A stream is offline until its first save, which a slow disk can delay. The wait counts toward the join time.
	select {
	case <-b.firstSaves[stream]:
	case <-ctx.Done():
		return ctx.Err()
	}
	options := client.ViewerOptions{DirectoryURLs: []string{run.formatHostURL(run.front)}, Stream: formatStreamName(stream), Transport: transport}
	options.ExactJoins = run.ExactJoins
	if stream >= run.Streams { // At servers, the ramp of the background viewers would be a raid on every stream.
		options.EntryList = b.entryList.Load()
	}
	viewer, err := hlsplayer.NewViewer(options, run.IsHLSViewer(int(b.viewerCount.Add(1))))
	if err != nil {
		return err
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
		defer cancel()
		_ = viewer.Close(ctx) // After an error, the slot expires.
	}()
	for err == nil {
		var delivery client.Delivery
		if delivery, err = viewer.ReceiveSegment(ctx); err == nil {
			err = deliver(delivery.Body)
		}
	}
	return err
}
