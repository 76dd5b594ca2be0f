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
	var heldStreams []ownership.HeldStream
	for timing.WaitForTick(ctx, keyLoadInterval) {
		var loads sync.WaitGroup
		heldStreams = s.AppendHeldStreams(heldStreams[:0])
		for index := range heldStreams {
			record := &heldStreams[index].Record
			if record.Live && record.Owner.ID == s.options.Self.ID && !s.options.Metadata.HoldKey(record.Stream, record.Revision) {
				loads.Go(func() { _ = s.options.Metadata.LoadKey(ctx, record.Stream) }) // The next tick or upload tries again.
			}
		}
		loads.Wait()
	}
}
