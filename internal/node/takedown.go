package node

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/notify"
)

// knownTakedowns has the takedowns that a server has seen, by stream. It keeps them on disk, because
// etcd may lose them while every server is stopped.
type knownTakedowns = map[string]metadata.Takedown

// followTakedowns applies known and then each newer takedown, until ctx ends. It replaces the map in known
// and never modifies one. It closes loaded after the first listing.
func (s *server) followTakedowns(ctx context.Context, known *atomic.Pointer[knownTakedowns], loaded chan<- struct{}) {
	applied, closeLoaded := knownTakedowns{}, sync.OnceFunc(func() { close(loaded) })
	s.metadata.WatchTakedowns(ctx, func(listed map[string]metadata.Takedown) {
		for _, takedowns := range []knownTakedowns{*known.Load(), listed} {
			for stream, takedown := range takedowns {
				if takedown.LastNumber > applied[stream].LastNumber {
					applied[stream] = takedown
					s.hub.ApplyTakedown(stream, takedown.LastNumber)
					s.ingest.ApplyTakedown(stream, takedown)
				}
			}
		}
		known.Store(new(maps.Clone(applied)))
		closeLoaded()
	})
}

// enforceTakedowns returns a handler that holds requests until the server knows every takedown. Its
// disk may have segments that were taken down while it was stopped. stored is the content of path.
func (s *server) enforceTakedowns(next http.Handler, path string, stored knownTakedowns) http.Handler {
	var known atomic.Pointer[knownTakedowns]
	known.Store(&stored)
	loaded := make(chan struct{})
	s.addServices(newStateFile(path, known.Load, s.Logger).saveChanges, func(ctx context.Context) error { s.followTakedowns(ctx, &known, loaded); return nil })
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !notify.IsClosed(loaded) { // Only a non-blocking receive avoids the channel's lock.
			select {
			case <-loaded:
			case <-request.Context().Done():
				api.WriteError(writer, request.Context().Err())
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}
