package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/host/ports"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func buildMetadataSettings(t *testing.T) config.Metadata {
	t.Helper()
	var allocator ports.Allocator
	t.Cleanup(allocator.Close)
	allocateURL := func() string {
		address, err := allocator.AllocateAddress()
		if err != nil {
			t.Fatal(err)
		}
		return "http://" + address
	}
	directory, clientURL, peerURL := t.TempDir(), allocateURL(), allocateURL()
	settings := config.Metadata{
		Common:  config.Common{ID: "new", Listen: "127.0.0.1:0", SecretFile: filepath.Join(directory, "secret")},
		DataDir: directory, ClientListenURL: clientURL, ClientURL: clientURL, PeerListenURL: peerURL, PeerURL: peerURL,
	}
	if err := os.WriteFile(settings.SecretFile, []byte("cluster-secret-0123456789\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	return settings
}

func TestJoiningMetadataNodeStopsWhileItsPeerIsSilent(t *testing.T) {
	checkError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	silentPeer, err := net.Listen("tcp", "127.0.0.1:0")
	checkError(err)
	defer silentPeer.Close()
	settings := buildMetadataSettings(t)
	settings.JoinExisting, settings.InitialCluster = true, "new="+settings.PeerURL+",silent=http://"+silentPeer.Addr().String()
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

// propagatingContext is canceled, but has not canceled its children yet.
type propagatingContext struct {
	context.Context
	isCanceled *atomic.Bool
}

func (c propagatingContext) Err() error {
	if c.isCanceled.Load() {
		return context.Canceled
	}
	return nil
}

func TestMetadataNodeReportsItsClosedListenerOnlyWithoutAStop(t *testing.T) {
	for _, isStopped := range []bool{true, false} {
		ctx, settings := propagatingContext{t.Context(), new(atomic.Bool)}, buildMetadataSettings(t)
		listener, err := net.Listen("tcp", settings.Listen)
		if err != nil {
			t.Fatal(err)
		}
		result := make(chan error, 1)
		go func() {
			result <- RunMetadata(ctx, settings, Environment{Logger: slog.New(slog.DiscardHandler), Listen: func(string) (net.Listener, error) { return listener, nil }})
		}()
		testwait.WaitUntil(t, time.Minute, func() error {
			response, err := http.Get("http://" + listener.Addr().String() + "/healthz")
			if err != nil {
				return err
			}
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				return fmt.Errorf("/healthz = %d, expected 200", response.StatusCode)
			}
			return nil
		})
		ctx.isCanceled.Store(isStopped)
		listener.Close()
		if err := <-result; (err == nil) != isStopped {
			t.Errorf("RunMetadata = %v with isStopped = %t, expected nil exactly after a stop", err, isStopped)
		}
	}
}
