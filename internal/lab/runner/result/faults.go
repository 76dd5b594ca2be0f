package result

import (
	"math"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
	"bitlark.example/bitlark/internal/lab/workload"
)

// repairDetectionTime is how long after a fault the survivors may take to notice the lost copies.
const repairDetectionTime = 15 * time.Second

// FaultFigures holds the victims and the recovery times of one fault.
type FaultFigures struct {
	Type         workload.EventType `json:"type"`
	Role         workload.Role      `json:"role,omitempty"`
	Nodes        []cluster.NodeID   `json:"nodes"`
	StartSeconds float64            `json:"start_seconds"`
	EndSeconds   float64            `json:"end_seconds"`
	Resume       report.Percentiles `json:"displaced_resume_ms,omitzero"`
	// ResumeFromNodes has only the viewers of Nodes. Resume also has those that lost another server soon after the fault.
	ResumeFromNodes report.Percentiles `json:"resume_from_nodes_ms,omitzero"`
	// Acknowledgement is from the start of an upload that needed a second attempt.
	Acknowledgement report.Percentiles `json:"failover_acknowledgement_ms,omitzero"`
	// RepairTime is from the fault until no server reports a segment without a second copy, except
	// those of later faults. It is 0 if no sample showed one, and infinite if the run ended first.
	RepairTime report.Milliseconds `json:"repair_ms,omitzero"`
	// ReturnTime is from the end of a kill until the servers have 95% of the slots that they had before it.
	ReturnTime report.Milliseconds `json:"viewer_return_ms,omitzero"`
	Shortage   *ShortageFigures    `json:"shortage,omitempty"`
	// UnknownStreamCount counts the live streams that the admin snapshot before the fault lacks.
	UnknownStreamCount int `json:"unknown_stream_count"`
}

func (m *Merger) listFaultFigures() []FaultFigures {
	var figures []FaultFigures
	for _, fault := range m.sum.Faults {
		if len(fault.Nodes) == 0 {
			continue
		}
		event, recovery := m.plan.Scenario.Events[fault.Event], m.sum.Client.GetRecovery(fault.Event)
		figures = append(figures, FaultFigures{
			Type: event.Type, Role: event.Target.Role, Nodes: fault.Nodes,
			StartSeconds: fault.Start.Seconds(), EndSeconds: fault.End.Seconds(),
			Resume: recovery.Resume.ComputePercentiles(), Acknowledgement: recovery.Acknowledgement.ComputePercentiles(),
			ResumeFromNodes: m.computeResumeFromNodes(recovery, fault.Nodes),
			RepairTime:      m.computeRepairTime(fault.Start), UnknownStreamCount: len(m.listUnknownStreams(fault.Snapshot, fault.Start, fault.End)),
		})
		if event.Type == workload.EventKill {
			figures[len(figures)-1].ReturnTime = m.computeReturnTime(fault)
		}
		if event.Type == workload.EventCPULimit {
			figures[len(figures)-1].Shortage = m.computeShortageFigures(event)
		}
	}
	return figures
}

func (m *Merger) computeResumeFromNodes(recovery *Recovery, nodes []cluster.NodeID) report.Percentiles {
	sums := make(bucketCounts)
	for server, counts := range recovery.ResumesByServer {
		if slices.Contains(nodes, m.plan.Nodes[server].ID) {
			addCounts(sums, counts)
		}
	}
	return sums.computePercentiles()
}

// getSampleTime returns the latest time of the samples of second.
func getSampleTime(second int) time.Duration {
	return time.Duration(second+1)*time.Second + time.Second/2
}

func (m *Merger) computeReturnTime(fault Fault) report.Milliseconds {
	before := int(fault.Start/time.Second) - 2 // The last second whose samples precede the fault.
	if before < 0 || before >= len(m.sum.Seconds) {
		return 0
	}
	for second := int(fault.End / time.Second); second < len(m.sum.Seconds); second++ {
		if float64(m.sum.Seconds[second].ViewerCount) >= normalDeliveryShare*float64(m.sum.Seconds[before].ViewerCount) {
			return report.ConvertDuration(getSampleTime(second) - fault.End)
		}
	}
	return report.Milliseconds(math.Inf(1))
}

func (m *Merger) computeRepairTime(faultAt time.Duration) report.Milliseconds {
	var repairTime report.Milliseconds
	isRepairing := false
	// A repair that began after latestStart has a later fault as its cause.
	latestStart := workload.Never
	for _, fault := range m.sum.Faults {
		if fault.Start > faultAt {
			latestStart = min(latestStart, max(fault.Start-faultAt, repairDetectionTime))
		}
	}
	for second := int(faultAt / time.Second); second < len(m.sum.Seconds); second++ {
		elapsed := getSampleTime(second) - faultAt
		switch load := m.sum.Seconds[second]; {
		case load.UnrepairedCount > 0 && elapsed-load.RepairAge <= latestStart:
			isRepairing, repairTime = true, report.Milliseconds(math.Inf(1))
		case isRepairing:
			return report.ConvertDuration(elapsed)
		case elapsed > repairDetectionTime:
			return 0
		}
	}
	return repairTime
}

func (m *Merger) findLongestRepair() report.Milliseconds {
	var total telemetry.Load
	for _, load := range m.sum.Seconds {
		total.AddLoad(load)
	}
	return report.ConvertDuration(total.RepairAge)
}
