package node

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/ports"
)

func TestJoiningMetadataNodeStopsWhileItsPeerIsSilent(t *testing.T) {
	checkError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var allocator ports.Allocator
	t.Cleanup(allocator.Close)
	allocateURL := func() string {
		address, err := allocator.AllocateAddress()
		checkError(err)
		return "http://" + address
	}
	silentPeer, err := net.Listen("tcp", "127.0.0.1:0")
	checkError(err)
	defer silentPeer.Close()
	directory, clientURL, peerURL := t.TempDir(), allocateURL(), allocateURL()
	settings := config.Metadata{
		Common:  config.Common{ID: "new", Listen: "127.0.0.1:0", SecretFile: filepath.Join(directory, "secret")},
		DataDir: directory, ClientListenURL: clientURL, ClientURL: clientURL, PeerListenURL: peerURL, PeerURL: peerURL,
		JoinExisting: true, InitialCluster: "new=" + peerURL + ",silent=http://" + silentPeer.Addr().String(),
	}
	checkError(os.WriteFile(settings.SecretFile, []byte("cluster-secret-0123456789\n"), 0o600))
	ctx, stop := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- RunMetadata(ctx, settings, Environment{Logger: slog.New(slog.DiscardHandler)}) }()
	request, err := silentPeer.Accept()
	checkError(err)
	defer request.Close()
	stop()
	select {
	case err := <-result:
		checkError(err)
	case <-time.After(8 * time.Second): // etcd waits 10 s for each peer.
		t.Fatal("the node has not stopped")
	}
}
