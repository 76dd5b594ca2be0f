package directory

import (
	"errors"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

var errCutOff = errors.New("the cluster has running servers, and this directory node reaches none")

// recordReachability runs in each placement.PlanInterval, so the node's own pause adds no time.
func (s *Service) recordReachability() {
	isCutOff := false
	for _, server := range s.options.Metadata.GetRoster().ListMembers(cluster.RoleServer, cluster.AllRegions) {
		if s.isHealthy(server.ID, reportGrace) {
			isCutOff = false
			break
		}
		isCutOff = isCutOff || server.Live
	}
	if isCutOff {
		s.cutOffTickCount.Add(1)
	} else {
		s.cutOffTickCount.Store(0)
	}
}

func (s *Service) getCutOffTime() time.Duration {
	return time.Duration(s.cutOffTickCount.Load()) * placement.PlanInterval
}

// CheckReachability returns an error while the node can forward nothing, so that a proxy prefers another node.
func (s *Service) CheckReachability() error {
	if s.getCutOffTime() > reportGrace {
		return errCutOff
	}
	return nil
}
