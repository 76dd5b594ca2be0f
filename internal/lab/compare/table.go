package compare

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"bitlark.example/bitlark/internal/lab/report"
)

// table has its header in Rows[0].
type table struct {
	Title string
	Rows  [][]string
}

const baselineNotice = "The baseline policies are Bitlark's implementations of other systems' algorithms. " +
	"Each figure is the median over the runs, with the range in parentheses. Times are in milliseconds."

// FormatTables returns Markdown tables: raid join p99 across workloads, the agreement of simulated
// with measured runs, and, unless isSummary is true, the guards for each workload.
func FormatTables(inputs []Input, isSummary bool) string {
	groups := buildGroups(inputs)
	tables := buildSummaryTables(groups)
	if !isSummary {
		for _, part := range splitGroups(groups, (*group).formatTitle) {
			tables = append(tables, buildWorkloadTable(part))
		}
	}
	text := baselineNotice + "\n"
	for _, t := range tables {
		text += t.formatMarkdown()
	}
	return text
}

func (t table) formatMarkdown() string {
	escaper := strings.NewReplacer("|", `\|`, "\n", " ", "\x1b", " ")
	widths := slices.Repeat([]int{len("---")}, len(t.Rows[0]))
	for _, row := range t.Rows {
		for column, cell := range row {
			widths[column] = max(widths[column], len(cell))
		}
	}
	var text strings.Builder
	fmt.Fprintf(&text, "\n### %s\n\n", escaper.Replace(t.Title))
	for _, row := range slices.Insert(slices.Clone(t.Rows), 1, slices.Repeat([]string{"---"}, len(widths))) {
		for column, cell := range row {
			fmt.Fprintf(&text, "| %-*s ", widths[column], escaper.Replace(cell))
		}
		text.WriteString("|\n")
	}
	return text.String()
}

func getRaidP50(run *report.Report) float64 { return float64(run.RaidJoin.P50) }
func getRaidP99(run *report.Report) float64 { return float64(run.RaidJoin.P99) }

func formatNumber(format string, value float64) string {
	if math.IsInf(value, 1) {
		return "unserved"
	}
	return fmt.Sprintf(format, value)
}

// formatRaidP99 marks a figure that does not count.
func (g *group) formatRaidP99() string {
	lowest, median, highest := g.computeRange(getRaidP99)
	text := formatNumber("%.0f", median)
	if len(g.reports) > 1 && !math.IsInf(lowest, 1) {
		text += fmt.Sprintf(" (%.0f-%s)", lowest, formatNumber("%.0f", highest))
	}
	if slices.ContainsFunc(g.reports, func(run *report.Report) bool { return !run.Valid }) {
		text += " invalid"
	}
	if slices.ContainsFunc(g.reports, func(run *report.Report) bool { return run.ViolationCount > 0 }) {
		text += " violated"
	}
	return text
}

func buildWorkloadTable(groups []*group) table {
	columns := []struct {
		name, format string
		getFigure    func(*report.Report) float64
	}{
		{"p50", "%.0f", getRaidP50},
		{"p99.9", "%.0f", func(r *report.Report) float64 { return float64(r.RaidJoin.P999) }},
		{"Worst second", "%.0f", func(r *report.Report) float64 { return float64(r.RaidJoinWorstSecondP99) }},
		{"Worst region", "%.0f", func(r *report.Report) float64 { return float64(r.RaidJoinWorstRegionP99) }},
		{"Background p99", "%.0f", func(r *report.Report) float64 { return float64(r.BackgroundJoin.P99) }},
		{"Refused", "%.2f%%", func(r *report.Report) float64 { return 100 * r.RefusedShare }},
		{"Redirects p99", "%.0f", func(r *report.Report) float64 { return float64(r.RedirectsPerJoinP99) }},
		{"Saved to viewer p99", "%.0f", func(r *report.Report) float64 { return float64(r.SavedToDelivered.P99) }},
		{"Copy ratio", "%.3f", func(r *report.Report) float64 { return r.CopyBytesPerDeliveredByte }},
		{"Replicas", "%.0f", func(r *report.Report) float64 { return r.MeanReplicaCount }},
	}
	t := table{Title: groups[0].formatTitle(), Rows: [][]string{{"Policy", "Runs", "Raid join p99"}}}
	for _, column := range columns {
		t.Rows[0] = append(t.Rows[0], column.name)
	}
	t.Rows[0] = append(t.Rows[0], "Most violations")
	for _, g := range groups {
		row := []string{g.configuration, fmt.Sprint(len(g.reports)), g.formatRaidP99()}
		for _, column := range columns {
			row = append(row, formatNumber(column.format, g.computeMedian(column.getFigure)))
		}
		_, _, violationCount := g.computeRange(func(r *report.Report) float64 { return float64(r.ViolationCount) })
		t.Rows = append(t.Rows, append(row, formatNumber("%.0f", violationCount)))
	}
	return t
}

