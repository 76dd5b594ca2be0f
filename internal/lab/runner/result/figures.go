package result

import (
	"math"
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/workload"
)

// repairDetectionTime is how long after a fault the survivors may take to notice the lost copies.
const repairDetectionTime = 15 * time.Second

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

// FaultFigures holds the victims and the recovery times of one fault.
type FaultFigures struct {
	Type         workload.EventType `json:"type"`
	Role         workload.Role      `json:"role,omitempty"`
	Nodes        []cluster.NodeID   `json:"nodes"`
	StartSeconds float64            `json:"start_seconds"`
	EndSeconds   float64            `json:"end_seconds"`
	Resume       report.Percentiles `json:"displaced_resume_ms,omitzero"`
	// Acknowledgement is from the start of an upload that needed a second attempt.
	Acknowledgement report.Percentiles `json:"failover_acknowledgement_ms,omitzero"`
	// RepairTime is from the fault until no server reports a segment without a second copy. It
	// is 0 if no sample showed one, and infinite if the run ended first.
	RepairTime report.Milliseconds `json:"repair_ms,omitzero"`
}

func (m *Merger) listFaultFigures() []FaultFigures {
	var figures []FaultFigures
	for _, fault := range m.sum.Faults {
		event, recovery := m.plan.Scenario.Events[fault.Event], m.sum.Client.GetRecovery(fault.Event)
		figures = append(figures, FaultFigures{
			Type: event.Type, Role: event.Target.Role, Nodes: fault.Nodes,
			StartSeconds: fault.Start.Seconds(), EndSeconds: fault.End.Seconds(),
			Resume: recovery.Resume.ComputePercentiles(), Acknowledgement: recovery.Acknowledgement.ComputePercentiles(),
			RepairTime: m.computeRepairTime(fault.Start),
		})
	}
	return figures
}

func (m *Merger) computeRepairTime(faultAt time.Duration) report.Milliseconds {
	var repairTime report.Milliseconds
	isRepairing := false
	for second := int(faultAt / time.Second); second < len(m.sum.Seconds); second++ {
		// The samples of a second are taken within 500 ms after its end.
		elapsed := time.Duration(second+1)*time.Second + time.Second/2 - faultAt
		switch {
		case m.sum.Seconds[second].UnrepairedCount > 0:
			isRepairing, repairTime = true, report.Milliseconds(math.Inf(1))
		case isRepairing:
			return report.ConvertDuration(elapsed)
		case elapsed > repairDetectionTime:
			return 0
		}
	}
	return repairTime
}

// RoleUsage summarizes the ProcessUsage of all processes with one role.
type RoleUsage struct {
	ProcessCount int     `json:"process_count"`
	MeanCores    float64 `json:"mean_cores"`
	// MaxMeanCores is the MeanCores of the busiest process, and PeakCores the highest of any second.
	MaxMeanCores              float64 `json:"max_mean_cores"`
	PeakCores                 float64 `json:"peak_cores"`
	MeanPeakMemoryBytes       float64 `json:"mean_peak_memory_bytes"`
	MaxPeakMemoryBytes        int64   `json:"max_peak_memory_bytes"`
	MeanControlBytesPerSecond float64 `json:"mean_control_bytes_per_second"`
	MaxControlBytesPerSecond  float64 `json:"max_control_bytes_per_second"`
}

func summarizeRoles(processes []ProcessUsage) map[cluster.Role]RoleUsage {
	roles := make(map[cluster.Role]RoleUsage)
	for _, process := range processes {
		usage := roles[process.Role]
		usage.ProcessCount++
		updateMean := func(mean *float64, value float64) { *mean += (value - *mean) / float64(usage.ProcessCount) }
		updateMean(&usage.MeanCores, process.MeanCores)
		updateMean(&usage.MeanPeakMemoryBytes, float64(process.PeakMemoryBytes))
		updateMean(&usage.MeanControlBytesPerSecond, process.ControlBytesPerSecond)
		usage.MaxMeanCores, usage.PeakCores = max(usage.MaxMeanCores, process.MeanCores), max(usage.PeakCores, process.PeakCores)
		usage.MaxPeakMemoryBytes = max(usage.MaxPeakMemoryBytes, process.PeakMemoryBytes)
		usage.MaxControlBytesPerSecond = max(usage.MaxControlBytesPerSecond, process.ControlBytesPerSecond)
		roles[process.Role] = usage
	}
	return roles
}
