package node

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

const (
	// minFinishTime is what the requests of a stopping node get even after its drain-timeout.
	minFinishTime = 3 * time.Second
	// maxFinishTime covers the body of an upload and its save. It is below the default TimeoutStopSec of systemd.
	maxFinishTime = 60 * time.Second
)

// Frontend has the public listeners of a process and its running uploads, which outlast a restart within that process.
type Frontend struct {
	// running has one unit for each HTTP server that has not returned.
	running *semaphore.Weighted

	mu        sync.Mutex
	listeners map[string]net.Listener // By the key of their setting.
}

// NewFrontend returns a Frontend without listeners.
func NewFrontend() *Frontend {
	return &Frontend{running: semaphore.NewWeighted(math.MaxInt64), listeners: make(map[string]net.Listener)}
}

func (f *Frontend) hasListener(key string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.listeners[key] != nil
}

func (f *Frontend) closeListeners() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, listener := range f.listeners {
		listener.Close()
	}
	clear(f.listeners)
}

// requestServers are the HTTP servers on which one run of a node receives the requests of clients.
type requestServers struct {
	*Frontend
	isKept bool

	// accepting ends when the node closes its listeners, and uploading when it aborts its uploads.
	accepting, uploading        context.Context
	stopAccepting, abortUploads context.CancelFunc
}

// newRequestServers takes nil for a node that does not run again.
func newRequestServers(ctx context.Context, kept *Frontend) *requestServers {
	s := &requestServers{Frontend: cmp.Or(kept, NewFrontend()), isKept: kept != nil}
	s.accepting, s.stopAccepting = context.WithCancel(ctx)
	s.uploading, s.abortUploads = context.WithCancel(context.WithoutCancel(ctx))
	return s
}

// borrowListener returns the listener of the setting key, for which it may call listen. It returns nil after finishRequests.
func (s *requestServers) borrowListener(key string, listen func() (net.Listener, error)) (net.Listener, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.accepting.Err() != nil {
		return nil, nil
	}
	listener := s.listeners[key]
	if listener == nil {
		var err error
		if listener, err = listen(); err != nil {
			return nil, fmt.Errorf("%s: %w", key, err)
		}
	}
	socket, isSocket := listener.(socketListener)
	if !isSocket || !s.isKept {
		return listener, nil
	}
	s.listeners[key] = listener
	return &borrowedListener{socketListener: socket}, nil
}

// serveRequests is httpserver.Serve, but also ends at finishRequests. It returns once only uploads are running.
func (s *requestServers) serveRequests(ctx context.Context, listener net.Listener, handler http.Handler, options httpserver.Options) error {
	if s.running.Acquire(s.accepting, 1) != nil {
		return listener.Close()
	}
	accepting, cancel := context.WithCancel(s.accepting) // It must end before the socket is closed.
	context.AfterFunc(ctx, cancel)
	results := make(chan error, 2)
	options.UploadShutdown = &httpserver.UploadShutdown{Aborted: s.uploading.Done(), ReportStop: func() { results <- nil }}
	go func() {
		defer s.running.Release(1)
		defer cancel()
		results <- httpserver.Serve(accepting, listener, handler, options)
	}()
	return <-results
}

func (s *requestServers) waitForServers(ctx context.Context) {
	if s.running.Acquire(ctx, math.MaxInt64) == nil {
		s.running.Release(math.MaxInt64)
	}
}

// endRun follows the stop of the services. If the node runs again, its listeners stay open and its uploads continue.
func (s *requestServers) endRun(runsAgain bool) {
	if s.stopAccepting(); runsAgain {
		time.AfterFunc(api.InitializationSectionTimeout, s.abortUploads)
		return
	}
	s.closeListeners()
	s.abortUploads()
}

// finishRequests closes the public listeners, and waits for up to timeout until the running requests have ended.
func (m *member) finishRequests(ctx context.Context, timeout time.Duration) {
	m.requests.stopAccepting()
	m.requests.closeListeners()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	m.requests.waitForServers(ctx)
	m.waitForDetachedFiles(ctx)
}
