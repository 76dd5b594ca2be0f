package main

import (
	"context"
	"fmt"
	"time"

	"bitlark.example/bitlark/internal/lab/realnet/validation"
	"bitlark.example/bitlark/internal/lab/workload"
	"bitlark.example/bitlark/internal/timing"
)

type validateLinksCommand struct {
	workload.Access `embed:""`

	ServerMbps        int64    `help:"Payload rate of the server's link." default:"1000"`
	Viewers           []int    `help:"Existing viewers in each scenario; 0 is an idle server." default:"0,80"`
	Joins             int      `help:"Joins in each run. A run takes half a second for each." default:"40"`
	CongestionControl []string `help:"Congestion control of real TCP." default:"cubic,bbr"`
	BurstPackets      int      `help:"Packets that segmentation offload may join; 1 turns it off." default:"8"`
	Repeats           int      `help:"Runs of each scenario, alternating between emulated and real links." default:"3"`
}

func (c validateLinksCommand) Run(ctx context.Context) error {
	if err := c.ValidateAccess(); err != nil {
		return err
	}
	if c.ServerMbps < 1 {
		return fmt.Errorf("server-mbps is %d, expected at least 1", c.ServerMbps)
	}
	fmt.Print("Join times in ms. A percentage is the emulated time's error against that row.\n\n",
		"| Viewers | Links | p50 | Mean | p90 | Max | Late packets |\n|---|---|---|---|---|---|---|\n")
	for _, viewerCount := range c.Viewers {
		scenario := validation.Scenario{
			Access: c.Access, ServerRateBps: c.ServerMbps * 1e6, ViewerCount: viewerCount, JoinCount: c.Joins, BurstPackets: c.BurstPackets,
		}
		for range c.Repeats {
			emulated, err := validation.MeasureEmulated(ctx, scenario)
			if err != nil {
				return fmt.Errorf("measure emulated links: %w", err)
			}
			fmt.Printf("| %d | emulated |%s |\n", viewerCount, formatJoinCells(emulated, nil))
			for _, algorithm := range c.CongestionControl {
				joins, statistics, err := validation.MeasureReal(ctx, scenario, algorithm)
				if err != nil {
					return fmt.Errorf("measure real TCP with %s: %w", algorithm, err)
				}
				fmt.Printf("| %d | %s |%s %.2f%% |\n", viewerCount, algorithm, formatJoinCells(joins, emulated), statistics.ComputeLatePercent())
			}
		}
	}
	return nil
}

func formatJoinCells(joins, emulated validation.Joins) (cells string) {
	listStatistics := func(joins validation.Joins) []time.Duration {
		return []time.Duration{timing.GetQuantile(joins, 0.5), joins.ComputeMean(), timing.GetQuantile(joins, 0.9), timing.GetQuantile(joins, 1)}
	}
	for index, duration := range listStatistics(joins) {
		cells += fmt.Sprintf(" %d", duration.Milliseconds())
		if emulated != nil {
			cells += fmt.Sprintf(" (%+.0f%%)", 100*(listStatistics(emulated)[index].Seconds()/duration.Seconds()-1))
		}
		cells += " |"
	}
	return cells
}
