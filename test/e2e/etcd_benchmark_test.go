package e2e

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/events"
	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/host/suspension"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
	"bitlark.example/bitlark/internal/transport/requestbody"
)

const fleetTimeout = 2 * time.Minute

// embeddedFleet runs the etcd clients and ingest services of many nodes in this process, against one
// etcd member in another. Their disks and their connections to each other are in memory.
type embeddedFleet struct {
	*testcluster.Cluster
	b        *testing.B
	etcd     *metadatatest.Etcd
	fabric   *peertest.Fabric
	services sync.WaitGroup
}

func startEmbeddedFleet(b *testing.B) *embeddedFleet {
	c := testcluster.Start(b, testcluster.Options{Regions: 1})
	c.StopNodes(c.ListIDs(cluster.RoleServer, cluster.RoleDirectory)...)
	secrets, err := config.ReadSecretFile("secret-file", c.GetFlag(etcdID, "secret-file"))
	f := &embeddedFleet{Cluster: c, b: b, fabric: peertest.NewFabric(), etcd: &metadatatest.Etcd{Secrets: secrets, Endpoints: []string{c.GetFlag(etcdID, "client-url")}}}
	f.checkError(err)
	b.Cleanup(f.services.Wait)
	return f
}

func (f *embeddedFleet) checkError(err error) {
	f.b.Helper()
	if err != nil {
		f.b.Fatal(err)
	}
}

func (f *embeddedFleet) startService(ctx context.Context, run func(context.Context) error) {
	f.services.Go(func() {
		if err := run(ctx); err != nil {
			f.b.Error(err)
		}
	})
}

func listEmbeddedMembers(role cluster.Role, region string, count int) (members []cluster.Member) {
	for index := range count {
		id := fmt.Sprintf("%s-%s-%d", role, region, index)
		members = append(members, cluster.Member{
			ID: cluster.NodeID(id), Role: role, Region: region, BootID: cluster.BootID(cluster.ComputeRendezvousScore("boot", cluster.NodeID(id))),
			PeerAddress: id + ":7070", PublicURL: "https://" + id + ".example.com", CapacityBps: 25e9,
		})
	}
	return members
}

func (f *embeddedFleet) startClient(ctx context.Context, self cluster.Member) (*metadata.Client, *peer.Network) {
	options, peerOptions := f.etcd.NewOptions(f.b, self), f.fabric.NewOptions(self.ID)
	options.DialMember = peerOptions.DialMember
	client, err := metadata.NewClient(options)
	f.checkError(err)
	peerOptions.Roster = client
	network := peer.NewNetwork(peerOptions)
	f.startService(ctx, network.Run)
	f.startService(ctx, client.Run)
	f.startService(ctx, func(ctx context.Context) error { return client.ServeRelay(ctx, network.Listen(metadata.RelayProtocol)) })
	return client, network
}

// startFeed runs the event feed of the directory node self.
func (f *embeddedFleet) startFeed(ctx context.Context, self cluster.Member, client *metadata.Client) {
	feed := events.NewFeed(events.Options{Self: self.ID, Roster: client, Store: client.EventStore, Logger: slog.Default()})
	f.startService(ctx, func(ctx context.Context) error {
		if client.WaitForRegistration(ctx) != nil {
			return nil //nolint:nilerr // The benchmark has ended.
		}
		return feed.Run(ctx)
	})
}

// waitForEventCount reports how long the feed takes to have expectedCount events.
func (f *embeddedFleet) waitForEventCount(client *metadata.Client, expectedCount int) {
	startedAt := time.Now()
	testwait.WaitUntil(f.b, fleetTimeout, func() error {
		page, err := client.ReadEvents(f.b.Context(), api.CursorLatest, 1)
		_, offset, _ := strings.Cut(page.Next, "-")
		if eventCount, _ := strconv.Atoi(offset); eventCount < expectedCount {
			return errors.Join(err, fmt.Errorf("the feed has %d events, expected %d", eventCount, expectedCount))
		}
		return nil
	})
	f.b.ReportMetric(time.Since(startedAt).Seconds(), "feed-lag-s")
}

