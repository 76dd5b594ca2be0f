package main

import (
	"context"
	"log/slog"
	"os"

	"bitlark.example/bitlark/internal/host"
	"bitlark.example/bitlark/internal/lab/runner/labnode"
	"bitlark.example/bitlark/internal/lab/runner/load"
)

// nodeCommand and workerCommand are the child processes of the run command. Each reads its
// configuration from the standard input.
type (
	nodeCommand   struct{}
	workerCommand struct{}
)

func (nodeCommand) Run(ctx context.Context) error {
	return labnode.Run(ctx, os.Stdin, os.Stdout, slog.New(slog.NewTextHandler(os.Stderr, nil)))
}

func (workerCommand) Run(ctx context.Context) error {
	host.GrowDescriptorTable() // A stall of the worker would count as join time.
	return load.Run(ctx, os.Stdin, os.Stdout, slog.New(slog.NewTextHandler(os.Stderr, nil)))
}
