package node

import (
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/transport/rawsocket"
)

// Environment holds the dependencies that the lab replaces. The zero value is the production one.
type Environment struct {
	// Dial opens every connection to another node and to etcd.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Listen opens the public and the internal listener.
	Listen func(address string) (net.Listener, error)
	// Policy is the routing policy of a directory node.
	Policy placement.PolicyFactory
	// FairShare is egress.Options.FairShare.
	FairShare bool
	// MaxRandomDelay is egress.Options.MaxRandomDelay.
	MaxRandomDelay time.Duration
	// HasEmbeddedEtcd is true if the endpoints are those of metadata nodes although they lack TLS, as in the lab.
	HasEmbeddedEtcd bool
	// StopRequested is closed to make a node hand over its work, finish its requests and return.
	StopRequested <-chan struct{}
	// Files is shared by all runs of one process.
	Files *LoadedFiles
	// Frontend is shared by all runs of one process. If it is nil, each run closes its listeners.
	Frontend *Frontend
	Logger   *slog.Logger
	// Metrics, if nil, is a new registry that also has the metrics of the process and of the Go runtime.
	Metrics *prometheus.Registry
}

func (e Environment) applyDefaults(id string) Environment {
	if e.Dial == nil {
		e.Dial = dialTCP
	}
	if e.Listen == nil {
		e.Listen = rawsocket.ListenTCP
	}
	if e.Policy == nil {
		e.Policy = func(self cluster.Member) placement.Policy {
			return placement.NewPolicy(self, placement.DefaultSettings())
		}
	}
	if e.Files == nil {
		e.Files = new(LoadedFiles)
	}
	if e.Logger == nil {
		e.Logger = slog.Default()
	}
	e.Logger = e.Logger.With("node", id)
	if e.Metrics == nil {
		e.Metrics = prometheus.NewRegistry()
		e.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	}
	return e
}

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	return rawsocket.DialTCP(ctx, new(net.Dialer), address)
}
