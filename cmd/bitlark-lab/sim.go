package main

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"bitlark.example/bitlark/internal/lab/baseline"
	"bitlark.example/bitlark/internal/lab/simulator"
	"bitlark.example/bitlark/internal/lab/workload"
)

const (
	simProgressInterval = 30 * time.Second
	// Nearly all of the heap is long-lived, so frequent collections would free little.
	simGCPercent        = 400
	simMemoryLimitBytes = 14 << 30
)

type simCommand struct {
	Workload string  `arg:"" type:"existingfile" help:"Workload file."`
	Scale    float64 `default:"1" help:"Factor for the counts of servers, streams and viewers."`
	Seed     *uint64 `help:"Random seed. Default: the workload's."`
	Report   string  `type:"path" placeholder:"FILE" help:"Write the JSON report to this file."`
	baseline.Flags
	workload.Access
	Directories        int                          `default:"3" help:"Directory nodes per region."`
	Ramp               time.Duration                `default:"30s" help:"Virtual time in which the initial audience joins."`
	Settle             time.Duration                `default:"20s" help:"Virtual time between the ramp and the measured period."`
	StandbyPreparation simulator.StandbyPreparation `enum:"none,replicas,connections" default:"none" help:"What exists at a viewer's standby in another region before a failure: ${enum}."`
	CPUProfile         string                       `type:"path" placeholder:"FILE" help:"Write a CPU profile to this file."`
}

func (c *simCommand) Run(ctx context.Context) error {
	policy, err := c.ResolvePolicy()
	if err != nil {
		return err
	}
	scenario, err := workload.LoadScenario(c.Workload, c.Scale, c.Seed)
	if err != nil {
		return err
	}
	if c.CPUProfile != "" {
		profile, err := os.Create(c.CPUProfile)
		if err != nil {
			return err
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(simGCPercent)
		debug.SetMemoryLimit(simMemoryLimitBytes)
	}
	result, err := simulator.SimulateWorkload(ctx, scenario, simulator.Options{
		Policy: policy, Access: c.Access, DirectoryCount: c.Directories, Ramp: c.Ramp, Settle: c.Settle, StandbyPreparation: c.StandbyPreparation,
		ReportProgress: func(now time.Duration) {
			if now%simProgressInterval == 0 {
				fmt.Fprintf(os.Stderr, "virtual time %v of %v\n", now, scenario.Duration)
			}
		},
	})
	if err != nil {
		return err
	}
	fmt.Print(result.FormatSummary(), simulator.FormatBreakdown(result))
	if c.Report != "" {
		if err := result.WriteFile(c.Report); err != nil {
			return err
		}
	}
	if result.ViolationCount > 0 {
		return fmt.Errorf("%d promise violations", result.ViolationCount)
	}
	return nil
}
