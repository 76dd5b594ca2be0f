package streamlog

import (
	"context"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/timing"
)

const keyLoadInterval = 200 * time.Millisecond

// loadOwnedKeys caches the key of each live stream that this server owns, until ctx ends. etcd may
// fail between a handover and the next upload.
func (s *Service) loadOwnedKeys(ctx context.Context) {
	var owned []ownership.OwnedStream
	for timing.WaitForTick(ctx, keyLoadInterval) {
		var loads sync.WaitGroup
		s.runWithNodeLock(func(node *ownership.Node, _ time.Time) { owned = node.AppendOwnedStreams(owned[:0]) })
		for _, stream := range owned {
			if !s.options.Metadata.HoldKey(stream.Name, stream.Revision) {
				loads.Go(func() { _ = s.options.Metadata.LoadKey(ctx, stream.Name) }) // The next tick or upload tries again.
			}
		}
		loads.Wait()
	}
}
