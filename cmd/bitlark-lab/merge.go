package main

import (
	"fmt"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/lab/runner/result"
)

type mergeCommand struct {
	Results    []string               `arg:"" type:"existingfile" help:"Result file of each host."`
	Report     string                 `type:"path" placeholder:"FILE" help:"Write the JSON report to this file."`
	ClockError time.Duration          `default:"50ms" help:"Bound on the difference between the clocks of any two hosts. Time limits that span hosts are relaxed by it."`
	Fault      []result.ExternalFault `placeholder:"START-END[:HOST...|:outage]" help:"Time of the measured period in which a fault from outside the lab was in effect, and the indexes of the failed hosts, such as 30s-45s:2:3. Write :outage instead if no server was left."`

	tableFlags `embed:""`
}

func (c *mergeCommand) Run() error {
	if c.ClockError < 0 {
		return fmt.Errorf("--clock-error is %v, expected 0s or more", c.ClockError)
	}
	merger, err := result.MergeFiles(c.Results)
	if err != nil {
		return err
	}
	return writeReport(merger, result.Conditions{ClockError: c.ClockError, ExternalFaults: c.Fault}, c.Report, c.tableFlags)
}

// writeReport prints the report, and saves it unless path is empty. It fails if a promise is violated or a process failed.
func writeReport(merger *result.Merger, conditions result.Conditions, path string, table tableFlags) error {
	outcome, err := merger.BuildOutcome(conditions)
	if err != nil {
		return err
	}
	fmt.Print(outcome.FormatSummary())
	if path != "" {
		if err := outcome.Report.WriteFile(path); err != nil {
			return err
		}
	}
	if err := table.writeTable(merger); err != nil {
		return err
	}
	if count := outcome.Report.ViolationCount; count > 0 {
		return fmt.Errorf("%d violations of the promises", count)
	}
	if failures := outcome.Details.Failures; len(failures) > 0 {
		return fmt.Errorf("the run is incomplete: %s", strings.Join(failures, "; "))
	}
	return nil
}
