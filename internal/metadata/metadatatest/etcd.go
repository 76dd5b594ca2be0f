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
	"bitlark.example/bitlark/internal/credentials"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/etcdserver"
	"bitlark.example/bitlark/internal/peer/peertest"
	"bitlark.example/bitlark/internal/ports"
)

// Etcd is a running etcd cluster with the cluster's TLS identity.
type Etcd struct {
	Secrets   credentials.Secrets
	Endpoints []string
	// StopMember has one function for each endpoint.
	StopMember []func()
}

// StartEtcd runs memberCount members until the test ends.
func StartEtcd(t testing.TB, memberCount int) *Etcd {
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
	etcd := &Etcd{Secrets: credentials.Secrets{[]byte("test secret")}}
	for _, settings := range members {
		settings.InitialCluster = strings.Join(initialCluster, ",")
		member, err := etcdserver.StartMember(settings, etcd.Secrets)
		if err != nil {
			t.Fatal(err)
		}
		stop := sync.OnceFunc(member.Close)
		t.Cleanup(stop)
		etcd.Endpoints = append(etcd.Endpoints, settings.ClientURL)
		etcd.StopMember = append(etcd.StopMember, stop)
	}
	return etcd
}

// NewOptions returns the options of a client of e.
func (e *Etcd) NewOptions(t testing.TB, self cluster.Member) metadata.Options {
	t.Helper()
	identity, err := e.Secrets.NewClusterTLS()
	if err != nil {
		t.Fatal(err)
	}
	return metadata.Options{
		Self: self, Endpoints: e.Endpoints, TLS: identity, Logger: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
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
