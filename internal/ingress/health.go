package ingress

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"bitlark.example/bitlark/internal/timing"
)

const (
	probeTimeout = 2 * time.Second
	// probeInterval applies while the cluster answers, and probeRetryInterval otherwise.
	probeInterval      = 2 * time.Second
	probeRetryInterval = 200 * time.Millisecond
)

// lookUpHost is a variable for tests.
var lookUpHost = net.DefaultResolver.LookupHost

// MonitorCluster probes the directory nodes for CheckHealth, until ctx ends.
func (s *Service) MonitorCluster(ctx context.Context) error {
	for interval := time.Duration(0); timing.SleepFor(ctx, interval); {
		err := s.probeDirectories(ctx)
		s.clusterError.Store(&err)
		if interval = probeInterval; err != nil {
			interval = probeRetryInterval
		}
	}
	return nil
}

func (s *Service) probeDirectories(ctx context.Context) error {
	var problems []error
	for _, baseURL := range s.options.DirectoryURLs {
		for _, transport := range s.listProbeTransports(ctx, baseURL) {
			err := probeDirectory(ctx, transport, baseURL)
			if err == nil {
				return nil
			}
			problems = append(problems, err)
		}
	}
	return fmt.Errorf("no node of directory-urls is healthy: %w", errors.Join(problems...))
}

// listProbeTransports returns a transport for each address of the host of baseURL. The default one would
// always dial the first, where the kernel of a paused node accepts the connection.
func (s *Service) listProbeTransports(ctx context.Context, baseURL string) (transports []http.RoundTripper) {
	base, isStandard := http.DefaultTransport.(*http.Transport)
	parsed, err := url.Parse(baseURL)
	if s.options.Transport != nil || !isStandard || err != nil {
		return []http.RoundTripper{s.options.Transport}
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	addresses, _ := lookUpHost(ctx, parsed.Hostname()) // The probe reports a failure, unless a proxy resolves the name.
	if len(addresses) < 2 {
		return []http.RoundTripper{base}
	}
	for _, address := range addresses {
		transport := base.Clone()
		transport.DialContext = func(ctx context.Context, network, target string) (net.Conn, error) {
			if host, port, _ := net.SplitHostPort(target); host == parsed.Hostname() { // Otherwise it is a proxy.
				target = net.JoinHostPort(address, port)
			}
			return (&net.Dialer{Timeout: probeTimeout}).DialContext(ctx, network, target)
		}
		transports = append(transports, transport)
	}
	return transports
}

func probeDirectory(ctx context.Context, transport http.RoundTripper, baseURL string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL, nil)
	if err != nil {
		return err
	}
	request.URL.Path = "/healthz"
	request.Close = true // A timeout would not close a lost HTTP/2 connection.
	response, err := (&http.Client{Transport: transport, Timeout: probeTimeout}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err = io.Copy(io.Discard, response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s has the status %d", request.URL, response.StatusCode)
	}
	return err
}

// CheckHealth returns why a new encoder should go to another ingress, or nil.
func (s *Service) CheckHealth() error {
	if s.GetBroadcastCount() >= s.options.MaxBroadcastCount {
		return fmt.Errorf("%w of %d broadcasts", ErrOverloaded, s.options.MaxBroadcastCount)
	}
	return *s.clusterError.Load()
}

// GetBroadcastCount returns the number of encoders that are publishing.
func (s *Service) GetBroadcastCount() int { return int(s.broadcastCount.Load()) }

func (s *Service) registerHealthMetrics() {
	factory := promauto.With(s.options.Metrics)
	factory.NewGauge(prometheus.GaugeOpts{Name: "bitlark_ingress_max_broadcasts", Help: "The setting max-broadcasts."}).Set(float64(s.options.MaxBroadcastCount))
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "bitlark_ingress_cluster_reachable", Help: "1 while a node of directory-urls is healthy."}, func() float64 {
		if *s.clusterError.Load() != nil {
			return 0
		}
		return 1
	})
}
