package node

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/timing"
)

// repairWarningTime leaves the rest of a repair's 60 s for a takeover and TCP's slow start on a long path.
const repairWarningTime = 40 * time.Second

const (
	diskCheckInterval = 250 * time.Millisecond
	// diskFaultHoldTime bounds the rate at which an unsteady disk changes the roster, which every node follows.
	diskFaultHoldTime = 5 * time.Second
)

// storageMonitor has what a server needs to report the conditions that endanger its segments.
type storageMonitor struct {
	dataDirectory string
	scheduler     *egress.Scheduler
}

func (s *server) monitorStorage(dataDirectory string, scheduler *egress.Scheduler) {
	s.storage = storageMonitor{dataDirectory, scheduler}
	s.addServices(s.ingest.MonitorDisk, s.publishDiskFault)
	s.addFlagGauge("disk_fault", "1 while the disk of data-dir is full, read-only, failing or stalled.", func() bool { return s.checkDisk() != nil })
	s.addGauge("repair_estimate_seconds", "Link time that this server needs for the repair after the loss of its largest partner.", nil,
		func() float64 { return s.estimateRepairTime().Seconds() })
}

// publishDiskFault keeps cluster.Member.HasDiskFault current until ctx ends.
func (s *server) publishDiskFault(ctx context.Context) error {
	var failedAt time.Time
	for isPublished := false; timing.WaitForTick(ctx, diskCheckInterval); {
		if s.checkDisk() != nil {
			failedAt = time.Now()
		}
		if hasFault := time.Since(failedAt) < diskFaultHoldTime; hasFault != isPublished {
			s.metadata.SetDiskFault(hasFault)
			isPublished = hasFault
		}
	}
	return nil
}

func (s *server) estimateRepairTime() time.Duration {
	return s.storage.scheduler.EstimateRepairTime(s.ingest.EstimateLargestRepairBytes())
}

// checkDisk omits the path from its error, because /healthz is public.
func (s *server) checkDisk() error {
	if fault := s.ingest.GetDiskFault(); fault != "" {
		return fmt.Errorf("the disk of server %s %s", s.self.ID, fault)
	}
	return nil
}

func (s *server) checkDiskAndHealth() error { return cmp.Or(s.checkDisk(), s.checkHealth()) }

// getRunningState returns the state of a server that neither drains nor recovers.
func (s *server) getRunningState() api.NodeState {
	state := s.keyring.GetState()
	if state == api.NodeServing && s.checkDisk() != nil {
		return api.NodeDiskFault
	}
	return state
}

// ListWarnings implements admin.Server.
func (s *server) ListWarnings() []string {
	warnings := s.member.ListWarnings()
	if fault := s.ingest.GetDiskFault(); fault != "" {
		warnings = append(warnings, fmt.Sprintf("the disk of data-dir %s %s", s.storage.dataDirectory, fault))
	}
	if s.estimateRepairTime() > repairWarningTime {
		warnings = append(warnings, fmt.Sprintf(
			"a repair after the loss of one partner needs over %v of the link, and may take over 60s; add servers or capacity", repairWarningTime))
	}
	return warnings
}
