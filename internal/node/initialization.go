package node

import (
	"context"
	"net/http"
	"os"
	"path/filepath"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/recovery"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

// HasJoinedCluster reports whether the server of dataDirectory has ever registered in etcd.
func HasJoinedCluster(dataDirectory string) bool {
	_, err := os.Stat(filepath.Join(dataDirectory, positionFileName))
	return err == nil
}

// waitForInitialization returns once etcd has a generation or ctx ends. While etcd is empty, it answers
// every public request with recovery.ErrUninitialized, which names the missing command.
func (m *member) waitForInitialization(ctx context.Context) error {
	uninitialized, joined := m.metadata.GetInitializationChannels()
	ctx, cancel := withCancelOnClose(ctx, joined)
	defer cancel()
	select {
	case <-ctx.Done():
		return nil
	case <-uninitialized:
	}
	listener, err := openListener(ctx, m.Environment, "listen", m.publicAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	refuseRequest := func(writer http.ResponseWriter, request *http.Request) {
		api.SetPlaybackHeaders(writer.Header())
		m.signer.RenewOnRefusal(writer.Header(), request.URL, recovery.ErrUninitialized) // A restarted cluster has viewers.
		api.WriteError(writer, recovery.ErrUninitialized)
	}
	return httpserver.Serve(ctx, listener, http.HandlerFunc(refuseRequest), httpserver.Options{TLSConfig: m.publicTLS, Logger: m.Logger})
}