func buildSummaryTables(groups []*group) []table {
	var tables []table
	for _, part := range splitGroups(groups, func(g *group) string { return g.formatBed() }) {
		tables = append(tables, buildRaidTable(part))
	}
	if agreement := buildAgreementTable(groups); len(agreement.Rows) > 1 {
		tables = append(tables, agreement)
	}
	return tables
}

// buildRaidTable has a row per configuration and a column per workload. The last column is the
// geometric mean, over the workloads, of the best baseline's p99 divided by the row's.
func buildRaidTable(groups []*group) table {
	workloads := splitGroups(groups, (*group).formatTitle)
	header := []string{"Policy"}
	var configurations []string
	bestBaselines := make([]float64, len(workloads))
	for index, part := range workloads {
		header, bestBaselines[index] = append(header, part[0].workload), math.Inf(1)
		for _, g := range part {
			if !slices.Contains(configurations, g.configuration) {
				configurations = append(configurations, g.configuration)
			}
			if g.isBaseline() {
				bestBaselines[index] = min(bestBaselines[index], g.computeMedian(getRaidP99))
			}
		}
	}
	t := table{Title: "Raid join p99, " + groups[0].formatBed(), Rows: [][]string{append(header, "Against best redirecting baselines")}}
	for _, configuration := range configurations {
		row, ratio := []string{configuration}, 1.0
		for index, part := range workloads {
			position := slices.IndexFunc(part, func(g *group) bool { return g.configuration == configuration })
			if position < 0 {
				row, ratio = append(row, "-"), math.NaN()
				continue
			}
			row = append(row, part[position].formatRaidP99())
			ratio *= math.Pow(bestBaselines[index]/part[position].computeMedian(getRaidP99), 1/float64(len(workloads)))
		}
		ratioText := fmt.Sprintf("%.2fx", ratio)
		if math.IsNaN(ratio) || math.IsInf(ratio, 0) {
			ratioText = "-"
		}
		t.Rows = append(t.Rows, append(row, ratioText))
	}
	return t
}

func buildAgreementTable(groups []*group) table {
	t := table{Title: "Simulated / measured", Rows: [][]string{{"Workload", "Scale", "Policy", "Raid join p50", "Raid join p99", "Replicas"}}}
	getReplicaCount := func(run *report.Report) float64 { return run.MeanReplicaCount }
	for _, simulated := range groups {
		index := slices.IndexFunc(groups, func(g *group) bool {
			return g.testBed == testBed{report.ModeRun, simulated.scale, simulated.clients} &&
				g.workload == simulated.workload && g.configuration == simulated.configuration
		})
		if simulated.mode != report.ModeSim || index < 0 {
			continue
		}
		row := []string{simulated.workload, fmt.Sprint(simulated.scale), simulated.configuration}
		for _, getFigure := range []func(*report.Report) float64{getRaidP50, getRaidP99, getReplicaCount} {
			predicted, measured := simulated.computeMedian(getFigure), groups[index].computeMedian(getFigure)
			cell := formatNumber("%.0f", predicted) + " / " + formatNumber("%.0f", measured)
			if deviation := 100 * (predicted/measured - 1); !math.IsNaN(deviation) && !math.IsInf(predicted+measured, 0) {
				cell += fmt.Sprintf(" (%+.0f%%)", deviation)
			}
			row = append(row, cell)
		}
		t.Rows = append(t.Rows, row)
	}
	return t
}
