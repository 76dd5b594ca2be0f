package load

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/runner/wire"
	"bitlark.example/bitlark/internal/lab/workload"
)

const handoverTimeout = 5 * time.Second

// handover passes a viewer to a worker on the host of its server. See plan.Spec.ColocateViewers.
type handover struct {
	Viewer workload.Viewer
	// Location is that of the directory node's redirect.
	Location string
}

// handoverLinks holds the connections to other workers, each of which opens at its first use.
type handoverLinks map[string]func() (net.Conn, error) // By the public address of a server on that worker's host.

// startHandovers sets w.handoverLinks, and runs the viewers that other workers send until the load ends.
func (w *worker) startHandovers(ctx context.Context) error {
	self := w.plan.GetWorkerEndpoint(w.config.Index)
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", self.GetListenAddress(0))
	if err != nil {
		return fmt.Errorf("listen for the viewers of other workers: %w", err)
	}
	closeAtEnd := func(socket io.Closer) {
		w.clients.Go(func() {
			w.clock.SleepUntil(ctx, w.plan.GetEndTime())
			socket.Close()
		})
	}
	w.clients.Go(func() {
		closeAtEnd(listener)
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			closeAtEnd(socket)
			w.clients.Go(func() { w.receiveViewers(ctx, json.NewDecoder(socket)) })
		}
	})
	w.handoverLinks = make(handoverLinks)
	for worker, serverAddresses := range w.plan.ListHandoverTargets(w.config.Index) {
		connect := sync.OnceValues(func() (net.Conn, error) {
			dialer := net.Dialer{Timeout: handoverTimeout, KeepAlive: -1}
			socket, err := dialer.DialContext(ctx, "tcp", w.plan.GetWorkerEndpoint(worker).GetAddress(0))
			if err == nil {
				closeAtEnd(socket)
			}
			return socket, err
		})
		for _, address := range serverAddresses {
			w.handoverLinks[address] = connect
		}
	}
	return nil
}

func (w *worker) receiveViewers(ctx context.Context, decoder *json.Decoder) {
	for {
		var received handover
		if decoder.Decode(&received) != nil {
			return // The report counts the viewers that did not arrive.
		}
		w.meter.recordHandovers(-1)
		w.clients.Go(func() { w.runViewer(ctx, received.Viewer, received.Location) })
	}
}

// colocateViewer sends the first request of viewer. It runs the viewer itself unless another worker takes it.
func (w *worker) colocateViewer(ctx context.Context, viewer workload.Viewer) {
	transport := wire.NewTransport(w.newDialer(viewer.Region, linksim.ReferenceRateBps))
	transport.Shared = w.rampConnections
	lookupURL := w.buildLookupURL(w.directories.GetURLs(viewer.Region, viewer.Index)[0], viewer.Stream, viewer.Region)
	sent := handover{Viewer: viewer}
	if response, err := requestHeaders(ctx, transport, lookupURL, time.Now().Add(lookupTimeout)); err == nil {
		sent.Location = response.location
	} else {
		w.meter.recordRetry("viewer", err)
	}
	if transport.Close(); w.handoverLinks.sendViewer(sent) {
		w.meter.recordHandovers(1)
	} else {
		w.runViewer(ctx, viewer, sent.Location)
	}
}

func (l handoverLinks) sendViewer(sent handover) (isSent bool) {
	server, err := url.Parse(sent.Location)
	if err != nil || l[server.Host] == nil {
		return false
	}
	socket, err := l[server.Host]()
	// Each message is one Write, which a TCP connection does not interleave with another.
	return err == nil && socket.SetWriteDeadline(time.Now().Add(handoverTimeout)) == nil && json.NewEncoder(socket).Encode(sent) == nil
}

// redirectReplay answers the first request of a viewer with the redirect that colocateViewer has received for it.
type redirectReplay struct {
	base       http.RoundTripper
	location   string
	isReplayed atomic.Bool
}

func (r *redirectReplay) RoundTrip(request *http.Request) (*http.Response, error) {
	if r.isReplayed.Swap(true) {
		return r.base.RoundTrip(request)
	}
	return &http.Response{StatusCode: http.StatusTemporaryRedirect, Header: http.Header{"Location": {r.location}}, Body: http.NoBody, Request: request}, nil
}
