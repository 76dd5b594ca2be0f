package result

import (
	"bitlark.example/bitlark/internal/cluster"
)

// RoleUsage summarizes the ProcessUsage of all processes with one role.
type RoleUsage struct {
	ProcessCount int     `json:"process_count"`
	MeanCores    float64 `json:"mean_cores"`
	// CPUPerDelivery is the CPU time of all of the role's processes, divided by the deliveries.
	CPUPerDelivery float64 `json:"cpu_microseconds_per_delivery"`
	// MaxMeanCores is the MeanCores of the busiest process, and PeakCores the highest of any second.
	MaxMeanCores              float64 `json:"max_mean_cores"`
	PeakCores                 float64 `json:"peak_cores"`
	MeanPeakMemoryBytes       float64 `json:"mean_peak_memory_bytes"`
	MaxPeakMemoryBytes        int64   `json:"max_peak_memory_bytes"`
	MeanControlBytesPerSecond float64 `json:"mean_control_bytes_per_second"`
	MaxControlBytesPerSecond  float64 `json:"max_control_bytes_per_second"`
}

func summarizeRoles(processes []ProcessUsage, deliveriesPerSecond float64) map[cluster.Role]RoleUsage {
	roles := make(map[cluster.Role]RoleUsage)
	for _, process := range processes {
		usage := roles[process.Role]
		usage.ProcessCount++
		if deliveriesPerSecond > 0 {
			usage.CPUPerDelivery += 1e6 * process.MeanCores / deliveriesPerSecond
		}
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
