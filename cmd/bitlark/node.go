package main

import (
	"context"
	"log/slog"
	"os"

	"github.com/alecthomas/kong"

	"bitlark.example/bitlark/internal/access/redaction"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/host"
	"bitlark.example/bitlark/internal/host/heap"
	"bitlark.example/bitlark/internal/node"
)

// processFlags are the flags of every node role that are not node settings.
type processFlags struct {
	Config   config.File `help:"YAML file whose keys are these flag names. Flags and the environment override it." env:"-"`
	LogLevel slog.Level  `help:"Lowest level to log: debug, info, warn or error." default:"info"`
	Check    bool        `help:"Check the settings and the files that they name, print the settings, and exit." env:"-"`
}

func (f processFlags) newEnvironment(id string, terminated terminationSignal) node.Environment {
	logger := slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: f.LogLevel, ReplaceAttr: redaction.RedactAttribute}))
	slog.SetDefault(logger.With("node", id))
	slog.SetDefault(logger.With("node", id)) // Libraries, and the readers of state files, have no other.
	return node.Environment{Logger: logger, StopRequested: terminated, Files: new(node.LoadedFiles), Frontend: node.NewFrontend()}
}

// runNode calls run again for as long as its error needs a restart.
func runNode[Settings any](ctx context.Context, run func(context.Context, Settings, node.Environment) error, settings Settings, environment node.Environment) error {
	for {
		err := run(ctx, settings, environment)
		if !node.NeedsRestart(err) {
			return err
		}
		environment.Logger.Warn(err.Error() + "; the node starts again")
	}
}

// ServerCommand runs a server.
type ServerCommand struct {
	Settings config.Server `embed:""`
	Process  processFlags  `embed:""`
}

// Run serves until ctx ends, or until the drain that SIGTERM starts has finished.
func (c *ServerCommand) Run(ctx context.Context, terminated terminationSignal, parsed *kong.Context) error {
	if err := c.Settings.CheckSettings(); err != nil {
		return err
	}
	if c.Process.Check {
		return checkServer(parsed, c.Settings)
	}
	heap.LimitGarbage()
	heap.ReserveHugePages()
	return runNode(ctx, new(node.ServerProcess).RunServer, c.Settings, c.Process.newEnvironment(c.Settings.ID, terminated))
}

// DirectoryCommand runs a directory node.
type DirectoryCommand struct {
	Settings config.Directory `embed:""`
	Process  processFlags     `embed:""`
}

// Run serves until ctx ends, or until the requests that were running at SIGTERM have finished.
func (c *DirectoryCommand) Run(ctx context.Context, terminated terminationSignal, parsed *kong.Context) error {
	if err := c.Settings.CheckSettings(); err != nil {
		return err
	}
	if c.Process.Check {
		return checkDirectory(parsed, c.Settings)
	}
	defer heap.AllocateBallast()()
	environment := c.Process.newEnvironment(c.Settings.ID, terminated)
	host.YieldToServers(environment.Logger)
	return runNode(ctx, new(node.DirectoryProcess).RunDirectory, c.Settings, environment)
}

// MetadataCommand runs an embedded etcd member.
type MetadataCommand struct {
	Settings config.Metadata `embed:""`
	Process  processFlags    `embed:""`
}

// Run serves until ctx ends.
func (c *MetadataCommand) Run(ctx context.Context, parsed *kong.Context) error {
	if err := c.Settings.CheckSettings(); err != nil {
		return err
	}
	if c.Process.Check {
		return printSettings(parsed, node.CheckCommonCredentials(c.Settings.Common))
	}
	return node.RunMetadata(ctx, c.Settings, c.Process.newEnvironment(c.Settings.ID, nil))
}
