package compare

import (
	"fmt"
	"math"
	"strings"

	"bitlark.example/bitlark/internal/lab/report"
)

// The plot area in SVG user units. page.html has the same values.
const (
	plotWidth  = 380
	plotHeight = 170
	tickCount  = 4
)

// plot is one figure over time, with a line for each configuration.
type plot struct {
	Title          string
	XTicks, YTicks []tick
	Lines          []line
}

type tick struct {
	Position float64
	Label    string
}

type line struct {
	Name, Color, Path string
}

// seriesSpec selects a figure. NaN is a second without samples.
type seriesSpec struct {
	title     string
	isLatency bool
	getValue  func(report.Second) float64
}

func listSeriesSpecs() []seriesSpec {
	getLatency := func(percentiles report.Percentiles, value report.Milliseconds) float64 {
		if percentiles.Count == 0 {
			return math.NaN()
		}
		return float64(value)
	}
	return []seriesSpec{
		{"Raid join p99 (ms) by arrival second", true, func(s report.Second) float64 { return getLatency(s.RaidJoin, s.RaidJoin.P99) }},
		{"Raid join p50 (ms) by arrival second", true, func(s report.Second) float64 { return getLatency(s.RaidJoin, s.RaidJoin.P50) }},
		{"Background join p99 (ms)", true, func(s report.Second) float64 { return getLatency(s.BackgroundJoin, s.BackgroundJoin.P99) }},
		{"Viewers of the raid stream", false, func(s report.Second) float64 { return float64(s.RaidViewerCount) }},
		{"Replicas of the raid stream", false, func(s report.Second) float64 { return float64(s.RaidReplicaCount) }},
		{"Busiest server (% of capacity reserved)", false, func(s report.Second) float64 { return 100 * s.BusiestServerShare }},
		{"All viewers", false, func(s report.Second) float64 { return float64(s.ViewerCount) }},
		{"All replicas", false, func(s report.Second) float64 { return float64(s.ReplicaCount) }},
		{"Refused joins by arrival second", false, func(s report.Second) float64 { return float64(s.RefusedJoinCount) }},
	}
}

// getColor cycles through the Okabe-Ito palette, which is safe for color blindness.
func getColor(index int) string {
	palette := []string{"#0072b2", "#e69f00", "#009e73", "#d55e00", "#cc79a7", "#56b4e9", "#000000", "#999999"}
	return palette[index%len(palette)]
}

// axis maps a value to a share of its length.
type axis struct {
	ticks     []float64
	transform func(float64) float64
}

// newLinearAxis starts at 0 and has round ticks.
func newLinearAxis(maximum float64) axis {
	step := math.Pow(10, math.Floor(math.Log10(max(maximum/tickCount, 1))))
	for _, factor := range []float64{1, 2, 5, 10} {
		if maximum/(factor*step) <= tickCount+1 {
			step *= factor
			break
		}
	}
	a := axis{ticks: []float64{0, step}, transform: func(value float64) float64 { return value }}
	for a.ticks[len(a.ticks)-1] < maximum {
		a.ticks = append(a.ticks, step*float64(len(a.ticks)))
	}
	return a
}

// newLatencyAxis is logarithmic from 100 ms.
func newLatencyAxis(maximum float64) axis {
	a := axis{ticks: []float64{100, 300, 1000}, transform: math.Log}
	for a.ticks[len(a.ticks)-1] < maximum {
		a.ticks = append(a.ticks, 10*a.ticks[len(a.ticks)-2])
	}
	return a
}

// computeShare clamps value to the axis, so an infinite latency is at its end.
func (a axis) computeShare(value float64) float64 {
	low, high := a.ticks[0], a.ticks[len(a.ticks)-1]
	return (a.transform(min(max(value, low), high)) - a.transform(low)) / (a.transform(high) - a.transform(low))
}

func formatTickLabel(value float64) string {
	switch {
	case value >= 1e6:
		return fmt.Sprintf("%gM", value/1e6)
	case value >= 1e4:
		return fmt.Sprintf("%gk", value/1e3)
	}
	return fmt.Sprint(value)
}

// buildPlot draws the run with the lowest seed of each group.
func buildPlot(spec seriesSpec, groups []*group) plot {
	var maxValue, maxSecond float64
	for _, g := range groups {
		for _, second := range g.reports[0].Series {
			maxSecond = max(maxSecond, float64(second.Second))
			if value := spec.getValue(second); value > maxValue && !math.IsInf(value, 1) {
				maxValue = value
			}
		}
	}
	xAxis, yAxis := newLinearAxis(maxSecond), newLinearAxis(maxValue)
	if spec.isLatency {
		yAxis = newLatencyAxis(maxValue)
	}
	p := plot{Title: spec.title}
	for _, value := range xAxis.ticks {
		p.XTicks = append(p.XTicks, tick{plotWidth * xAxis.computeShare(value), fmt.Sprintf("%g s", value)})
	}
	for _, value := range yAxis.ticks {
		p.YTicks = append(p.YTicks, tick{plotHeight * (1 - yAxis.computeShare(value)), formatTickLabel(value)})
	}
	// The first group is drawn last, so that it lies on top.
	for index := len(groups) - 1; index >= 0; index-- {
		var path strings.Builder
		format := "M%.1f %.1fh0"
		for _, second := range groups[index].reports[0].Series {
			if value := spec.getValue(second); math.IsNaN(value) {
				format = "M%.1f %.1fh0"
			} else {
				fmt.Fprintf(&path, format, plotWidth*xAxis.computeShare(float64(second.Second)), plotHeight*(1-yAxis.computeShare(value)))
				format = "L%.1f %.1f"
			}
		}
		p.Lines = append(p.Lines, line{groups[index].configuration, getColor(index), path.String()})
	}
	return p
}
