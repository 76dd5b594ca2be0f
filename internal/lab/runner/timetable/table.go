package timetable

import (
	"fmt"
	"math"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/limit"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
)

// Input holds the merged measurements of a run.
type Input struct {
	Plan *plan.Plan
	// Requests holds those of the workers.
	Requests Requests
	Hosts    []*HostRecord
	Faults   []Fault
	// Limits may be nil.
	Limits *limit.Report
}

// Fault names the nodes that a fault hit. End equals Start if the fault was never undone.
type Fault struct {
	Nodes      []cluster.NodeID
	Start, End time.Duration
}

// roleCounters holds the sums of all processes of each role.
type roleCounters = map[cluster.Role]telemetry.Counters

type formatter struct {
	Input
	phases   Phases
	requests Requests
	machines map[int]Machine
	// roles is indexed like phases.
	roles []roleCounters
	text  strings.Builder
}

func newFormatter(input Input) *formatter {
	f := &formatter{Input: input, phases: ListPhases(input.Plan), machines: make(map[int]Machine)}
	f.roles = NewHostRecord(0, f.phases).Roles
	f.requests.MergeRequests(input.Requests)
	f.phases[0].From = f.phases[0].To
	for _, host := range input.Hosts {
		f.requests.MergeRequests(host.Requests)
		f.machines[host.Host] = host.Machine
		for index, roles := range host.Roles {
			for role, counters := range roles {
				addCounters(f.roles[index], role, counters)
			}
		}
	}
	for _, start := range f.requests.getGroup(0, KindStart).Hosts {
		f.phases[0].From = min(f.phases[0].From, start.Last.StartedAt)
	}
	return f
}

// FormatTables returns Markdown.
func FormatTables(input Input) string {
	f := newFormatter(input)
	scenario := input.Plan.Scenario
	fmt.Fprintf(&f.text, "Measured at scale %v: %d nodes, %d streams and %d initial viewers, with segments of %d bytes. %d of %d hosts have a result.\n",
		input.Plan.Scale, len(input.Plan.Nodes), scenario.Scaling.StreamCount, scenario.Scaling.ViewerCount, input.Plan.SegmentBytes,
		len(input.Hosts), len(input.Plan.Hosts))
	f.writeFinishes()
	f.writeRequests()
	f.writeJoins()
	f.writeMachines()
	f.writeOwners()
	f.writePurposes()
	f.writeUnitCosts()
	f.writeLimits()
	f.writeFunctions()
	return f.text.String()
}

func (f *formatter) beginTable(title, note string, columns ...any) {
	fmt.Fprintf(&f.text, "\n### %s\n\n%s\n\n", title, note)
	f.writeRow(columns...)
	f.text.WriteString(strings.Repeat("|---", len(columns)) + "|\n")
}

func (f *formatter) writeRow(cells ...any) {
	for _, cell := range cells {
		if number, isNumber := cell.(float64); isNumber {
			cell = formatNumber(number)
		}
		fmt.Fprintf(&f.text, "| %v ", cell)
	}
	f.text.WriteString("|\n")
}

func formatNumber(number float64) string {
	switch {
	case number == 0 || math.Abs(number) >= 100:
		return fmt.Sprintf("%.0f", number)
	case math.Abs(number) >= 1:
		return fmt.Sprintf("%.1f", number)
	}
	return fmt.Sprintf("%.2g", number)
}

// sumMachine returns the counters of host for the whole seconds that overlap [from, to) of the run's time.
func (f *formatter) sumMachine(host int, from, to time.Duration) (sum machineSecond, secondCount int64) {
	origin := f.Plan.LoadStart.Add(-f.Plan.Timeline.LoadStart)
	return f.machines[host].sumSeconds(origin.Add(from).Unix(), origin.Add(to+time.Second-1).Unix())
}

func (f *formatter) sumMachines(from, to time.Duration) (sum machineSecond, secondCount int64) {
	for host := range f.machines {
		hostSum, count := f.sumMachine(host, from, to)
		sum.addScaled(hostSum, 1)
		secondCount += count
	}
	return sum, secondCount
}

// sumCounter returns the total of name over all roles.
func (f *formatter) sumCounter(phase int, name string) (sum float64) {
	for _, counters := range f.roles[phase] {
		sum += float64(counters[name])
	}
	return sum
}

func (f *formatter) getSeconds(phase int) float64 {
	return (f.phases[phase].To - f.phases[phase].From).Seconds()
}