func (f *embeddedFleet) waitForRosters(clients []*metadata.Client, members []cluster.Member) {
	for _, client := range clients {
		testwait.WaitUntil(f.b, fleetTimeout, func() error {
			for _, expected := range members {
				if member, _ := client.GetRoster().GetMember(expected.ID); !member.Live {
					return fmt.Errorf("a roster lacks %s", expected.ID)
				}
			}
			return nil
		})
	}
}

// measureEtcd reports the duration of run, and etcd's work in that time.
func (f *embeddedFleet) measureEtcd(run func()) {
	readCounters := func() map[string]float64 {
		node := f.GetNode(etcdID)
		return map[string]float64{
			"etcd-cpu-s":     readNodeMetric(f.b, node, "process_cpu_seconds_total"),
			"key-writes":     readNodeMetric(f.b, node, "etcd_mvcc_put_total") + readNodeMetric(f.b, node, "etcd_mvcc_delete_total"),
			"key-reads":      readNodeMetric(f.b, node, "etcd_mvcc_range_total"),
			"log-entries":    readNodeMetric(f.b, node, "etcd_server_proposals_committed_total"),
			"sent-messages":  readNodeMetric(f.b, node, "grpc_server_msg_sent_total"),
			"sent-megabytes": readNodeMetric(f.b, node, "etcd_network_client_grpc_sent_bytes_total") / 1e6,
		}
	}
	before, startedAt := readCounters(), time.Now()
	run()
	f.b.ReportMetric(time.Since(startedAt).Seconds(), "s")
	for unit, value := range readCounters() {
		f.b.ReportMetric(value-before[unit], unit)
	}
	f.b.ReportMetric(0, "ns/op")
}

// BenchmarkFleetStart starts all nodes within 5 s, and ends once each has the whole roster. Run it with -benchtime 1x.
func BenchmarkFleetStart(b *testing.B) {
	for _, nodeCount := range []int{300, 600, 1200} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			f, members := startEmbeddedFleet(b), listEmbeddedMembers(cluster.RoleServer, "fleet", nodeCount)
			f.measureEtcd(func() {
				clients, startedAt := make([]*metadata.Client, nodeCount), time.Now()
				for index, member := range members {
					time.Sleep(time.Until(startedAt.Add(5 * time.Second * time.Duration(index) / time.Duration(nodeCount))))
					clients[index], _ = f.startClient(b.Context(), member)
				}
				f.waitForRosters(clients, members)
			})
		})
	}
}

// emptyDelivery is the delivery path of a server without viewers.
type emptyDelivery struct{}

func (emptyDelivery) PublishPart(cluster.StreamLocation, *segment.Part)       {}
func (emptyDelivery) PublishSegment(cluster.StreamLocation, *segment.Segment) {}
func (emptyDelivery) PublishProof(cluster.StreamLocation, segment.Proof)      {}
func (emptyDelivery) WithdrawOrigin(string)                                   {}
func (emptyDelivery) IsIsolated() bool                                        { return false }

func (emptyDelivery) GetLocationHint(context.Context, string) cluster.StreamLocation {
	return cluster.StreamLocation{}
}

