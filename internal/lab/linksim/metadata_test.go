package linksim

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/host/ports"
	"bitlark.example/bitlark/internal/host/subprocess"
	"bitlark.example/bitlark/internal/metadata/etcdserver"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/transport/credentials"
)

const memberVariable = "LINKSIM_TEST_MEMBER"

type memberSettings struct {
	Proxy     MetadataProxy
	Region    int
	Directory string
}

// runMember runs one etcd member behind the proxy. SIGUSR1 partitions it and SIGUSR2 heals it.
func runMember(t *testing.T, encodedSettings string) {
	var settings memberSettings
	requireNoError(t, json.Unmarshal([]byte(encodedSettings), &settings))
	t.Chdir(settings.Directory)
	emulator := (&testNetwork{t: t}).newEmulator(Endpoint{Kind: KindMetadata, Region: settings.Region})
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)
	go func() {
		for received := range signals {
			emulator.SetPartition(Partition{Inbound: received == syscall.SIGUSR1, Outbound: received == syscall.SIGUSR1})
		}
	}()
	var initialCluster []string
	for name := range settings.Proxy.PeerAddresses {
		initialCluster = append(initialCluster, name+"="+GetMetadataPeerURL(name))
	}
	proxy := settings.Proxy
	go func() { t.Error(emulator.ProxyMetadata(t.Context(), proxy)) }()
	member, err := etcdserver.StartMember(config.Metadata{
		Common: config.Common{ID: proxy.Name}, DataDir: settings.Directory, InitialCluster: strings.Join(initialCluster, ","),
		ClientListenURL: "http://" + proxy.EtcdClientAddress, ClientURL: "http://" + proxy.ClientAddress,
		PeerListenURL: GetMetadataPeerURL(proxy.Name), PeerURL: GetMetadataPeerURL(proxy.Name),
	}, credentials.Secrets{[]byte("test secret")}, emulator.Dial)
	requireNoError(t, err)
	t.Error(<-member.Err())
}

func TestEtcdPeerTrafficIsDelayedAndPartitioned(t *testing.T) {
	if encodedSettings := os.Getenv(memberVariable); encodedSettings != "" {
		runMember(t, encodedSettings)
		return
	}
	var allocator ports.Allocator
	t.Cleanup(allocator.Close)
	allocateAddress := func() string {
		address, err := allocator.AllocateAddress()
		requireNoError(t, err)
		return address
	}
	peerAddresses := map[string]string{"first": allocateAddress(), "second": allocateAddress()}
	var isolated *subprocess.Process
	var clientAddress string // Of the member that is not cut off.
	for region, name := range []string{"first", "second"} {
		settings := memberSettings{MetadataProxy{name, peerAddresses, allocateAddress(), allocateAddress()}, region, t.TempDir()}
		encodedSettings, err := json.Marshal(settings)
		requireNoError(t, err)
		argv := []string{"env", memberVariable + "=" + string(encodedSettings), os.Args[0], "-test.run=^" + t.Name() + "$"}
		process, err := subprocess.StartProcess(argv, filepath.Join(settings.Directory, "log"))
		requireNoError(t, err)
		t.Cleanup(func() { subprocess.StopProcesses(0, process) })
		if isolated = process; region == 0 {
			clientAddress = settings.Proxy.ClientAddress
		}
	}
	emulator := (&testNetwork{t: t}).newEmulator(Endpoint{Kind: KindServer})
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{clientAddress}, DialOptions: []grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) { return emulator.Dial(ctx, address) }),
	}})
	requireNoError(t, err)
	defer client.Close()
	putKey := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := client.Put(ctx, "key", "value")
		return err
	}

	testwait.WaitUntil(t, time.Minute, putKey)
	startedAt := time.Now()
	testwait.WaitUntil(t, time.Minute, putKey)
	if elapsed := time.Since(startedAt); elapsed < remoteRoundTrip-2*earlyTolerance {
		t.Errorf("a commit across regions took %v, expected at least %v", elapsed, remoteRoundTrip)
	}
	requireNoError(t, isolated.Signal(syscall.SIGUSR1))
	testwait.WaitUntil(t, time.Minute, func() error {
		if putKey() == nil {
			return errors.New("a put succeeded without a quorum")
		}
		return nil
	})
	requireNoError(t, isolated.Signal(syscall.SIGUSR2))
	testwait.WaitUntil(t, time.Minute, putKey)
}
