package client

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"iter"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/transport/hedgeddial"
	"bitlark.example/bitlark/internal/transport/http1"
)

// connectionAttemptDelay is the wait for one address before the next is dialed too, as in Happy Eyeballs.
const connectionAttemptDelay = 250 * time.Millisecond

// addressRotation opens each connection to a host name at the address after that of the previous one. A
// net.Dialer always starts at the first, where the kernel of a paused node accepts every connection, and a lost host costs seconds.
type addressRotation struct {
	dial       dialFunc
	lookUpHost func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mu            sync.Mutex // Guards lastAddresses.
	lastAddresses map[string]netip.Addr
	// sharedNames has each host name that had several addresses of one family at its last dial.
	sharedNames sync.Map
}

// rotatingTransport is the default transport of a client.
type rotatingTransport struct {
	*http.Transport
	rotation *addressRotation
}

func newRotatingTransport(base *http.Transport) rotatingTransport {
	transport := http1.CloneTransport(base)
	rotation := &addressRotation{dial: transport.DialContext, lookUpHost: net.DefaultResolver.LookupNetIP, lastAddresses: map[string]netip.Addr{}}
	if rotation.dial == nil {
		rotation.dial = new(net.Dialer).DialContext
	}
	transport.DialContext = rotation.dialNextAddress
	return rotatingTransport{transport, rotation}
}

// RoundTrip closes the idle connections after a 5xx from a name with several addresses, so that the retry reaches another
// node. Every node would repeat a refusal for capacity or for a slow link, so those cost no handshake.
func (t rotatingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err != nil || response.StatusCode < http.StatusInternalServerError {
		return response, err
	}
	if _, isShared := t.rotation.sharedNames.Load(request.URL.Hostname()); !isShared {
		return response, nil
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxDocumentBytes)) // The status is valid without a document.
	response.Body.Close()
	var problem Problem
	if json.Unmarshal(body, &problem) != nil || !isGeneralRefusal(&problem) {
		t.CloseIdleConnections()
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// dialNextAddress starts a dial to one more address after each failure and each connectionAttemptDelay, and returns the first connection.
func (r *addressRotation) dialNextAddress(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address) // The dial reports a malformed address.
	preferred, others := r.listAddresses(ctx, host)
	if len(preferred) == 0 {
		return r.dial(ctx, network, address)
	}
	if r.sharedNames.Delete(host); len(preferred) > 1 {
		r.sharedNames.Store(host, nil)
	}
	addresses := slices.Concat(preferred, others)
	r.setLastAddress(host, addresses[0])
	connection, index, err := hedgeddial.RaceDials(ctx, len(addresses), connectionAttemptDelay, func(ctx context.Context, index int) (net.Conn, error) {
		return r.dial(ctx, network, net.JoinHostPort(addresses[index].String(), port))
	})
	if err == nil {
		r.setLastAddress(host, addresses[index])
	}
	return connection, err
}

func (r *addressRotation) setLastAddress(host string, address netip.Addr) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lastAddresses[host] = address
}

// listAddresses returns the addresses of host in the family of its last connection, from the one after that
// connection's, and those of the other family. Before any connection it starts with the resolver's first.
func (r *addressRotation) listAddresses(ctx context.Context, host string) (preferred, others []netip.Addr) {
	resolved, _ := r.lookUpHost(ctx, "ip", host) // The dial of the name reports a failure.
	if len(resolved) == 0 {
		return nil, nil
	}
	r.mu.Lock()
	last, isKnown := r.lastAddresses[host]
	r.mu.Unlock()
	if !isKnown {
		last = resolved[0].Unmap()
	}
	for _, address := range resolved {
		if address = address.Unmap(); address.Is4() == last.Is4() {
			preferred = append(preferred, address)
		} else {
			others = append(others, address)
		}
	}
	if len(preferred) == 0 {
		preferred, others = others, nil
	}
	slices.SortFunc(preferred, netip.Addr.Compare)
	preferred = slices.Compact(preferred)
	index, isFound := slices.BinarySearchFunc(preferred, last, netip.Addr.Compare)
	if isFound && isKnown {
		index++
	}
	return slices.Concat(preferred[index:], preferred[:index]), others
}

// listNodeURLs yields each of baseURLs once for each node that transport reaches by its host name.
func listNodeURLs(ctx context.Context, transport http.RoundTripper, baseURLs []string) iter.Seq[string] {
	rotating, isRotating := transport.(rotatingTransport)
	return func(yield func(string) bool) {
		for _, baseURL := range baseURLs {
			if !yield(baseURL) {
				return
			}
			if parsed, err := url.Parse(baseURL); err == nil && isRotating {
				addresses, _ := rotating.rotation.listAddresses(ctx, parsed.Hostname())
				for range len(addresses) - 1 {
					if !yield(baseURL) {
						return
					}
				}
			}
		}
	}
}

// closeDefaultTransport closes the idle connections of a transport that selectTransport has created.
func closeDefaultTransport(transport http.RoundTripper) {
	if rotating, isDefault := transport.(rotatingTransport); isDefault {
		rotating.CloseIdleConnections()
	}
}
