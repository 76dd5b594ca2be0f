package node

import (
	"context"
	"net/http"
	"sync"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/notify"
)

// followTakedowns applies each takedown once, until ctx ends. It closes loaded after the first listing.
func (s *server) followTakedowns(ctx context.Context, loaded chan<- struct{}) {
	applied, closeLoaded := make(map[string]uint64), sync.OnceFunc(func() { close(loaded) })
	s.metadata.WatchTakedowns(ctx, func(takedowns map[string]metadata.Takedown) {
		for stream, takedown := range takedowns {
			if takedown.LastNumber > applied[stream] {
				applied[stream] = takedown.LastNumber
				s.hub.ApplyTakedown(stream, takedown.LastNumber)
				s.ingest.ApplyTakedown(stream, takedown)
			}
		}
		closeLoaded()
	})
}

// enforceTakedowns returns a handler that holds requests until the server knows every takedown. Its
// disk may have segments that were taken down while it was stopped.
func (s *server) enforceTakedowns(next http.Handler) http.Handler {
	loaded := make(chan struct{})
	s.addServices(func(ctx context.Context) error { s.followTakedowns(ctx, loaded); return nil })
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
