package ingress

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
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
		err := s.probeDirectory(ctx, baseURL)
		if err == nil {
			return nil
		}
		problems = append(problems, err)
	}
	return fmt.Errorf("no node of directory-urls is healthy: %w", errors.Join(problems...))
}

func (s *Service) probeDirectory(ctx context.Context, baseURL string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL, nil)
	if err != nil {
		return err
	}
	request.URL.Path = "/healthz"
	request.Close = true // A timeout would not close a lost HTTP/2 connection.
	response, err := (&http.Client{Transport: s.options.Transport, Timeout: probeTimeout}).Do(request)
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
