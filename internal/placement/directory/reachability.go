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
