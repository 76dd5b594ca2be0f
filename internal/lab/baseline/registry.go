package baseline

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/workload"
	"bitlark.example/bitlark/internal/placement"
)

// ProductPolicy is the name of Bitlark's own policy.
const ProductPolicy = "bitlark"

// Flags are the command-line flags that select a policy.
type Flags struct {
	Policy        string            `default:"bitlark" help:"Routing policy: bitlark, or our implementation of score (MistServer), bounded-load (HAProxy), dispersion (Traffic Router), holder-first (Catalyst) or pull-through (a CDN)."`
	PolicySetting map[string]string `placeholder:"KEY=VALUE" help:"Override a setting of the policy. Repeatable. An unknown key lists the valid ones."`
	Scheduler     string            `default:"auto" enum:"auto,on,off" help:"Egress scheduler: on, off (fair share), or auto (on for bitlark only)."`
}

// Selection is a policy with validated settings.
type Selection struct {
	Name    string
	Factory placement.PolicyFactory
	// FairShare is true if the egress scheduler is off.
	FairShare bool
	// DeliveryDelay is egress.Options.MaxRandomDelay.
	DeliveryDelay time.Duration
	// UsesEntryList is false if every join starts at a directory node.
	UsesEntryList bool
	// Settings has the value of every setting, defaults included.
	Settings map[string]string
}

// AdaptAccess returns access with the entry that the policy supports.
func (s Selection) AdaptAccess(access workload.Access) workload.Access {
	if !s.UsesEntryList {
		access.Entry = workload.EntryDirectories
	}
	return access
}

// NewRun returns the description of a run with this policy.
func (s Selection) NewRun(mode string) report.Run {
	// A policy that plans no replica counts has no such setting, which gives 0.
	viewersPerReplica, _ := strconv.Atoi(s.Settings["viewers_per_replica"])
	return report.Run{Mode: mode, Policy: s.Name, PolicySettings: s.Settings, Scheduler: !s.FairShare, ViewersPerReplica: viewersPerReplica}
}

// ResolvePolicy returns the policy that f names.
func (f Flags) ResolvePolicy() (Selection, error) {
	policies := listPolicies()
	configure, found := policies[f.Policy]
	if !found {
		return Selection{}, fmt.Errorf("unknown policy %q, expected one of %v", f.Policy, slices.Sorted(maps.Keys(policies)))
	}
	selection, err := configure(f.PolicySetting)
	if err != nil {
		return Selection{}, fmt.Errorf("policy %s: %w", f.Policy, err)
	}
	selection.Name = f.Policy
	selection.FairShare = f.Scheduler == "off" || (f.Scheduler != "on" && f.Policy != ProductPolicy)
	return selection, nil
}

type configureFunc func(overrides map[string]string) (Selection, error)

func definePolicy[Settings any](settings Settings, build func(cluster.Member, Settings) placement.Policy) configureFunc {
	return func(overrides map[string]string) (Selection, error) {
		values, err := applySettings(&settings, overrides)
		selection := Selection{
			Factory: func(self cluster.Member) placement.Policy { return build(self, settings) }, Settings: values, UsesEntryList: true,
		}
		if baseline, isBaseline := any(settings).(interface{ getCommon() commonSettings }); isBaseline {
			selection.DeliveryDelay, selection.UsesEntryList = baseline.getCommon().DeliveryDelay, baseline.getCommon().EntryList
		}
		return selection, err
	}
}

// listPolicies gives each baseline the best settings of its sweep in journal/hosting-rule.md.
func listPolicies() map[string]configureFunc {
	common := commonSettings{Sources: SourcesRegional, DeliveryDelay: time.Second}
	return map[string]configureFunc{
		ProductPolicy: definePolicy(placement.DefaultSettings(), placement.NewPolicy),
		"score": definePolicy(
			scoreSettings{PollInterval: time.Second, HolderBonus: 1, MaxLoad: 0.9, commonSettings: common},
			func(self cluster.Member, settings scoreSettings) placement.Policy {
				return newPolicy(self, settings.Sources, &scoreBalancer{settings})
			}),
		"bounded-load": definePolicy(
			boundedLoadSettings{BalanceFactor: 101, commonSettings: common},
			func(self cluster.Member, settings boundedLoadSettings) placement.Policy {
				return newPolicy(self, settings.Sources, &boundedLoadBalancer{settings, hashRing{pointsPerServer: haproxyPointsPerServer}})
			}),
		"dispersion": definePolicy(
			dispersionSettings{Dispersion: 30, PollInterval: time.Second, MaxLoad: 0.8, commonSettings: common},
			func(self cluster.Member, settings dispersionSettings) placement.Policy {
				return newPolicy(self, settings.Sources, &dispersionBalancer{settings, hashRing{pointsPerServer: trafficRouterPointsPerServer}})
			}),
		"holder-first": definePolicy(
			holderFirstSettings{PollInterval: time.Second, LowLoad: 0.8, HighLoad: 0.85, commonSettings: common},
			func(self cluster.Member, settings holderFirstSettings) placement.Policy {
				return newPolicy(self, settings.Sources, &holderFirstBalancer{settings})
			}),
		"pull-through": definePolicy(
			commonSettings{Sources: SourcesRegional, DeliveryDelay: common.DeliveryDelay, EntryList: true},
			func(self cluster.Member, settings commonSettings) placement.Policy {
				return newPolicy(self, settings.Sources, pullThroughBalancer{})
			}),
	}
}
