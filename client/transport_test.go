package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"syscall"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// fakeNode handles the requests for one host.
type fakeNode func(request *http.Request) (*http.Response, error)

// fakeTransport routes requests to fake nodes by host. Other hosts refuse the connection.
type fakeTransport struct {
	nodes map[string]fakeNode

	mu       sync.Mutex
	requests []*http.Request
}

func (f *fakeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	f.mu.Lock()
	f.requests = append(f.requests, request.Clone(request.Context()))
	node := f.nodes[request.URL.Host]
	f.mu.Unlock()
	if node == nil {
		return nil, syscall.ECONNREFUSED
	}
	return node(request)
}

func (f *fakeTransport) setNode(host string, node fakeNode) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.nodes[host] = node
}

func (f *fakeTransport) listURLs() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	var urls []string
	for _, request := range f.requests {
		urls = append(urls, request.URL.String())
	}
	return urls
}

func buildResponse(write func(http.ResponseWriter)) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	write(recorder)
	return recorder.Result(), nil
}

func hangRequest(request *http.Request) (*http.Response, error) {
	<-request.Context().Done()
	return nil, context.Cause(request.Context())
}

func newRedirectingNode(host string) fakeNode {
	return func(request *http.Request) (*http.Response, error) {
		return buildResponse(func(writer http.ResponseWriter) {
			writer.Header().Set("Location", "http://"+host+request.URL.RequestURI())
			writer.WriteHeader(http.StatusTemporaryRedirect)
		})
	}
}

func newRejectingNode(status int, problemType api.ProblemType, retryAfter time.Duration) fakeNode {
	return func(*http.Request) (*http.Response, error) {
		return buildResponse(func(writer http.ResponseWriter) {
			api.WriteError(writer, api.NewProblem(status, problemType, "rejected by the test").WithRetryAfter(retryAfter))
		})
	}
}

// serveNextSegment returns the segment after the after parameter, or segment 10 for a join.
func serveNextSegment(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodDelete {
		return buildResponse(func(writer http.ResponseWriter) { writer.WriteHeader(http.StatusNoContent) })
	}
	number := uint64(10)
	if after, err := strconv.ParseUint(request.URL.Query().Get(api.QueryAfter), 10, 64); err == nil {
		number = after + 1
	}
	body := fmt.Sprintf("%s %d", request.URL.Path, number)
	return buildResponse(func(writer http.ResponseWriter) {
		header := writer.Header()
		header.Set(api.HeaderSegment, strconv.FormatUint(number, 10))
		header.Set(api.HeaderServer, request.URL.Host)
		header.Set(api.HeaderDigest, api.FormatDigest(sha256.Sum256([]byte(body))))
		header.Set("Link", fmt.Sprintf(`<%s?after=%d&token=%s>; rel="next"`, request.URL.Path, number, request.URL.Host))
		_, _ = io.WriteString(writer, body)
	})
}

// newSequenceNode uses each of nodes once, and the last one for all further requests.
func newSequenceNode(nodes ...fakeNode) fakeNode {
	var mu sync.Mutex
	return func(request *http.Request) (*http.Response, error) {
		mu.Lock()
		node := nodes[0]
		if len(nodes) > 1 {
			nodes = nodes[1:]
		}
		mu.Unlock()
		return node(request)
	}
}

func buildBaseURLs(hosts ...string) []string {
	var baseURLs []string
	for _, host := range hosts {
		baseURLs = append(baseURLs, "http://"+host)
	}
	return baseURLs
}
