package linksim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"
)

// MetadataProxy describes how to put an embedded etcd member behind emulated links.
//
// etcd accepts no dialer for its peer traffic, so each member's peer URL is GetMetadataPeerURL:
// a Unix socket relative to the working directory. Every member's process has its own working
// directory, in which etcd listens on its own socket and the proxy listens on those of the others.
type MetadataProxy struct {
	// Name is this member's key in PeerAddresses.
	Name string
	// PeerAddresses maps the name of every member to the host:port of its emulated peer port.
	PeerAddresses map[string]string
	// ClientAddress is the host:port that other nodes dial.
	ClientAddress string
	// EtcdClientAddress is the private host:port on which etcd listens for clients.
	EtcdClientAddress string
}

// GetMetadataPeerURL returns the peer URL that etcd listens on and advertises for member name.
func GetMetadataPeerURL(name string) string { return "unix://" + getPeerSocketPath(name) }

func getPeerSocketPath(name string) string { return name + ":2380" } // etcd requires host:port.

type dialFunc func(ctx context.Context) (net.Conn, error)

type forwardFunc func(ctx context.Context, listener net.Listener, dial dialFunc) error

// ProxyMetadata forwards the client and peer traffic of one etcd member until ctx ends.
func (e *Emulator) ProxyMetadata(ctx context.Context, proxy MetadataProxy) error {
	group, ctx := errgroup.WithContext(ctx)
	startProxy := func(listen func(string) (net.Listener, error), address string, forward forwardFunc, dial dialFunc) {
		group.Go(func() error {
			listener, err := listen(address)
			if err != nil {
				return fmt.Errorf("proxy etcd member %s: %w", proxy.Name, err)
			}
			return forward(ctx, listener, dial)
		})
	}
	startProxy(e.Listen, proxy.ClientAddress, forwardConnections, func(ctx context.Context) (net.Conn, error) {
		return DialTCP(ctx, proxy.EtcdClientAddress)
	})
	for name, address := range proxy.PeerAddresses {
		if name == proxy.Name {
			startProxy(e.Listen, address, forwardConnections, func(ctx context.Context) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "unix", getPeerSocketPath(name))
			})
			continue
		}
		startProxy(listenUnix, getPeerSocketPath(name), forwardRequests, func(ctx context.Context) (net.Conn, error) {
			return e.Dial(ctx, address)
		})
	}
	return group.Wait()
}

// listenUnix replaces the socket file that a killed process has left at path.
func listenUnix(path string) (net.Listener, error) {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return net.Listen("unix", path)
}

// forwardRequests reuses connections, as etcd does over TCP. Over a Unix socket it opens one for each
// lease renewal that it forwards to its leader.
func forwardRequests(ctx context.Context, listener net.Listener, dial dialFunc) error {
	const etcdIdleConnectionLimit = 1024
	transport := &http.Transport{
		DialContext:         func(context.Context, string, string) (net.Conn, error) { return dial(ctx) },
		MaxIdleConnsPerHost: etcdIdleConnectionLimit, DisableCompression: true,
	}
	defer transport.CloseIdleConnections()
	server := &http.Server{Handler: &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "http", request.In.Host
		},
		Transport: transport, ErrorLog: log.New(io.Discard, "", 0),
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }, // It closes the connection.
	}}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(listener); ctx.Err() == nil {
		return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
	}
	return nil
}

func forwardConnections(ctx context.Context, listener net.Listener, dial dialFunc) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections.Go(func() {
		<-ctx.Done()
		listener.Close()
	})
	for {
		incoming, err := listener.Accept()
		if err != nil {
			select {
			case <-ctx.Done():
				return nil
			default:
				return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
			}
		}
		connections.Go(func() { forwardConnection(ctx, incoming, dial) })
	}
}

// forwardConnection copies both directions until either ends. The two ends see a failure as a
// closed connection.
func forwardConnection(ctx context.Context, incoming net.Conn, dial dialFunc) {
	defer incoming.Close()
	outgoing, err := dial(ctx)
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	var copies sync.WaitGroup
	for _, pair := range [][2]net.Conn{{incoming, outgoing}, {outgoing, incoming}} {
		copies.Go(func() {
			_, _ = io.Copy(pair[0], pair[1])
			cancel()
		})
	}
	<-ctx.Done()
	cancel()
	incoming.Close()
	outgoing.Close()
	copies.Wait()
}
