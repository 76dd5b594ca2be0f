// Package client publishes to, watches and administers a Bitlark cluster over its public HTTP
// API. Publisher and Viewer fail over between nodes without help from their caller.
//
// # Host names
//
// With the default Transport, each new connection to a host name goes to its next address, and after 250 ms without an
// answer also to the one after that. A 5xx other than no-capacity or slow-link ends the connections to such a name.
// With another Transport, give one URL for each node. A Viewer's Transport should call the httptrace hooks GetConn,
// ConnectDone, TLSHandshakeDone, GotConn and Got1xxResponse.
//
// # Retries of a Publisher
//
// After an acknowledgement, the next upload goes straight to the stream's owner. After a broken connection or a 503,
// the Publisher repeats the request at the fallbacks that the owner has named, and then at its URLs. Repeated 503s slow
// it to one attempt in 2 s. It requests /healthz of an https backup every 20 s, which keeps a connection open for a
// failover.
//
// An upload without progress is hedged: the same request also goes to the next node, after twice the recent
// acknowledgement time, from 0.4 to 1 s, or up to 4 s if the owner itself has been slow. The older attempt stays open.
// The newer is replaced after 2.5 s without progress, and then after twice as long each time.
//
// After 429 or stream-busy, the Publisher waits for Retry-After. After broadcast-ended, it starts a new broadcast with
// the same segment, and after broadcast-interrupted with the next. After any other 409 it uses the next index.
// PublishParts keeps up to eight parts in flight.
package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/transport/congestion"
)

// Problem is an error response of the cluster. Extract it from an error with errors.As.
type Problem = api.Problem

// ErrClosed is returned by a Viewer or Publisher after Close.
var ErrClosed = errors.New("client is closed")

const (
	// maxDocumentBytes limits the JSON response bodies that the client reads.
	maxDocumentBytes = 4 << 20
	minBackoff       = 50 * time.Millisecond
	maxBackoff       = time.Second
	maxRetryAfter    = time.Minute
)

func validateBaseURLs(baseURLs []string) error {
	_, err := parseOrigins(baseURLs)
	return err
}

func joinURL(baseURL, path string) string {
	return strings.TrimSuffix(baseURL, "/") + path
}

func selectTransport(transport http.RoundTripper) http.RoundTripper {
	if transport != nil {
		return transport
	}
	if base, isStandard := http.DefaultTransport.(*http.Transport); isStandard {
		return newRotatingTransport(base)
	}
	return http.DefaultTransport
}

// selectPublisherTransport is selectTransport for uploads, which CUBIC would slow below the bitrate on a path that loses packets.
func selectPublisherTransport(transport http.RoundTripper) http.RoundTripper {
	selected := selectTransport(transport)
	if rotating, isRotating := selected.(rotatingTransport); isRotating && transport == nil {
		rotating.MaxIdleConnsPerHost = api.MaxPartsInFlight // Parts are acknowledged in batches, and a new connection starts slowly.
		dial := rotating.rotation.dial
		rotating.rotation.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := dial(ctx, network, address)
			return congestion.GuardConnection(connection, congestion.DefaultAlgorithm), err
		}
	}
	return selected
}

// discardBody reads a short body to its end, which keeps the connection reusable.
func discardBody(response *http.Response) {
	if response.ContentLength != 0 {
		_, _ = io.CopyN(io.Discard, response.Body, maxDocumentBytes) // An error only costs the connection.
	}
}

func decodeDocument(response *http.Response, document any) error {
	defer discardBody(response)
	if err := json.NewDecoder(io.LimitReader(response.Body, maxDocumentBytes)).Decode(document); err != nil {
		return fmt.Errorf("decode body of status %d: %w", response.StatusCode, err)
	}
	return nil
}

// readProblem converts an error response, which may come from a proxy, to a Problem.
func readProblem(response *http.Response) *Problem {
	problem := &Problem{}
	if decodeDocument(response, problem) != nil {
		problem = &Problem{Detail: "the response has no problem document"}
	}
	problem.Status = response.StatusCode
	problem.Title = http.StatusText(response.StatusCode)
	if seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 31); err == nil {
		problem.RetryAfter = min(time.Duration(seconds)*time.Second, maxRetryAfter)
	}
	return problem
}

// isTransient reports whether another node, or the same node later, may accept the request.
func isTransient(err error) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	return !isProblem || problem.Status >= http.StatusInternalServerError || problem.Status == http.StatusRequestTimeout
}

func getRetryAfter(err error) time.Duration {
	if problem, isProblem := errors.AsType[*Problem](err); isProblem {
		return problem.RetryAfter
	}
	return 0
}

// computeBackoff returns the jittered delay after failureCount consecutive failures. The first
// two failures are retried at once, because the retry goes to another node.
func computeBackoff(failureCount int) time.Duration {
	if failureCount <= 2 {
		return 0
	}
	limit := min(minBackoff<<min(failureCount-3, 8), maxBackoff)
	return limit/2 + rand.N(limit/2)
}

// stripURL removes the URL, which may contain a token, from an error of package url or http.
func stripURL(err error) error {
	if urlError, isURLError := errors.AsType[*url.Error](err); isURLError {
		return urlError.Err
	}
	return err
}
