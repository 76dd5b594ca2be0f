package result

import (
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/lab/report"
)

// Phase holds the figures from the second in which one or more events start to the next such second.
type Phase struct {
	// Name lists the types of those events. The first phase is "steady".
	Name                string             `json:"name"`
	FromSecond          int                `json:"from_second"`
	ToSecond            int                `json:"to_second"`
	RaidJoin            report.Percentiles `json:"raid_join_ms,omitzero"`
	BackgroundJoin      report.Percentiles `json:"background_join_ms,omitzero"`
	RefusedJoinCount    int64              `json:"refused_join_count"`
	DeliveriesPerSecond int64              `json:"deliveries_per_second"`
	BusiestServerShare  float64            `json:"busiest_server_share"`
}

func (m *Merger) listPhases() []Phase {
	starts, names := []int{0}, map[int][]string{0: nil}
	for _, event := range m.plan.Scenario.Events {
		second := int(event.At / time.Second)
		starts, names[second] = append(starts, second), append(names[second], string(event.Type))
	}
	if names[0] == nil {
		names[0] = []string{"steady"}
	}
	seconds := m.sum.Client.Measurements.Seconds
	starts = slices.Compact(append(starts, len(seconds)))
	var phases []Phase
	for index, from := range starts[:len(starts)-1] {
		phase := Phase{Name: strings.Join(names[from], "+"), FromSecond: from, ToSecond: starts[index+1]}
		var raidJoin, backgroundJoin report.Histogram
		var deliveryCount int64
		for second := from; second < phase.ToSecond; second++ {
			raidJoin.MergeSamples(&seconds[second].RaidJoin)
			backgroundJoin.MergeSamples(&seconds[second].BackgroundJoin)
			phase.RefusedJoinCount += seconds[second].RefusedJoinCount
			deliveryCount += seconds[second].DeliveryCount
			phase.BusiestServerShare = max(phase.BusiestServerShare, m.sum.Seconds[second].ReservedShare)
		}
		phase.RaidJoin, phase.BackgroundJoin = raidJoin.ComputePercentiles(), backgroundJoin.ComputePercentiles()
		phase.DeliveriesPerSecond = deliveryCount / int64(phase.ToSecond-from)
		phases = append(phases, phase)
	}
	return phases
}
