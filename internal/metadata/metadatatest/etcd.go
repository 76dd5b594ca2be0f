// Package metadatatest runs a real etcd cluster inside a test process.
package metadatatest

import (
	"context"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/host/ports"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/etcdserver"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/transport/credentials"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// Etcd is a running etcd cluster with the cluster's TLS identity.
type Etcd struct {
	Secrets   credentials.Secrets
	Endpoints []string
	// IsExternal is that of the clients' options.
	IsExternal bool
	// StopMember has one function for each endpoint.
	StopMember []func()
	// Members and Settings have the latest process of each endpoint, and its settings.
	Members  []*etcdserver.Member
	Settings []config.Metadata
}

// StartEtcd runs memberCount members of an initialized cluster until the test ends.
func StartEtcd(t testing.TB, memberCount int) *Etcd {
	t.Helper()
	etcd := StartEmptyEtcd(t, memberCount)
	maintenance, err := metadata.NewMaintenance(etcd.NewOptions(t, cluster.Member{}))
	if err != nil {
		t.Fatal(err)
	}
	defer maintenance.Close()
	// An election can outlast one request.
	testwait.WaitUntil(t, time.Minute, func() error { return maintenance.EnsureInitialized(t.Context()) })
	return etcd
}

// StartEmptyEtcd runs memberCount members until the test ends.
func StartEmptyEtcd(t testing.TB, memberCount int) *Etcd {
	t.Helper()
	var allocator ports.Allocator
	t.Cleanup(allocator.Close)
	allocateURL := func() string {
		address, err := allocator.AllocateAddress()
		if err != nil {
			t.Fatal(err)
		}
		return "https://" + address
	}
	members := make([]config.Metadata, memberCount)
	var initialCluster []string
	for index := range members {
		clientURL, peerURL := allocateURL(), allocateURL()
		members[index] = config.Metadata{
			Common:  config.Common{ID: "metadata-" + strconv.Itoa(index)},
			DataDir: t.TempDir(), ClientListenURL: clientURL, ClientURL: clientURL, PeerListenURL: peerURL, PeerURL: peerURL,
		}
		initialCluster = append(initialCluster, members[index].ID+"="+peerURL)
	}
	etcd := &Etcd{
		Secrets: credentials.Secrets{[]byte("test secret")}, Settings: members,
		StopMember: make([]func(), memberCount), Members: make([]*etcdserver.Member, memberCount),
	}
	for index := range members {
		members[index].InitialCluster = strings.Join(initialCluster, ",")
		if err := etcd.StartMember(t, index); err != nil {
			t.Fatal(err)
		}
		etcd.Endpoints = append(etcd.Endpoints, members[index].ClientURL)
	}
	return etcd
}

// StartMember runs the stopped member index with e.Settings[index] until the test ends.
func (e *Etcd) StartMember(t testing.TB, index int) error {
	member, err := etcdserver.StartMember(e.Settings[index], e.Secrets, dialTCP)
	if err == nil {
		e.Members[index], e.StopMember[index] = member, sync.OnceFunc(member.Close)
		t.Cleanup(e.StopMember[index])
	}
	return err
}

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// NewOptions returns the options of a client of e.
func (e *Etcd) NewOptions(t testing.TB, self cluster.Member) metadata.Options {
	t.Helper()
	identity, err := e.Secrets.NewClusterTLS()
	if err != nil {
		t.Fatal(err)
	}
	return metadata.Options{
		Self: self, Endpoints: e.Endpoints, TLS: identity, Logger: slog.New(slog.DiscardHandler), Dial: dialTCP, IsExternal: e.IsExternal,
	}
}

// StartClient registers self and runs its client until the test ends.
func (e *Etcd) StartClient(t testing.TB, self cluster.Member) *metadata.Client {
	t.Helper()
	return StartClient(t, e.NewOptions(t, self))
}

// StartClient registers options.Self and runs its client until the test ends.
func StartClient(t testing.TB, options metadata.Options) *metadata.Client {
	t.Helper()
	client, err := metadata.NewClient(options)
	if err != nil {
		t.Fatal(err)
	}
	peertest.StartService(t, client.Run)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := client.WaitForRegistration(ctx); err != nil {
		t.Fatal(err)
	}
	return client
}
