package directory

import (
	"errors"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

var errPartitioned = errors.New("the cluster has running servers, and this directory node reaches none")

// recordReachability runs in each placement.PlanInterval, so the node's own pause adds no time.
func (s *Service) recordReachability() {
	s.recordSummaryAge()
	isPartitioned := false
	for _, server := range s.options.Metadata.GetRoster().ListMembers(cluster.RoleServer, cluster.AllRegions) {
		if s.isHealthy(server.ID, reportGrace) {
			isPartitioned = false
			break
		}
		isPartitioned = isPartitioned || server.Live
	}
	if isPartitioned {
		s.partitionedTickCount.Add(1)
	} else {
		s.partitionedTickCount.Store(0)
	}
}

func (s *Service) getPartitionedTime() time.Duration {
	return time.Duration(s.partitionedTickCount.Load()) * placement.PlanInterval
}

// CheckReachability returns an error while the node can forward nothing, so that a proxy prefers another node.
func (s *Service) CheckReachability() error {
	if s.getPartitionedTime() > reportGrace {
		return errPartitioned
	}
	return nil
}

// recordSummaryAge counts nothing beside a single other region, which has as probably failed as this one is cut off.
func (s *Service) recordSummaryAge() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.summaryTimes) > 0 && len(s.listSummaryRegions(s.options.Metadata.GetRoster())) > 1 {
		s.summaryAgeTickCount.Add(1)
	} else {
		s.summaryAgeTickCount.Store(0)
	}
}

// lacksSummaries reports whether every other region has missed two summaries.
func (s *Service) lacksSummaries() bool {
	return time.Duration(s.summaryAgeTickCount.Load())*placement.PlanInterval > 2*placement.SummaryInterval
}

// lacksReports reports whether the server of current has stopped reporting. Like expireSessions, it counts planning rounds.
func (s *Service) lacksReports(current *session) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Duration(current.silentRoundCount)*placement.PlanInterval > placement.ReportTimeout
}
