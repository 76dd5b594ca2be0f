package nodebench

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"

	"bitlark.example/bitlark/internal/lab/nodebench/load"
)

// row is the runs of one server in one scenario.
type row struct {
	Scenario          string        `json:"scenario"`
	Server            string        `json:"server"`
	CongestionControl string        `json:"congestion_control"`
	Runs              []load.Result `json:"runs"`
}

// formatFigure returns the median and the range of one figure.
func (r *row) formatFigure(format string, getFigure func(load.Result) float64) string {
	var figures []float64
	for _, run := range r.Runs {
		figures = append(figures, getFigure(run))
	}
	slices.Sort(figures)
	median := (figures[(len(figures)-1)/2] + figures[len(figures)/2]) / 2
	return fmt.Sprintf(format+" ("+format+"-"+format+")", median, figures[0], figures[len(figures)-1])
}

// writeReport prints a Markdown table, and saves every run at path unless that is "".
func writeReport(output io.Writer, path string, rows []*row) error {
	fmt.Fprintln(output, "| Scenario | Server | Gbit/s per core | Cycles/s per core | Busy cores | p99 ms | Peak MiB | Gaps | Client packets a cycle |")
	fmt.Fprintln(output, "|---|---|---|---|---|---|---|---|---|")
	for _, r := range rows {
		fmt.Fprintf(output, "| %s | %s | %s | %s | %s | %s | %s | %s | %s |\n", r.Scenario, r.Server,
			r.formatFigure("%.1f", func(run load.Result) float64 {
				return float64(run.BodyBytes+run.WindowBytes) * 8 / 1e9 / run.Seconds / run.BusyCores
			}),
			r.formatFigure("%.0f", func(run load.Result) float64 { return float64(run.CycleCount) / run.Seconds / run.BusyCores }),
			r.formatFigure("%.2f", func(run load.Result) float64 { return run.BusyCores }),
			r.formatFigure("%.1f", func(run load.Result) float64 { return run.P99Milliseconds }),
			r.formatFigure("%.0f", func(run load.Result) float64 { return float64(run.ResidentBytes) / (1 << 20) }),
			r.formatFigure("%.0f", func(run load.Result) float64 { return float64(run.GapCount) }),
			r.formatFigure("%.0f", func(run load.Result) float64 { return float64(run.SentPacketCount) / float64(run.CycleCount) }),
		)
	}
	for _, r := range rows {
		if r.Runs[0].Burst.CapacityPerSecond > 0 {
			fmt.Fprintf(output, "\n%s, %s: joins/s: capacity %s, offered %s, completed %s; recovery %s s\n", r.Scenario, r.Server,
				r.formatFigure("%.0f", func(run load.Result) float64 { return run.Burst.CapacityPerSecond }),
				r.formatFigure("%.0f", func(run load.Result) float64 { return run.Burst.OfferedPerSecond }),
				r.formatFigure("%.0f", func(run load.Result) float64 { return run.Burst.CompletedPerSecond }),
				r.formatFigure("%.1f", func(run load.Result) float64 { return run.Burst.RecoverySeconds }),
			)
		}
	}
	if path == "" {
		return nil
	}
	encoded, err := json.MarshalIndent(rows, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o644)
}
