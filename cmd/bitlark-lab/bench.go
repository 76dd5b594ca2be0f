package main

import (
	"context"
	"encoding/json"
	"os"

	"bitlark.example/bitlark/internal/lab/nodebench"
	"bitlark.example/bitlark/internal/lab/nodebench/load"
)

type benchCommand struct {
	Options nodebench.Options `embed:""`
}

// Run measures one node beside other servers.
func (c *benchCommand) Run(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return nodebench.Run(ctx, c.Options, nodebench.Commands{
		Host: []string{executable, "bench-host"}, Load: []string{executable, "bench-load"},
	})
}

// benchHostCommand is the stage of benchCommand in the server's network namespace.
type benchHostCommand struct{}

func (benchHostCommand) Run(ctx context.Context) error {
	return nodebench.RunInNamespace(ctx, os.Stdin, os.Stdout)
}

// benchLoadCommand is the stage of benchCommand in the clients' network namespace.
type benchLoadCommand struct{}

func (benchLoadCommand) Run(ctx context.Context) error {
	var spec load.Spec
	if err := json.NewDecoder(os.Stdin).Decode(&spec); err != nil {
		return err
	}
	result, err := load.MeasureServer(ctx, spec)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}
