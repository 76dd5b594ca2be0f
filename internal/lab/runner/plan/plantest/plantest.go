// Package plantest builds small plans for tests.
package plantest

import (
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/lab/baseline"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/workload"
)

// FormatWorkload returns a workload with six servers in three regions, which admit about 350
// viewers in all. background holds further lines of that section, and each event is the content of
// a YAML flow mapping.
func FormatWorkload(duration time.Duration, background string, events ...string) []byte {
	var text strings.Builder
	text.WriteString("name: test\nduration: " + duration.String() + `
fleet: {regions: 3, servers: 6, server_capacity_mbps: 400}
background:
  streams: 4
  viewers: 60
  zipf_exponent: 1
  home_region_share: 0.4
  mean_watch_time: 60s
  ` + background + "\nevents: [")
	for _, event := range events {
		text.WriteString("\n  {" + event + "},")
	}
	text.WriteString("]\n")
	return []byte(text.String())
}

// NewPlan returns the plan of a one-minute FormatWorkload on two hosts, whose load starts now.
func NewPlan(t *testing.T, events ...string) *plan.Plan {
	t.Helper()
	p, err := plan.New(plan.Spec{
		Workload: FormatWorkload(time.Minute, "", events...), Scale: 1, SegmentBytes: 1500, Hosts: []string{"first", "second"},
		Access: workload.NewDefaultAccess(), Policy: baseline.Flags{Policy: "bitlark", Scheduler: "auto"}, LoadStart: time.Now().Truncate(time.Second),
	})
	if err != nil {
		t.Fatal(err)
	}
	return p
}
