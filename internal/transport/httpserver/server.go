package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/host"
	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/congestion"
)

const (
	maxHeaderBytes = 16 << 10
	// readHeaderTimeout also covers the TLS handshake, with its wait for admission.
	readHeaderTimeout = 10 * time.Second
	// readTimeout and writeTimeout bound one request. A handler may set its own deadlines.
	readTimeout  = 60 * time.Second
	writeTimeout = 90 * time.Second
	idleTimeout  = 30 * time.Second
	// shutdownTimeout exceeds the hold time of a long poll.
	shutdownTimeout  = 3 * time.Second
	acceptRetryDelay = 20 * time.Millisecond
	warningInterval  = 10 * time.Second
)

// Options configures Serve.
type Options struct {
	// TLSConfig is nil for plain HTTP.
	TLSConfig *tls.Config
	// CongestionControl, unless empty, is the algorithm of the connections with distant clients.
	CongestionControl string
	// Connections must be unused. If it is nil, any idle connection may be replaced at the limit.
	Connections *ConnectionTable
	// CPUQueue admits TLS handshakes. Serve runs it until its connections have closed, and creates it if it is nil.
	CPUQueue *cpu.Queue
	Logger   *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
	// UploadShutdown may be nil.
	UploadShutdown *UploadShutdown
}

// UploadShutdown lets the running PUT and POST requests of a server that is stopping continue after shutdownTimeout.
type UploadShutdown struct {
	// Aborted is closed to end those requests.
	Aborted <-chan struct{}
	// ReportStop is called once the server has no other request.
	ReportStop func()
}

// server is the state of one call of Serve.
type server struct {
	Options
	handler    http.Handler
	stopping   <-chan struct{}
	handshakes *handshakeQueue
	workers    *workerQueue
	standard   *standardServer
	pipelining *standardServer // See mayPipelineUploads.
	pipes      *pipeCache
	open       sync.WaitGroup // Counts the connections.
	warningLog rate.Sometimes
}

// Serve answers HTTP/1.1 requests on listener until ctx ends. It then closes listener, gives
// running requests shutdownTimeout to finish, closes their connections and returns nil. See also UploadShutdown.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, options Options) (err error) {
	host.GrowDescriptorTable()
	if options.CPUQueue == nil {
		options.CPUQueue = cpu.NewQueue()
	}
	s := &server{
		Options: options, handler: handler, stopping: ctx.Done(), handshakes: newHandshakeQueue(options.CPUQueue, options.Metrics),
		pipes: newPipeCache(), warningLog: rate.Sometimes{Interval: warningInterval},
	}
	if s.Connections == nil {
		if s.Connections, err = NewConnectionTable(0, nil); err != nil {
			return err
		}
	}
	if s.TLSConfig != nil {
		s.TLSConfig = s.completeTLSConfig()
		setBacklog(listener, backlogPerProcessor*cpu.GetProcessorLimit())
	}
	if s.workers, err = newWorkerQueue(); err != nil {
		return err
	}
	adoptedCount := newAdoptionCounter(s.Metrics)
	s.standard = newStandardServer(s, listener.Addr(), adoptedCount, false)
	s.pipelining = newStandardServer(s, listener.Addr(), adoptedCount, true)

	// These loops outlast ctx, for the connections that are still finishing.
	loopContext, stopLoops := context.WithCancel(context.WithoutCancel(ctx))
	loops, loopContext := errgroup.WithContext(loopContext)
	loops.Go(func() error { return s.CPUQueue.Run(loopContext) })
	loops.Go(func() error { s.Connections.expireConnections(loopContext); return nil })
	loops.Go(func() error { s.standard.serveConnections(loopContext); return nil })
	loops.Go(func() error { s.pipelining.serveConnections(loopContext); return nil })
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	context.AfterFunc(loopContext, func() { listener.Close() })

	if err = s.acceptConnections(ctx, listener); ctx.Err() != nil {
		err = nil
	} else {
		s.UploadShutdown = nil // The caller needs the error at once.
	}
	s.closeConnections()
	s.workers.Close()
	stopLoops()
	return errors.Join(loops.Wait(), err)
}

func (s *server) acceptConnections(ctx context.Context, listener net.Listener) error {
	for acceptCount := uint(1); ; acceptCount++ {
		if acceptCount%acceptsPerStep == 0 {
			s.handshakes.waitUntilEmpty(ctx)
		}
		socket, err := listener.Accept()
		if err != nil {
			if errors.Is(err, net.ErrClosed) || !timing.SleepFor(ctx, acceptRetryDelay) {
				return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
			}
			s.warningLog.Do(func() { s.Logger.Warn("cannot accept a connection", "error", err) })
			continue
		}
		if s.TLSConfig != nil && isDisconnected(socket) {
			s.handshakes.abandonedCount.Inc()
			socket.Close()
			continue
		}
		accepted := s.newConnection(socket)
		accepted.estimateGuard = congestion.SetAlgorithmIfDistant(socket, s.CongestionControl)
		if evicted := s.Connections.addConnection(accepted); evicted != nil {
			evicted.abortConnection()
			s.warningLog.Do(func() {
				s.Logger.Warn("closing unused connections; raise the limit of open files", "max_connections", s.Connections.maxCount)
			})
		}
		go accepted.startConnection()
	}
}

func (s *server) closeConnections() {
	s.standard.SetKeepAlivesEnabled(false)
	s.Connections.drainConnections(stateIdle)
	closed := make(chan struct{})
	go func() {
		s.open.Wait()
		close(closed)
	}()
	_ = timing.WaitForChange(context.Background(), closed, shutdownTimeout) // The context never ends.
	if uploads := s.UploadShutdown; uploads != nil {
		for _, c := range s.Connections.listConnections(stateNew, stateActive) {
			if !c.isUploading.Load() {
				c.abortConnection()
			}
		}
		uploads.ReportStop()
		select {
		case <-closed:
		case <-uploads.Aborted:
		}
	}
	s.Connections.drainConnections(stateNew, stateActive)
}
