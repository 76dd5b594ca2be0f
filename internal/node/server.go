package node

import (
	"context"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
)

// RunServer runs a server until ctx ends.
func RunServer(ctx context.Context, settings config.Server, environment Environment) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m, err := newMember(ctx, cluster.RoleServer, int64(settings.CapacityMbps*1e6), settings.Node, environment)
	if err != nil {
		return err
	}
	return m.runServices(ctx, newMux(m.Metrics, func() error { return nil }))
}
