package result

import (
	"fmt"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
)

// HostUsage holds the counters of one host in each second of the measured period.
type HostUsage struct {
	Host        int                    `json:"host"`
	ClockOffset telemetry.ClockOffset  `json:"clock_offset"`
	Seconds     []telemetry.HostSample `json:"seconds"`
	ScheduleLag report.Percentiles     `json:"schedule_lag_ms"`
	// RaidJoins and BackgroundJoins are set in the report only.
	RaidJoins       HostJoins `json:"raid_join_ms,omitzero"`
	BackgroundJoins HostJoins `json:"background_join_ms,omitzero"`
}

// HostJoins holds the times of the served joins that involved one host.
type HostJoins struct {
	OfViewers report.Percentiles `json:"of_its_viewers,omitzero"`
	AtServers report.Percentiles `json:"at_its_servers,omitzero"`
}

// listHosts returns the counters of each host, with its join times.
func (m *Merger) listHosts() []HostUsage {
	hosts := slices.SortedFunc(slices.Values(m.sum.HostUsages), func(a, b HostUsage) int { return a.Host - b.Host })
	raid, background := m.sum.Client.RaidJoins, m.sum.Client.BackgroundJoins
	servedRaid, servedBackground := m.groupByServerHost(raid), m.groupByServerHost(background)
	for index, usage := range hosts {
		hosts[index].RaidJoins = HostJoins{raid.ByLoadHost[usage.Host].computePercentiles(), servedRaid[usage.Host].computePercentiles()}
		hosts[index].BackgroundJoins = HostJoins{background.ByLoadHost[usage.Host].computePercentiles(), servedBackground[usage.Host].computePercentiles()}
	}
	return hosts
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
