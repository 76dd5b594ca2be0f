package streamlog

import (
	"context"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

const keyLoadInterval = 200 * time.Millisecond

// loadOwnedKeys caches the key of each live stream that this server owns, until ctx ends. etcd may
// fail between a handover and the next upload.
func (s *Service) loadOwnedKeys(ctx context.Context) {
	for timing.WaitForTick(ctx, keyLoadInterval) {
		var loads sync.WaitGroup
		for _, held := range s.ListHeldStreams() {
			if record := held.Record; record.Live && record.Owner.ID == s.options.Self.ID && !s.options.Metadata.HoldKey(record.Stream, record.Revision) {
				loads.Go(func() { _ = s.options.Metadata.LoadKey(ctx, record.Stream) }) // The next tick or upload tries again.
			}
		}
		loads.Wait()
	}
}
