// Package compare turns the reports of several runs into tables and plots.
package compare

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"bitlark.example/bitlark/internal/lab/baseline"
	"bitlark.example/bitlark/internal/lab/report"
)

// Input is one report. A non-empty Label replaces the name of its policy.
type Input struct {
	Label  string
	Report *report.Report
}

// ReadInputs loads arguments of the form [LABEL=]PATH. A directory stands for its *.json files.
func ReadInputs(arguments []string) ([]Input, error) {
	var inputs []Input
	for _, argument := range arguments {
		label, path := "", argument
		if _, err := os.Stat(argument); err != nil && strings.Contains(argument, "=") {
			label, path, _ = strings.Cut(argument, "=")
		}
		paths := []string{path}
		if entries, err := os.ReadDir(path); err == nil {
			paths = nil
			for _, entry := range entries {
				if filepath.Ext(entry.Name()) == ".json" {
					paths = append(paths, filepath.Join(path, entry.Name()))
				}
			}
		}
		if len(paths) == 0 {
			return nil, fmt.Errorf("directory %s has no *.json report", path)
		}
		for _, path := range paths {
			loaded, err := report.ReadFile(path)
			if err != nil {
				return nil, err
			}
			inputs = append(inputs, Input{label, loaded})
		}
	}
	return inputs, nil
}

// testBed is how a report was produced.
type testBed struct {
	mode  string
	scale float64
	// clients describes the settings that every policy shares, or is empty if all inputs have the same.
	clients string
}

func newTestBed(run *report.Report, inputs []Input) testBed {
	formatClients := func(run *report.Report) string {
		return fmt.Sprintf(" (%s, initial window %d, HLS share %v)", run.Transport, run.InitialWindow, run.HLSShare)
	}
	bed := testBed{mode: run.Mode, scale: run.Scale}
	if slices.ContainsFunc(inputs, func(other Input) bool { return formatClients(other.Report) != formatClients(run) }) {
		bed.clients = formatClients(run)
	}
	return bed
}

func (b testBed) formatBed() string {
	if b.mode == report.ModeSim {
		return fmt.Sprintf("simulated at scale %v%s", b.scale, b.clients)
	}
	return fmt.Sprintf("measured at scale %v%s", b.scale, b.clients)
}

// group is the runs of one configuration on one workload and test bed, ascending by seed.
type group struct {
	testBed
	workload      string
	configuration string
	reports       []*report.Report
}

func (g *group) formatTitle() string { return g.workload + ", " + g.formatBed() }

func (g *group) isProduct() bool { return g.reports[0].Policy == baseline.ProductPolicy }

// isBaseline is true for a redirecting baseline policy with ordinary fair-share sending.
func (g *group) isBaseline() bool {
	return !g.isProduct() && g.reports[0].Policy != "pull-through" && !g.reports[0].Scheduler
}

// computeRange returns the lowest, the median and the highest value of a figure. With an even
// number of runs the median is the higher of the two middle values.
func (g *group) computeRange(getFigure func(*report.Report) float64) (lowest, median, highest float64) {
	var values []float64
	for _, run := range g.reports {
		values = append(values, getFigure(run))
	}
	slices.Sort(values)
	return values[0], values[len(values)/2], values[len(values)-1]
}

func (g *group) computeMedian(getFigure func(*report.Report) float64) float64 {
	_, median, _ := g.computeRange(getFigure)
	return median
}

// buildGroups returns groups ordered by test bed, workload and configuration, the product first.
func buildGroups(inputs []Input) []*group {
	var groups []*group
	for _, input := range inputs {
		run := input.Report
		added := &group{testBed: newTestBed(run, inputs), workload: run.Workload, configuration: formatConfiguration(input, inputs)}
		index := slices.IndexFunc(groups, func(g *group) bool {
			return g.formatTitle() == added.formatTitle() && g.configuration == added.configuration
		})
		if index < 0 {
			index, groups = len(groups), append(groups, added)
		}
		groups[index].reports = append(groups[index].reports, run)
	}
	for _, g := range groups {
		slices.SortStableFunc(g.reports, func(a, b *report.Report) int { return cmp.Compare(a.Seed, b.Seed) })
	}
	getRank := func(g *group) int {
		if g.isProduct() {
			return 0
		}
		return 1
	}
	slices.SortFunc(groups, func(a, b *group) int {
		return cmp.Or(cmp.Compare(b.mode, a.mode), cmp.Compare(b.scale, a.scale), cmp.Compare(a.clients, b.clients), cmp.Compare(a.workload, b.workload),
			getRank(a)-getRank(b), cmp.Compare(a.configuration, b.configuration))
	})
	return groups
}

// formatConfiguration names the policy, and the settings in which the inputs of that policy differ.
func formatConfiguration(input Input, inputs []Input) string {
	run := input.Report
	words := []string{cmp.Or(input.Label, run.Policy)}
	addSetting := func(name string, getValue func(*report.Report) string) {
		if slices.ContainsFunc(inputs, func(other Input) bool {
			return other.Label == input.Label && other.Report.Policy == run.Policy && getValue(other.Report) != getValue(run)
		}) {
			words = append(words, name+"="+getValue(run))
		}
	}
	addSetting("entry", func(r *report.Report) string { return r.Entry })
	for _, name := range slices.Sorted(maps.Keys(run.PolicySettings)) {
		addSetting(name, func(r *report.Report) string { return r.PolicySettings[name] })
	}
	if isProduct := run.Policy == baseline.ProductPolicy; isProduct && !run.Scheduler {
		words = append(words, "without scheduler")
	} else if !isProduct && run.Scheduler {
		words = append(words, "with scheduler")
	}
	return strings.Join(words, " ")
}

// splitGroups returns the runs of consecutive groups that have the same key.
func splitGroups(groups []*group, getKey func(*group) string) [][]*group {
	var parts [][]*group
	for index, g := range groups {
		if index == 0 || getKey(g) != getKey(groups[index-1]) {
			parts = append(parts, nil)
		}
		parts[len(parts)-1] = append(parts[len(parts)-1], g)
	}
	return parts
}
