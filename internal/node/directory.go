package node

import (
	"context"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
)

// RunDirectory runs a directory node until ctx ends.
func RunDirectory(ctx context.Context, settings config.Directory, environment Environment) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m, err := newMember(ctx, cluster.RoleDirectory, 0, settings.Node, environment)
	if err != nil {
		return err
	}
	return m.runServices(ctx, newMux(m.Metrics, func() error { return nil }))
}