func (f *embeddedFleet) startIngest(ctx context.Context, self cluster.Member, client *metadata.Client, network *peer.Network) *streamlog.Service {
	const maxSegmentBytes = 1 << 20
	log, err := segmentlog.Open("log", segmentlog.Options{FS: memfs.New()})
	f.checkError(err)
	metrics, leases := prometheus.NewRegistry(), access.NewLeases(&accesstest.Policies{})
	f.services.Go(func() {
		if client.WaitForRegistration(ctx) == nil {
			leases.RenewFromEtcd(ctx, client.ConfirmAccessPolicy)
		}
	})
	service, err := streamlog.New(streamlog.Options{
		GetQueueDelay: func() time.Duration { return 0 }, IsSaturated: func() bool { return false },
		GetCPUUsage: func() cpu.Usage { return cpu.Usage{MaxCores: 1} },
		Self:        self, Network: network, Metadata: client, Leases: leases, Log: log, Origin: emptyDelivery{}, Locator: emptyDelivery{},
		Egress: egress.New(egress.Options{CapacityBps: self.CapacityBps, Metrics: metrics}), UploadBudget: requestbody.NewBudget(maxSegmentBytes),
		Suspensions: suspension.NewDetector(nil), MaxSegmentBytes: maxSegmentBytes, MaxBitrateBps: 6e6, Logger: slog.New(slog.DiscardHandler), Metrics: metrics,
	})
	f.checkError(err)
	f.startService(ctx, func(ctx context.Context) error {
		defer log.Close()
		return service.Run(ctx)
	})
	return service
}

// takeoverObserver is the watch of a directory node. It closes done once the expected number of
// streams have a later epoch than their first.
type takeoverObserver struct {
	moved         map[string]bool
	expectedCount int
	done          chan struct{}
}

func (o *takeoverObserver) RemoveStream(string) {}

func (o *takeoverObserver) SetStream(location cluster.StreamLocation) {
	if location.Epoch > 1 && !o.moved[location.Stream] {
		if o.moved[location.Stream] = true; len(o.moved) == o.expectedCount {
			close(o.done)
		}
	}
}

// BenchmarkRegionLoss stops 156 servers with 15,600 holder roles, and ends once the directory nodes know of
// all takeovers. Those are the share of one of five etcd members. The pause of etcd stands for an election. Run it with -benchtime 1x.
func BenchmarkRegionLoss(b *testing.B) {
	for _, pause := range []time.Duration{0, 1500 * time.Millisecond} {
		b.Run(fmt.Sprint("etcd-pause=", pause), func(b *testing.B) { measureRegionLoss(startEmbeddedFleet(b), pause) })
	}
}

func measureRegionLoss(f *embeddedFleet, pause time.Duration) {
	const streamCount, lostCount, survivorCount, directoryCount = 15_600, 156, 312, 9
	ctx := f.b.Context()
	lostContext, loseRegion := context.WithCancel(ctx)
	defer loseRegion()
	contexts := map[string]context.Context{"lost": lostContext, "surviving": ctx}
	members := append(listEmbeddedMembers(cluster.RoleServer, "lost", lostCount), listEmbeddedMembers(cluster.RoleServer, "surviving", survivorCount)...)
	var clients []*metadata.Client
	var services []*streamlog.Service
	for _, member := range members {
		client, network := f.startClient(contexts[member.Region], member)
		clients, services = append(clients, client), append(services, f.startIngest(contexts[member.Region], member, client, network))
	}
	f.waitForRosters(clients, members)

	var uploads errgroup.Group
	uploads.SetLimit(128)
	for index := range streamCount { // With two regions, each stream has one holder in each.
		uploads.Go(func() error {
			stream, server := fmt.Sprint("stream-", index), index*len(members)/streamCount
			key, err := clients[server].RotateKey(ctx, stream)
			if err == nil {
				_, err = services[server].UploadSegment(ctx, ingest.Upload{Stream: stream, Key: key, BroadcastID: "a", Body: []byte(stream)})
			}
			return err
		})
	}
	f.checkError(uploads.Wait())
	var observers []*takeoverObserver
	for _, member := range listEmbeddedMembers(cluster.RoleDirectory, "surviving", directoryCount) {
		client, _ := f.startClient(ctx, member)
		observer := &takeoverObserver{make(map[string]bool), streamCount, make(chan struct{})}
		f.startService(ctx, func(ctx context.Context) error { return client.WatchStreams(ctx, observer) })
		f.startFeed(ctx, member, client)
		f.checkError(client.WaitForRegistration(ctx))
		observers, clients = append(observers, observer), append(clients, client)
	}
	for _, client := range clients[len(members):] {
		f.checkError(client.WaitForStreamWatch(ctx))
	}
	f.waitForEventCount(clients[len(members)], streamCount)

	f.measureEtcd(func() {
		f.SignalNode(etcdID, syscall.SIGSTOP)
		loseRegion()
		time.Sleep(pause)
		f.SignalNode(etcdID, syscall.SIGCONT)
		for _, observer := range observers {
			select {
			case <-observer.done:
			case <-time.After(fleetTimeout):
				f.b.Fatalf("the takeovers have not ended within %v", fleetTimeout)
			}
		}
	})
	f.waitForEventCount(clients[len(members)], 2*streamCount)
}

