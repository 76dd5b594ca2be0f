package result

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/lab/history"
	"bitlark.example/bitlark/internal/lab/report"
)

const (
	maxPrintedNodes            = 3
	printedViolationsPerClause = 4
)

// FormatSummary returns the main figures and the first violations as lines for a terminal.
func (o *Outcome) FormatSummary() string {
	var text strings.Builder
	printLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "  %-17s %s\n", label, fmt.Sprintf(format, arguments...))
	}
	details := o.Details
	text.WriteString(o.Report.FormatSummary())
	printBreakdown := func(label string, joins *JoinBreakdown) {
		if joins == nil {
			return
		}
		printLine(label+" stages", "%s", formatStages(joins.MeanStages))
		printLine("  slowest 1%", "%s", formatStages(joins.SlowestMeanStages))
		printLine("  their servers", "%s", formatGroups(joins.Servers))
		if details.HostCount > 1 {
			printLine("  their hosts", "serving: %s; watching: %s", formatGroups(joins.ServerHosts), formatGroups(joins.LoadHosts))
		}
	}
	printBreakdown("raid", details.RaidJoins)
	printBreakdown("background", details.BackgroundJoins)
	printLine("starts", "key %s; first save %s", formatPercentiles(o.Report.KeyRequest), formatPercentiles(o.Report.FirstSave))
	printLine("uploads", "%s", formatPercentiles(o.Report.UploadAcknowledgement))
	if o.Report.Lookup.Count > 0 {
		printLine("lookups", "%s", formatPercentiles(o.Report.Lookup))
	}
	printLine("checked", "%d deliveries, %d acknowledgements, %d fetches; longest lag %v, from the encoder %v; clock error taken as %v ms, measured at most %v ms",
		details.History.DeliveryCount, details.History.AcknowledgementCount, details.History.FetchCount,
		details.History.MaxLag.Round(time.Millisecond), details.History.MaxEncoderLag, details.ClockError, details.MeasuredClockError)
	if totals := details.History.Totals; totals.OfflineAnswerCount > 0 {
		printLine("offline answers", "%d, of which %d preceded their stream's first save", totals.OfflineAnswerCount, totals.OfflineBeforeSaveCount)
	}
	printLine("schedule lag", "%s", formatPercentiles(details.ScheduleLag))
	if len(details.Hosts) > 0 {
		printLine("hosts", "%s", formatHosts(details.Hosts))
	}
	if outliers := details.HostOutliers; outliers != nil {
		printLine("  worst", "ms of schedule lag: %s; stolen core-seconds: %s", outliers.MaxScheduleLag.FormatLargest(), outliers.StolenSeconds.FormatLargest())
		printLine("  raid joins", "%s without the viewers of the tenth with the most stolen time", formatPercentiles(outliers.UndisturbedRaidJoins))
		if details.History.ViolationCount > 0 {
			printLine("  violations", "of clients on: %s; of servers on: %s", outliers.ViolationsByClientHost.FormatLargest(), outliers.ViolationsByServerHost.FormatLargest())
		}
	}
	for _, role := range slices.Sorted(maps.Keys(details.Roles)) {
		usage := details.Roles[role]
		printLine(fmt.Sprintf("%d x %s", usage.ProcessCount, role), "%.2f cores (busiest %.2f, peak %.2f), %.0f µs a delivery, %.0f MB, %.0f kB/s of control traffic",
			usage.MeanCores, usage.MaxMeanCores, usage.PeakCores, usage.CPUPerDelivery, usage.MeanPeakMemoryBytes/1e6, usage.MeanControlBytesPerSecond/1e3)
	}
	for _, phase := range details.Phases {
		printLine(fmt.Sprintf("%d-%d s", phase.FromSecond, phase.ToSecond), "%s: join p99 %v ms in the raid, %v ms in the background; %d refused",
			phase.Name, phase.RaidJoin.P99, phase.BackgroundJoin.P99, phase.RefusedJoinCount)
	}
	for _, fault := range details.Faults {
		printLine(fmt.Sprintf("%s at %.1f s", fault.Type, fault.StartSeconds), "%s %v (%d nodes) to %.1f s; resume %s; 95%% back %v ms; failover %s; repair %v ms; %d streams not in the snapshot",
			fault.Role, fault.Nodes[:min(len(fault.Nodes), maxPrintedNodes)], len(fault.Nodes), fault.EndSeconds,
			formatPercentiles(fault.Resume), fault.ReturnTime, formatPercentiles(fault.Acknowledgement), fault.RepairTime, fault.UnknownStreamCount)
		if fault.ResumeFromNodes.Count != fault.Resume.Count {
			printLine("  its own viewers", "resume %s", formatPercentiles(fault.ResumeFromNodes))
		}
		if shortage := fault.Shortage; shortage != nil {
			printLine("  shortage", "%.0f%% of the CPU time, %.1f%% of the deliveries, %.2f new connections a viewer; deliveries recover in %v ms, joins in %v ms",
				100*shortage.CPUShare, 100*shortage.DeliveryShare, shortage.ConnectionsPerViewer, shortage.DeliveryRecovery, shortage.JoinRecovery)
		}
	}
	if details.LongestRepair > 0 {
		printLine("longest repair", "%v ms from its takeover", details.LongestRepair)
	}
	printCounts := func(label string, counts map[string]int64) {
		for _, key := range slices.Sorted(maps.Keys(counts)) {
			printLine(label, "%d x %s", counts[key], key)
		}
	}
	printCounts("client retries", details.RetryCounts)
	printCounts("client errors", details.ErrorCounts)
	printCounts("admitted, refused", details.AdmittedRefusalCounts)
	text.WriteString(FormatViolations(details.History, details.MeasuredFrom))
	return text.String()
}

func formatPercentiles(percentiles report.Percentiles) string {
	if percentiles.Count == 0 {
		return "none"
	}
	return fmt.Sprintf("p50 %v, p99 %v, max %v ms (%d)", percentiles.P50, percentiles.P99, percentiles.Max, percentiles.Count)
}

// FormatViolations returns the excused counts, and the count and the first samples of each violated clause, with times
// that count from origin.
func FormatViolations(verdict history.Result, origin time.Time) string {
	var text strings.Builder
	for _, clause := range slices.Sorted(maps.Keys(verdict.ExcusedCounts)) {
		fmt.Fprintf(&text, "  excused by faults: %d x %s\n", verdict.ExcusedCounts[clause], clause)
	}
	for _, clause := range slices.Sorted(maps.Keys(verdict.ViolationCounts)) {
		fmt.Fprintf(&text, "  VIOLATED: %d x %s\n", verdict.ViolationCounts[clause], clause)
		printedCount := 0
		for _, violation := range verdict.Violations {
			if violation.Clause == clause && printedCount < printedViolationsPerClause {
				printedCount++
				fmt.Fprintf(&text, "    at %.3f s, %s segment %d, viewer %d: %s\n",
					violation.At.Sub(origin).Seconds(), violation.Stream, violation.Number, violation.ViewerID, violation.Detail)
				for _, exchange := range violation.Exchanges {
					fmt.Fprintf(&text, "      %s\n", exchange.Format(origin))
				}
			}
		}
	}
	return text.String()
}
