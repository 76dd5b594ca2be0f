package main

import (
	"encoding/json"
	"fmt"
	"os"

	"bitlark.example/bitlark/internal/lab/limit"
	"bitlark.example/bitlark/internal/lab/runner/result"
)

type limitCommand struct {
	SegmentBytes int    `default:"1500" help:"Bytes of a segment, as in the run command."`
	Rounds       int    `default:"40" help:"Rounds of each measurement. A round has one operation on each of 64 connections."`
	DataDir      string `type:"existingdir" placeholder:"DIR" help:"Where the saves are written. Default: the temporary directory."`
}

// Run prints the JSON that --limits reads.
func (c *limitCommand) Run() error {
	report, err := limit.MeasureLimits(limit.Options{SegmentBytes: c.SegmentBytes, RoundCount: c.Rounds, Directory: c.DataDir})
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(report)
}

type tableFlags struct {
	Table  string `type:"path" placeholder:"FILE" help:"Write Markdown tables of where the time goes to this file."`
	Limits string `type:"existingfile" placeholder:"FILE" help:"Output of the limit command, with which --table compares the costs."`
}

func (f tableFlags) writeTable(merger *result.Merger) error {
	if f.Table == "" {
		return nil
	}
	var limits *limit.Report
	if f.Limits != "" {
		encoded, err := os.ReadFile(f.Limits)
		if err == nil {
			err = json.Unmarshal(encoded, &limits)
		}
		if err != nil {
			return fmt.Errorf("read --limits %s: %w", f.Limits, err)
		}
	}
	return os.WriteFile(f.Table, []byte(merger.FormatTimeTable(limits)), 0o644)
}
