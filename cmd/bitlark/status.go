package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"bitlark.example/bitlark/client"
)

// StatusCommand shows the state of a cluster.
type StatusCommand struct {
	AdminFlags
	JSON bool `name:"json" help:"Print the response of /v1/admin/status instead of tables."`
}

// Run prints the state once.
func (c *StatusCommand) Run(ctx context.Context) error {
	admin, err := c.newAdmin()
	if err != nil {
		return err
	}
	status, err := admin.GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetIndent("", "  ")
		return encoder.Encode(status)
	}
	return printStatusTables(status)
}

func printStatusTables(status client.ClusterStatus) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0) // A line without a tab ends a table.
	fmt.Fprintln(table, "SERVER\tREGION\tSTATE\tVIEWERS\tLOAD\tMBIT/S\tREPLICAS\tHELD\tUNREPAIRED\tREFUSALS\tGAPS\tFAILOVERS\tLAG SINCE START\tFAILURE DOMAIN")
	for _, region := range status.Regions {
		for _, server := range region.Servers {
			lag := "-"
			if server.DeliveryTotal > 0 {
				lag = fmt.Sprintf("%.0f ms", 1000*server.LagSecondsTotal/float64(server.DeliveryTotal))
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%.0f%%\t%.6g\t%d\t%d\t%d\t%d\t%d\t%d\t%s\t%s\n", server.ID, region.Name, server.State,
				server.ViewerCount, 100*float64(server.ReservedBps)/float64(server.CapacityBps), float64(server.CapacityBps)/1e6,
				server.ReplicaCount, server.HeldStreamCount, server.UnrepairedCount, server.RefusalTotal, server.GapTotal, server.FailoverTotal, lag, server.FailureDomain)
		}
	}
	fmt.Fprintln(table, "\nDIRECTORY\tREGION\tSTATE\tLOOKUPS\tSPILLS\tREFUSALS")
	for _, region := range status.Regions {
		for _, node := range region.Directories {
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%d\n", node.ID, region.Name, node.State, node.LookupTotal, node.SpillTotal, node.RefusalTotal)
		}
	}
	printIngresses(table, status)
	if len(status.TopStreams) > 0 {
		fmt.Fprintln(table, "\nSTREAM\tVIEWERS\tREPLICAS\t"+healthColumns)
	}
	for _, stream := range status.TopStreams {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", stream.Stream, stream.ViewerCount, stream.ReplicaCount, formatHealth(stream.Live, stream.StreamHealth))
	}
	if len(status.TroubledStreams) > 0 {
		fmt.Fprintln(table, "\nUPLOAD PROBLEMS\t"+healthColumns)
	}
	for _, stream := range status.TroubledStreams {
		fmt.Fprintf(table, "%s\t%s\n", stream.Name, formatHealth(stream.Live, stream.StreamHealth))
	}
	fmt.Fprintf(table, "\nLive streams: %d. `bitlark streams` lists all.\n", status.LiveStreamCount)
	printWarnings(table, status)
	return table.Flush()
}

func printIngresses(table io.Writer, status client.ClusterStatus) {
	header := "\nINGRESS\tREGION\tSTATE\tBROADCASTS\tLIMIT\n"
	for _, region := range status.Regions {
		for _, node := range region.Ingresses {
			fmt.Fprintf(table, "%s%s\t%s\t%s\t%d\t%d\n", header, node.ID, region.Name, node.State, node.BroadcastCount, node.MaxBroadcastCount)
			header = ""
		}
	}
}

// printWarnings prints each distinct warning once, with its nodes or streams.
func printWarnings(output io.Writer, status client.ClusterStatus) {
	idsByWarning := make(map[string][]string)
	addWarnings := func(id string, warnings []string) {
		for _, warning := range warnings {
			idsByWarning[warning] = append(idsByWarning[warning], id)
		}
	}
	for _, region := range status.Regions {
		for _, server := range region.Servers {
			addWarnings(server.ID, server.Warnings)
		}
		for _, node := range region.Directories {
			addWarnings(node.ID, node.Warnings)
		}
		for _, node := range region.Ingresses {
			addWarnings(node.ID, node.Warnings)
		}
	}
	if status.Unconfirmed {
		addWarnings("this status", []string{unconfirmedWarning})
	}
	incompleteStreams := make(map[string]bool)
	for _, stream := range status.TopStreams {
		incompleteStreams[stream.Stream] = stream.Incomplete
	}
	for _, stream := range status.TroubledStreams {
		incompleteStreams[stream.Name] = stream.Incomplete
	}
	for _, stream := range slices.Sorted(maps.Keys(incompleteStreams)) {
		if incompleteStreams[stream] {
			addWarnings(stream, []string{incompleteFiguresWarning})
		}
	}
	for _, warning := range slices.Sorted(maps.Keys(idsByWarning)) {
		fmt.Fprintf(output, "\nWarning for %s:\n  %s\n", strings.Join(idsByWarning[warning], ", "), warning)
	}
}
