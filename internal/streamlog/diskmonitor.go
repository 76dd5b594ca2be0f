package streamlog

import (
	"context"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// A working disk gets a test write of minProbeBytes in each diskProbeInterval, so a server without streams reports a fault too.
	diskProbeInterval = 10 * time.Second
	minProbeBytes     = 4096
	// A faulty disk gets one of a segment's size in each faultProbeInterval.
	faultProbeInterval = time.Second
)

// GetDiskFault returns what is wrong with this server's disk, such as "is full", or "".
func (s *Service) GetDiskFault() (fault string) {
	s.runWithNodeLock(func(node *ownership.Node, _ time.Time) { fault = node.GetDiskFault() })
	return fault
}

// MonitorDisk keeps GetDiskFault current while no segment is written, until ctx ends.
func (s *Service) MonitorDisk(ctx context.Context) error {
	var probedAt time.Time
	for timing.SleepFor(ctx, faultProbeInterval) {
		byteCount := minProbeBytes
		if s.GetDiskFault() != "" {
			s.runWithNodeLock(func(node *ownership.Node, _ time.Time) { byteCount = max(byteCount, node.GetLatestBodyBytes()) })
		} else if time.Since(probedAt) < diskProbeInterval {
			continue
		}
		probedAt = time.Now()
		s.probeDisk(ctx, byteCount)
	}
	return nil
}

// probeDisk returns when ctx ends. No system call can cancel the write, so its goroutine may outlast the Service.
func (s *Service) probeDisk(ctx context.Context, byteCount int) {
	results := make(chan error, 1)
	go func() { results <- s.options.Log.ProbeDisk(byteCount) }()
	for isDone := false; !isDone; {
		err := ownership.ErrDiskStalled
		select {
		case err = <-results:
			isDone = true
		case <-time.After(ownership.ReadStallTimeout):
		case <-ctx.Done():
			return
		}
		s.runWithNodeLock(func(node *ownership.Node, now time.Time) { node.HandleDiskProbe(now, err) })
	}
}
