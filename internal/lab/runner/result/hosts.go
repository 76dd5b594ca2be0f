package result

import (
	"fmt"
	"time"

	"bitlark.example/bitlark/internal/lab/runner/telemetry"
)

// HostUsage holds the counters of one host in each second of the measured period.
type HostUsage struct {
	Host        int                    `json:"host"`
	ClockOffset telemetry.ClockOffset  `json:"clock_offset"`
	Seconds     []telemetry.HostSample `json:"seconds"`
}

// computeClockError returns the largest possible difference between the clocks of two hosts.
func computeClockError(hosts []HostUsage) time.Duration {
	var covered telemetry.ClockOffset
	for _, host := range hosts {
		covered.ExtendInterval(host.ClockOffset)
	}
	return covered.Max - covered.Min
}

// formatHosts describes the mean and the worst second of any host, and the signs of saturation.
func formatHosts(hosts []HostUsage) string {
	var total, peak telemetry.HostSample
	secondCount := 0.0
	for _, host := range hosts {
		for _, sample := range host.Seconds {
			secondCount++
			total.AddScaled(sample, 1)
			peak.BusyCores, peak.StolenCores = max(peak.BusyCores, sample.BusyCores), max(peak.StolenCores, sample.StolenCores)
			peak.SentPacketCount = max(peak.SentPacketCount, sample.SentPacketCount)
		}
	}
	secondCount = max(secondCount, 1)
	return fmt.Sprintf("%.1f cores (peak %.1f), %.1f stolen (peak %.1f), %.0f packets/s (peak %.0f); in all %.0f retransmits, %.0f drops, %.0f listen overflows",
		total.BusyCores/secondCount, peak.BusyCores, total.StolenCores/secondCount, peak.StolenCores,
		total.SentPacketCount/secondCount, peak.SentPacketCount, total.RetransmitCount, total.DropCount, total.ListenOverflowCount)
}
