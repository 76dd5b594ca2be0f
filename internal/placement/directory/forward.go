package directory

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/transport/fairshare"
	"bitlark.example/bitlark/internal/transport/httpserver"
	"bitlark.example/bitlark/internal/transport/requestbody"
)

// HTTPProtocol is the peer protocol on which each server serves its public routes.
const HTTPProtocol = "http"

// headerClientAddress has the address of a forwarded request's client. Only a listener of HTTPProtocol may trust it.
const headerClientAddress = "Bitlark-Client-Address"

// NewForwardedHandler returns the handler of HTTPProtocol. It gives next the client's address as RemoteAddr, so the clients
// of one directory node do not share the limits of one address.
func NewForwardedHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if address, err := netip.ParseAddr(request.Header.Get(headerClientAddress)); err == nil {
			request.RemoteAddr = netip.AddrPortFrom(address, 0).String()
		}
		next.ServeHTTP(writer, request)
	})
}

const (
	// maxForwardedRequests bounds the concurrent uploads, and separately the playback requests.
	maxForwardedRequests = 4096
	// revocationTimeout is how long a request that has lost its slot can take to end, before its connection is closed.
	revocationTimeout = time.Second
	// bodyTimeout bounds the transfer of a response body to the client.
	bodyTimeout = 30 * time.Second
	// keyCheckTimeout bounds the early check of a stream key. The server decides if it times out.
	keyCheckTimeout = 300 * time.Millisecond
)

var errNoSlot = fmt.Errorf("directory node is already forwarding %d such requests", maxForwardedRequests)

// forwarder passes requests that only a server can answer to a healthy server.
type forwarder struct {
	*Service
	transport *http.Transport
	bodies    *requestbody.Reader
	// Playback needs no key, so it must not be able to take the slots of uploads.
	playbackSlots, uploadSlots *fairshare.Pool
	startRefusals              startRefusals
}

func newForwarder(service *Service) *forwarder {
	return &forwarder{
		Service:       service,
		transport:     service.options.Network.NewHTTPTransport(HTTPProtocol),
		bodies:        requestbody.NewReader(service.options.Metadata, keyCheckTimeout, service.options.MaxSegmentBytes, requestbody.NewBudget(service.options.MaxSegmentBytes)),
		playbackSlots: fairshare.NewPool(maxForwardedRequests),
		uploadSlots:   fairshare.NewPool(maxForwardedRequests),
	}
}

// handlePlayback forwards a window fetch or a leave, which any server can answer.
func (f *forwarder) handlePlayback(writer http.ResponseWriter, request *http.Request) {
	request = httpserver.AllowHalfClose(request)
	err := f.useSlot(f.playbackSlots, request, func(request *http.Request, stream string) error {
		if err := f.checkNotTakenDown(stream, request.PathValue("number")); err != nil {
			return err
		}
		return f.forwardRequest(writer, request, stream, nil)
	})
	if err != nil {
		if number, parseErr := strconv.ParseUint(request.PathValue("number"), 10, 63); parseErr == nil && f.options.ReportFetch != nil {
			f.options.ReportFetch(request.PathValue("stream"), number, err)
		}
		api.SetPlaybackHeaders(writer.Header())
		api.WriteError(writer, err)
	}
}

// handleUpload buffers the body, so that it can try another server. It outlives its client,
// because ffmpeg closes its socket right after the body.
func (f *forwarder) handleUpload(response http.ResponseWriter, request *http.Request) {
	writer := &refusableWriter{ResponseWriter: response}
	request = request.Clone(context.WithoutCancel(request.Context()))
	request.Header.Set(api.HeaderRequestID, strconv.FormatUint(rand.Uint64(), 10))
	err := f.useSlot(f.uploadSlots, request, func(request *http.Request, stream string) error {
		if request.PathValue("file") == "" {
			return f.bodies.UseBody(writer, request, stream, api.GetBearerToken(request.Header), func(body []byte) error {
				return f.forwardRequest(writer, request, stream, body)
			})
		}
		err := f.forwardHLSFile(writer, request, stream)
		// ffmpeg does not read the response. A client without a key must not be able to fill the log.
		problem, isProblem := errors.AsType[*api.Problem](err)
		if err != nil && (!isProblem || problem.Status != http.StatusUnauthorized) {
			f.options.Logger.Warn("HLS ingest rejected a file", "stream", stream, "error", err)
		}
		return err
	})
	if err != nil {
		f.options.Uploads.RecordRejection(request, err)
		api.WriteError(writer, err)
	}
}

// useSlot calls use with the stream of request while it holds one of slots. The context of use's request ends if another
// client gets the slot.
func (f *forwarder) useSlot(slots *fairshare.Pool, request *http.Request, use func(request *http.Request, stream string) error) error {
	stream, err := api.GetStreamName(request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	stopAbort := func() bool { return false }
	defer func() { stopAbort() }()
	release := slots.AcquireSlot(fairshare.NewAddressClient(f.getClientAddress(request)), func() {
		cancel(errNoSlot)
		stopAbort = time.AfterFunc(revocationTimeout, func() { httpserver.AbortRequest(ctx) }).Stop // No context ends a blocked read or write.
	})
	if release == nil {
		return errNoSlot
	}
	defer release()
	if err = use(request.WithContext(ctx), stream); err != nil && errors.Is(context.Cause(ctx), errNoSlot) {
		return errNoSlot
	}
	return err
}

// getClientAddress returns the zero Addr if the address is unknown.
func (f *forwarder) getClientAddress(request *http.Request) netip.Addr {
	if f.options.GetClientAddress == nil {
		return netip.Addr{}
	}
	return f.options.GetClientAddress(request)
}

// forwardRequest returns an error only if it has written nothing.
func (f *forwarder) forwardRequest(writer http.ResponseWriter, request *http.Request, stream string, body []byte) (err error) {
	if err := waitForClose(request.Context(), f.warm); err != nil {
		return err
	}
	needsEtcd := request.PathValue("file") != ""
	servers := f.listServers(stream, needsEtcd)
	// ffmpeg repeats nothing, so its files go to a server, which repeats them.
	isStart := request.Method == http.MethodPut && !needsEtcd && f.findLocation(stream) == nil
	if isStart {
		if servers, err = f.startRefusals.filterServers(stream, servers); err != nil {
			return err
		}
	}
	proxy := httputil.ReverseProxy{
		Rewrite: func(proxied *httputil.ProxyRequest) {
			proxied.Out.Header.Del("Expect")
			proxied.Out.Header.Set(headerClientAddress, f.getClientAddress(request).String())
		},
		Transport: &failoverTransport{f, servers, body, needsEtcd, isStart},
		ModifyResponse: func(*http.Response) error {
			_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(bodyTimeout)) // It fails only on a closed connection.
			return nil
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, cause error) { err = cause },
		ErrorLog:     slog.NewLogLogger(f.options.Logger.Handler(), slog.LevelDebug),
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	proxy.ServeHTTP(writer, request.WithContext(ctx))
	return err
}
