package validation

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync"

	"bitlark.example/bitlark/internal/lab/labtls"
	"bitlark.example/bitlark/internal/lab/workload"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

// serverGroup serves fixed responses through the product's listener.
type serverGroup struct {
	access     workload.Access
	identity   *labtls.Identity // Nil for plain HTTP.
	goroutines sync.WaitGroup
}

// startServers serves segmentBody and its playlists at serverURL until ctx ends. Joins start at entryURL.
func (g *serverGroup) startServers(ctx context.Context, bed testbed, segmentBody []byte) (serverURL, entryURL string, err error) {
	if g.access.UsesTLS() {
		if g.identity, err = labtls.DeriveIdentity(rand.Text()); err != nil {
			return "", "", err
		}
	}
	mux := http.NewServeMux()
	for path, body := range map[string][]byte{
		"/":                    segmentBody,
		"/hls/show/index.m3u8": []byte("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=6000000\nmedia.m3u8\n"),
		"/hls/show/media.m3u8": []byte("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:1\n#EXTINF:2,\n1.ts\n"),
	} {
		mux.HandleFunc(path, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
			_, _ = writer.Write(body)
		})
	}
	serverURL, err = g.startServer(ctx, bed.listenServer, bed.serverAddress, mux)
	if err != nil || g.access.EntersAtServers() {
		return serverURL, serverURL, err
	}
	entryURL, err = g.startServer(ctx, bed.listenDirectory, bed.directoryAddress, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.Redirect(writer, request, serverURL+request.URL.Path, http.StatusTemporaryRedirect)
	}))
	return serverURL, entryURL, err
}

func (g *serverGroup) startServer(ctx context.Context, listen func(string) (net.Listener, error), address string, handler http.Handler) (string, error) {
	listener, err := listen(address)
	if err != nil {
		return "", err
	}
	options := httpserver.Options{Logger: slog.Default()}
	if g.identity != nil {
		options.TLSConfig = &tls.Config{Certificates: []tls.Certificate{g.identity.Certificate}}
	}
	g.goroutines.Go(func() { _ = httpserver.Serve(ctx, listener, handler, options) }) // A failure shows as a failed fetch.
	return g.access.FormatURL(listener.Addr().String()), nil
}
