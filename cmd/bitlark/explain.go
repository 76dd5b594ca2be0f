package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"bitlark.example/bitlark/client"
)

// ExplainCommand shows why a stream is where it is.
type ExplainCommand struct {
	Stream string `arg:"" help:"Stream name."`
	AdminFlags
	Region string `env:"-" help:"Show only this region."`
}

// Run prints the placement once.
func (c *ExplainCommand) Run(ctx context.Context) error {
	admin, err := c.newAdmin()
	if err != nil {
		return err
	}
	status, err := admin.GetStream(ctx, c.Stream)
	if err != nil {
		return err
	}
	if c.Region != "" {
		if status, err = selectRegion(status, c.Region); err != nil {
			return err
		}
	}
	return printExplanation(os.Stdout, time.Now(), status)
}

func selectRegion(status client.StreamStatus, region string) (client.StreamStatus, error) {
	if slices.Contains(status.UnreachableRegions, region) {
		return status, fmt.Errorf("no directory node of region %q answers", region)
	}
	var names []string
	for _, plan := range status.Regions {
		names = append(names, plan.Region)
	}
	if names = slices.Compact(names); !slices.Contains(names, region) {
		return status, fmt.Errorf("--region is %q, expected one of %s", region, strings.Join(names, ", "))
	}
	status.Regions, status.UnreachableRegions = slices.DeleteFunc(status.Regions, func(plan client.RegionPlan) bool { return plan.Region != region }), nil
	status.Replicas = slices.DeleteFunc(status.Replicas, func(replica client.ReplicaStatus) bool { return replica.Region != region })
	return status, nil
}

func printExplanation(output io.Writer, now time.Time, status client.StreamStatus) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0) // A line without a tab ends a table.
	state := "Live"
	if !status.Live {
		state = "Ended"
	}
	fmt.Fprintf(table, "%s, epoch %d, owner %s, backup %s\n", state, status.Epoch, status.Owner, status.Backup)
	fmt.Fprintln(table, "\nREGION\tVIEWERS\tREPLICAS\tTARGET\tA JOIN NOW")
	for _, plan := range status.Regions {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\n", formatWithRendition(plan.Region, plan.Rendition), plan.ViewerCount, plan.ReplicaCount, plan.ReplicaTarget, describeJoin(status.Live, plan))
	}
	if len(status.Replicas) > 0 {
		fmt.Fprintln(table, "\nSERVER\tREGION\tVIEWERS\tREASON\tAGE\tSOURCE\tDEPTH\tSTATE")
	}
	for _, replica := range status.Replicas {
		source := cmp.Or(replica.Source, "-")
		if replica.SourceRegion != "" && replica.SourceRegion != replica.Region {
			source += " in " + replica.SourceRegion
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%v\t%s\t%d\t%s\n", formatWithRendition(replica.Server, replica.Rendition), replica.Region, replica.ViewerCount, replica.Reason,
			max(now.Sub(replica.StartedAt), 0).Round(time.Second), source, replica.Depth, describeReplicaState(replica))
	}
	if len(status.UnreachableRegions) > 0 {
		fmt.Fprintf(table, "\nWarning: no directory node answers in %s.\n", strings.Join(status.UnreachableRegions, ", "))
	}
	if status.Unconfirmed {
		fmt.Fprintf(table, "\nWarning: %s.\n", unconfirmedWarning)
	}
	return table.Flush()
}

func formatWithRendition(name, rendition string) string {
	if rendition == "" {
		return name
	}
	return name + " (" + rendition + ")"
}

func describeJoin(isLive bool, plan client.RegionPlan) string {
	switch {
	case !isLive:
		return "is refused: the broadcast has ended"
	case plan.JoinTarget == "":
		return "is refused: no server has capacity"
	case plan.JoinRegion != plan.Region:
		return fmt.Sprintf("spills to %s in %s: the region is full or degraded", plan.JoinTarget, plan.JoinRegion)
	case plan.Surging:
		return "stays at its entry server: the audience is surging"
	case plan.JoinStartsReplica:
		return fmt.Sprintf("goes to %s, which starts a replica", plan.JoinTarget)
	}
	return fmt.Sprintf("goes to %s, which has the stream", plan.JoinTarget)
}

func describeReplicaState(replica client.ReplicaStatus) string {
	switch {
	case replica.Draining:
		return "draining"
	case !replica.Current:
		return "stale"
	case replica.Late:
		return "late"
	}
	return "current"
}
