package load

import (
	"context"
	"math/rand/v2"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/wire"
)

const (
	rampConnectionsPerDirectory = 2
	// rampConnectTime is below the idle timeout of a directory node.
	rampConnectTime = 20 * time.Second
)

// openRampConnections sets w.rampConnections for viewerCount initial viewers. It opens the first ones gradually
// before the ramp, in whose first second each directory node would otherwise get a handshake from every worker.
func (w *worker) openRampConnections(ctx context.Context, viewerCount int) {
	timeline := w.plan.Timeline
	directories := w.plan.ListNodes(func(node plan.Node) bool { return node.Role == cluster.RoleDirectory })
	var addresses []string
	for _, node := range directories {
		addresses = append(addresses, node.GetAddress(plan.PortPublic))
	}
	w.rampConnections = wire.NewSharedConnections(addresses)
	for _, node := range directories {
		at := timeline.ViewerRampStart - rand.N(min(rampConnectTime, timeline.ViewerRampStart-timeline.LoadStart))
		for range min(rampConnectionsPerDirectory, viewerCount/len(directories)) {
			w.clients.Go(func() {
				transport := wire.NewTransport(w.newDialer(node.Region, linksim.ReferenceRateBps))
				defer transport.Close()
				if transport.Shared = w.rampConnections; w.clock.SleepUntil(ctx, at) {
					// After a failure, a viewer dials again.
					_, _ = requestStatus(ctx, transport, node.GetURL(plan.PortPublic)+"/healthz", w.clock.ConvertToTime(at+lookupTimeout))
				}
			})
		}
	}
	w.clients.Go(func() {
		w.clock.SleepUntil(ctx, timeline.ViewerRampEnd)
		w.rampConnections.Close()
	})
}
