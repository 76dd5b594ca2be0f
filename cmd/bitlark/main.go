// Command bitlark runs the nodes of a Bitlark cluster, and publishes to and watches one.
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
	Dev       DevCommand       `cmd:"" help:"Run a whole cluster on loopback, with a demo broadcast."`
	Publish   PublishCommand   `cmd:"" help:"Publish MPEG-TS from standard input, or a test pattern."`
	Watch     WatchCommand     `cmd:"" help:"Receive a live stream."`
	Server    ServerCommand    `cmd:"" help:"Run a server, which saves and delivers segments."`
	Directory DirectoryCommand `cmd:"" help:"Run a directory node, which places streams and redirects viewers."`
	Metadata  MetadataCommand  `cmd:"" help:"Run an embedded etcd member."`
}

func main() {
	parsed := kong.Parse(&commands{},
		kong.Name("bitlark"),
		kong.Description("Bitlark is a live video delivery network."),
		kong.DefaultEnvars("BITLARK"),
		kong.ShortUsageOnError(),
	)
	ctx, stopSignals := signal.NotifyContext(context.Background(), listStopSignals(parsed.Command())...)
	defer stopSignals()
	parsed.BindTo(ctx, (*context.Context)(nil))
	parsed.FatalIfErrorf(parsed.Run())
}

// listStopSignals returns the signals that cancel command. SIGTERM drains a server instead.
func listStopSignals(command string) []os.Signal {
	if command == "server" {
		return []os.Signal{os.Interrupt}
	}
	return []os.Signal{os.Interrupt, syscall.SIGTERM}
}
