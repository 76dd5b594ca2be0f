package main

import (
	"context"

	"github.com/alecthomas/kong"

	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/node"
)

// IngressCommand runs an ingress.
type IngressCommand struct {
	Settings config.Ingress `embed:""`
	Process  processFlags   `embed:""`
}

// Run serves until ctx ends.
func (c *IngressCommand) Run(ctx context.Context, parsed *kong.Context) error {
	if err := c.Settings.CheckSettings(); err != nil {
		return err
	}
	if c.Process.Check {
		return printSettings(parsed, node.CheckIngressCredentials(c.Settings))
	}
	return node.RunIngress(ctx, c.Settings, c.Process.newEnvironment(c.Settings.ID, nil))
}
