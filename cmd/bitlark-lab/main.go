// Command bitlark-lab drives workloads against Bitlark, checks the promises and reports figures.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commands lists the subcommands. Each has a method Run(context.Context) error.
type commands struct {
	ValidateLinks validateLinksCommand `cmd:"" help:"Compare joins on emulated links with joins on real TCP. Needs root."`
	PeerRaid      peerRaidCommand      `cmd:"" help:"Run one raid on real TCP against Bitlark and against HAProxy over nginx. Needs root."`

	Run     runCommand     `cmd:"" help:"Run a workload on real processes."`
	Merge   mergeCommand   `cmd:"" help:"Combine the results of a run on several hosts into a report."`
	Limit   limitCommand   `cmd:"" help:"Measure the least cost of a delivery, a save, a copy and a handshake on this machine."`
	Check   checkCommand   `cmd:"" help:"Check recorded client histories against the promises."`
	Node    nodeCommand    `cmd:"" hidden:""`
	Worker  workerCommand  `cmd:"" hidden:""`
	Sim     simCommand     `cmd:"" help:"Run a workload in virtual time."`
	Compare compareCommand `cmd:"" help:"Print tables of reports, and write a page with their plots."`

	Bench     benchCommand     `cmd:"" help:"Measure one node beside other servers. Needs root."`
	BenchHost benchHostCommand `cmd:"" hidden:""`
	BenchLoad benchLoadCommand `cmd:"" hidden:""`
}

func main() {
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stopSignals()
	parsed := kong.Parse(&commands{},
		kong.Name("bitlark-lab"),
		kong.Description("Drive workloads against Bitlark, check its promises and report figures."),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.ShortUsageOnError(),
	)
	parsed.FatalIfErrorf(parsed.Run())
}
