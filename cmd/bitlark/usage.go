package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// UsageCommand prints usage by the minute.
type UsageCommand struct {
	Stream string `arg:"" optional:"" help:"Show only this stream."`
	AdminFlags
	Since time.Duration `default:"5m" help:"How far back to start, at most 24h. The current minute is the last."`
	JSON  bool          `name:"json" help:"Print one JSON object for each minute instead of a table."`
}

// Run prints the minutes in ascending order.
func (c *UsageCommand) Run(ctx context.Context) (err error) {
	if c.Since < 0 || c.Since > api.UsageRetention {
		return fmt.Errorf("--since is %v, expected 0s to %v", c.Since, api.UsageRetention)
	}
	if c.Stream != "" {
		if c.Stream, err = api.ParseStreamName(c.Stream); err != nil {
			return err
		}
	}
	admin, err := c.newAdmin()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	if !c.JSON {
		fmt.Fprintln(table, "MINUTE\tSTREAM\tBYTES\tVIEWER-SECONDS\tSTATE")
	}
	now := time.Now()
	for minute := now.Add(-c.Since).Truncate(time.Minute); !minute.After(now); minute = minute.Add(time.Minute) {
		usage, err := admin.GetUsage(ctx, minute)
		if err != nil {
			return err
		}
		if len(usage.MissingServers) > 0 {
			fmt.Fprintf(os.Stderr, "Warning: %s lacks the share of %s.\n", usage.Minute.Format(time.RFC3339), strings.Join(usage.MissingServers, ", "))
		}
		if len(usage.LostServers) > 0 {
			fmt.Fprintf(os.Stderr, "Warning: %s may have lost counts of %s.\n", usage.Minute.Format(time.RFC3339), strings.Join(usage.LostServers, ", "))
		}
		usage.Streams = slices.DeleteFunc(usage.Streams, func(row api.StreamUsage) bool { return c.Stream != "" && row.Stream != c.Stream })
		if c.JSON {
			if err := json.NewEncoder(os.Stdout).Encode(usage); err != nil {
				return err
			}
			continue
		}
		state := "final"
		if usage.Incomplete {
			state = "incomplete"
		}
		for _, row := range usage.Streams {
			fmt.Fprintf(table, "%s\t%s\t%d\t%.1f\t%s\n", usage.Minute.Format(time.RFC3339), row.Stream, row.Bytes, row.ViewerSeconds, state)
		}
	}
	return table.Flush()
}
