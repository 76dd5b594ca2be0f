package streamlog

import (
	"context"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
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

// ConfirmKey reports whether the owner of stream has key as its current key. It needs no etcd. false proves nothing.
func (s *Service) ConfirmKey(ctx context.Context, stream, key string) bool {
	askOwner := func(owner string) bool {
		return owner != "" && s.describeStream(ctx, owner, &logpb.DescribeRequest{Stream: stream, Key: []byte(key)}).GetIsKeyCurrent()
	}
	knownOwner := s.getKnownRoute(stream).GetOwner()
	if askOwner(knownOwner) {
		return true
	}
	owner := s.locateRoute(ctx, stream).GetOwner()
	return owner != knownOwner && askOwner(owner)
}

// isOwnedKey reports whether record names this server as the owner, and key is the current key of its stream. It does not block.
func (s *Service) isOwnedKey(record metadata.StreamRecord, key string) bool {
	return !record.Retired && record.Owner.ID == s.options.Self.ID && s.options.Metadata.IsKeyCurrent(record.Stream, key, record.Revision)
}