// BenchmarkBroadcastStarts offers 30,000 key requests and first uploads at a fixed rate, and repeats those that fail.
// It has one etcd member's share of a full-scale fleet, and all five endpoints lead to that member. Run it with -benchtime 1x.
func BenchmarkBroadcastStarts(b *testing.B) {
	for _, rate := range []int{1500, 3000, 15_000} {
		b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) { measureBroadcastStarts(startEmbeddedFleet(b), rate) })
	}
}

func measureBroadcastStarts(f *embeddedFleet, startsPerSecond int) {
	const streamCount, serverCount, directoryCount, timeLimit = 30_000, 240, 9, time.Minute
	ctx := f.b.Context()
	f.etcd.Endpoints = slices.Repeat(f.etcd.Endpoints, 5)
	members := append(listEmbeddedMembers(cluster.RoleDirectory, "fleet", directoryCount), listEmbeddedMembers(cluster.RoleServer, "fleet", serverCount)...)
	var clients []*metadata.Client
	var services []*streamlog.Service
	for _, member := range members {
		client, network := f.startClient(ctx, member)
		clients = append(clients, client)
		f.services.Go(func() { client.WatchTakedowns(ctx, func(map[string]metadata.Takedown) {}) })
		if member.Role == cluster.RoleDirectory {
			f.startFeed(ctx, member, client)
			f.startService(ctx, func(ctx context.Context) error {
				return client.WatchStreams(ctx, &takeoverObserver{moved: make(map[string]bool)})
			})
		} else {
			f.services.Go(func() { client.WatchRaids(ctx, func(map[string]api.Raid) {}) })
			services = append(services, f.startIngest(ctx, member, client, network))
		}
	}
	f.waitForRosters(clients, members)
	time.Sleep(2 * store.FencingDelay)

	ctx, cancel := context.WithTimeout(ctx, timeLimit)
	defer cancel()
	repeatRequest := func(request func(context.Context) error) bool {
		for ok := true; ok; ok = timing.SleepFor(ctx, time.Second) {
			attempt, cancel := context.WithTimeout(ctx, 5*time.Second)
			err := request(attempt)
			if cancel(); err == nil {
				return true
			}
		}
		return false
	}
	var latencies eventLog[time.Duration]
	f.measureEtcd(func() {
		var starts sync.WaitGroup
		startedAt := time.Now()
		for index := range streamCount {
			dueAt := startedAt.Add(time.Duration(index) * time.Second / time.Duration(startsPerSecond))
			time.Sleep(time.Until(dueAt))
			starts.Go(func() {
				upload := ingest.Upload{Stream: fmt.Sprint("stream-", index), BroadcastID: "a", Body: []byte{1}}
				if repeatRequest(func(ctx context.Context) (err error) {
					upload.Key, err = clients[index%directoryCount].RotateKey(ctx, upload.Stream)
					return err
				}) && repeatRequest(func(ctx context.Context) error {
					_, err := services[index%serverCount].UploadSegment(ctx, upload)
					return err
				}) {
					latencies.appendEvent(time.Since(dueAt))
				}
			})
		}
		starts.Wait()
	})
	sorted := slices.Sorted(slices.Values(latencies.listEvents()))
	f.waitForEventCount(clients[0], len(sorted))
	f.b.ReportMetric(float64(len(sorted)), "started")
	if len(sorted) > 0 {
		f.b.ReportMetric(sorted[len(sorted)*99/100].Seconds(), "p99-s")
	}
}
