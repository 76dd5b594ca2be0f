package directory

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/placement/backbone"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
)

// explainStream returns nil if the policy has no explanation. It requires s.mutex.
func (s *Service) explainStream(stream string) *directorypb.StreamPlan {
	explainer, _ := s.options.Policy.(placement.Explainer)
	if explainer == nil {
		return nil
	}
	plan := explainer.ExplainStream(time.Now(), s.random, stream)
	if plan == nil {
		return nil
	}
	return &directorypb.StreamPlan{
		ReplicaTarget: int64(plan.ReplicaTarget), Surging: plan.IsSurging, JoinTarget: string(plan.JoinTarget), JoinStartsReplica: plan.JoinStartsReplica,
	}
}

func describePlan(roster *cluster.Roster, region, rendition string, response *directorypb.ListResponse) api.RegionPlan {
	plan := response.Plan
	described := api.RegionPlan{
		Region: region, Rendition: rendition, ReplicaTarget: int(plan.ReplicaTarget), Surging: plan.Surging,
		JoinTarget: plan.JoinTarget, JoinRegion: roster.GetRegion(cluster.NodeID(plan.JoinTarget)), JoinStartsReplica: plan.JoinStartsReplica,
	}
	for _, replica := range response.Replicas {
		described.ViewerCount += int(replica.ViewerCount)
		described.ReplicaCount++
	}
	return described
}

func (s *Service) listInboundLinks() []backbone.LinkLoad {
	explainer, _ := s.options.Policy.(placement.Explainer)
	if explainer == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return explainer.ListInboundLinks()
}

// ListLinkWarnings names the links into this region that placement has not relieved.
func (s *Service) ListLinkWarnings() (warnings []string) {
	for _, link := range s.listInboundLinks() {
		if link.IsCongested {
			warnings = append(warnings, fmt.Sprintf("most copies from %s to %s are late; check that link, and declare its capacity in region-links", link.Region, s.options.Self.Region))
		} else if link.CapacityBps > 0 && link.SaveBps+link.CopyBps > link.CapacityBps {
			warnings = append(warnings, fmt.Sprintf("the declared bitrates from %s to %s exceed the link's capacity; add capacity", link.Region, s.options.Self.Region))
		}
	}
	return warnings
}

// linkCollector exports the planner's view of each inbound link.
type linkCollector struct {
	service     *Service
	description *prometheus.Desc
}

func newLinkCollector(service *Service) linkCollector {
	return linkCollector{service, prometheus.NewDesc("bitlark_directory_link_bps",
		"Each link into this region, by kind: the declared bitrates of save and copy, its capacity, and the estimate after congestion. 0 is no limit.",
		[]string{"from_region", "kind"}, prometheus.Labels{"to_region": service.options.Self.Region})}
}

func (c linkCollector) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- c.description }

func (c linkCollector) Collect(metrics chan<- prometheus.Metric) {
	for _, link := range c.service.listInboundLinks() {
		for kind, rateBps := range map[string]int64{"save": link.SaveBps, "copy": link.CopyBps, "capacity": link.CapacityBps, "estimate": link.EstimatedBps} {
			metrics <- prometheus.MustNewConstMetric(c.description, prometheus.GaugeValue, float64(rateBps), link.Region, kind)
		}
	}
}
