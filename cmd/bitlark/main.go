// Command bitlark runs the nodes of a Bitlark cluster, and publishes to and watches one.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"

	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/node"
)

// commands lists the subcommands. Each has a method Run(context.Context) error.
type commands struct {
	Dev            DevCommand            `cmd:"" help:"Run a whole cluster on loopback, with a demo broadcast."`
	Publish        PublishCommand        `cmd:"" help:"Publish MPEG-TS from standard input, or a test pattern."`
	Watch          WatchCommand          `cmd:"" help:"Receive a live stream."`
	Record         RecordCommand         `cmd:"" help:"Archive streams or a clip as HLS, in a directory or an S3 bucket."`
	Key            KeyCommand            `cmd:"" help:"Create a stream key, and revoke the earlier one."`
	Access         AccessCommand         `cmd:"" help:"Make a stream private or public."`
	Sign           SignCommand           `cmd:"" help:"Sign a playback URL of a private stream."`
	Raid           RaidCommand           `cmd:"" help:"Start synthetic viewers of a stream."`
	AnnounceRaid   AnnounceRaidCommand   `cmd:"" help:"Send the audience of one stream to another, after a countdown."`
	CancelRaid     CancelRaidCommand     `cmd:"" help:"Cancel an announced raid."`
	Takedown       TakedownCommand       `cmd:"" help:"Revoke a stream's key, end its broadcast and delete its window."`
	Streams        StreamsCommand        `cmd:"" help:"List the live streams, with their viewers and upload problems."`
	Events         EventsCommand         `cmd:"" help:"Print the feed of starts, ends, failovers, raids and takedowns."`
	Usage          UsageCommand          `cmd:"" help:"Show the bytes and viewer-seconds of each stream, by the minute."`
	Explain        ExplainCommand        `cmd:"" help:"Show why a stream is on each of its servers, and where a join would go."`
	Status         StatusCommand         `cmd:"" help:"Show the nodes and the top streams of a cluster."`
	Drain          DrainCommand          `cmd:"" help:"Hand a server's viewers, streams and window to other servers."`
	RollingRestart RollingRestartCommand `cmd:"" help:"Drain and restart all servers, in batches that the fleet can spare."`
	Remove         RemoveCommand         `cmd:"" help:"Remove a stopped server or directory node from the cluster."`
	Server         ServerCommand         `cmd:"" help:"Run a server, which saves and delivers segments."`
	Directory      DirectoryCommand      `cmd:"" help:"Run a directory node, which places streams and redirects viewers."`
	Ingress        IngressCommand        `cmd:"" help:"Run an ingress, which receives RTMP and SRT from encoders."`
	Metadata       MetadataCommand       `cmd:"" help:"Run an embedded etcd member."`
	Etcd           EtcdCommand           `cmd:"" help:"Initialize a new cluster, back up and restore etcd, and change its members."`
	Version        VersionCommand        `cmd:"" help:"Print the version."`
}

// terminationSignal is closed on SIGTERM. A command's Run may take it as a second parameter.
type terminationSignal <-chan struct{}

// nodeCommands are the commands that run one node.
var nodeCommands = []string{"server", "directory", "metadata", "ingress"}

func main() {
	parsed := kong.Parse(&commands{},
		kong.Name("bitlark"),
		kong.Description("Bitlark is a live video delivery network."),
		config.NewEnvironmentVariables(),
		config.NewPathMapper(),
		config.NewIntegerMapper(),
		kong.ShortUsageOnError(),
	)
	ctx, stopInterrupts := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stopInterrupts()
	terminationSignals := []os.Signal{syscall.SIGTERM}
	if slices.Contains(nodeCommands, parsed.Command()) {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // A node reloads at SIGHUP, and must survive one while it starts.
	} else if !signal.Ignored(syscall.SIGHUP) {
		terminationSignals = append(terminationSignals, syscall.SIGHUP) // The terminal has closed, and nohup is not in use.
	}
	terminated, stopTerminations := signal.NotifyContext(ctx, terminationSignals...)
	defer stopTerminations()
	if command := parsed.Command(); command != "server" && command != "directory" {
		ctx = terminated // Only those two have work to hand over.
	}
	parsed.BindTo(ctx, (*context.Context)(nil))
	parsed.FatalIfErrorf(parsed.Run(terminationSignal(terminated.Done())))
}

// VersionCommand prints the version.
type VersionCommand struct{}

// Run prints one line.
func (VersionCommand) Run() error {
	fmt.Printf("bitlark %s (%s, %s/%s)\n", node.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return nil
}
