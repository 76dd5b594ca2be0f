package node

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"bitlark.example/bitlark/internal/admin"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/notify"
)

// knownTakedowns has the takedowns that a server has seen, by stream. It keeps them on disk, because
// etcd may lose them while every server is stopped.
type knownTakedowns = map[string]metadata.Takedown

// takedownTable has the takedowns that a server has applied. It is safe for concurrent use.
type takedownTable struct {
	server *server
	mu     sync.Mutex // Serializes ApplyTakedowns.
	// appliedEpochs is empty until the services run.
	appliedEpochs map[string]uint64
	// known is replaced and never modified.
	known atomic.Pointer[knownTakedowns]
	file  *stateFile[*knownTakedowns]
}

// ApplyTakedowns applies the newest takedown of each stream in t.known and added. A later one may have the same LastNumber.
func (t *takedownTable) ApplyTakedowns(added knownTakedowns) {
	t.mu.Lock()
	defer t.mu.Unlock()
	known := make(knownTakedowns)
	for _, takedowns := range []knownTakedowns{*t.known.Load(), added} {
		for stream, takedown := range takedowns {
			if takedown.Epoch > known[stream].Epoch {
				known[stream] = takedown
			}
		}
	}
	for stream, takedown := range known {
		if takedown.Epoch > t.appliedEpochs[stream] {
			t.appliedEpochs[stream] = takedown.Epoch
			t.server.hub.ApplyTakedown(stream, takedown.Epoch, takedown.LastNumber)
			t.server.ingest.ApplyTakedown(stream, takedown)
		}
	}
	t.known.Store(&known)
}

// GetTakedowns implements admin.TakedownTable.
func (t *takedownTable) GetTakedowns() knownTakedowns { return *t.known.Load() }

// ApplyRevocation implements admin.Recipient.
func (t *takedownTable) ApplyRevocation(revocation metadata.Revocation) error {
	err := t.server.metadata.ApplyRevocation(revocation)
	if err == nil && revocation.Takedown.Epoch > (*t.known.Load())[revocation.Stream].Epoch {
		t.ApplyTakedowns(knownTakedowns{revocation.Stream: revocation.Takedown})
	}
	return err
}

// SaveRevocation implements admin.Recipient.
func (t *takedownTable) SaveRevocation(ctx context.Context, revocation metadata.Revocation) error {
	stream := revocation.Stream
	t.server.metadata.RetainKey(stream, revocation.Key)
	err := t.server.retainedKeysFile.waitUntilSaved(ctx, func(saved *map[string]metadata.StreamKey) bool {
		return (*saved)[stream].Order >= revocation.Key.Order
	})
	if err != nil || revocation.Takedown.Epoch == 0 {
		return err
	}
	return t.waitUntilEpochSaved(ctx, stream, revocation.Takedown.Epoch)
}

// waitUntilEpochSaved returns nil once the disk has a takedown of stream with epoch or a later one.
func (t *takedownTable) waitUntilEpochSaved(ctx context.Context, stream string, epoch uint64) error {
	return t.file.waitUntilSaved(ctx, func(saved *knownTakedowns) bool { return (*saved)[stream].Epoch >= epoch })
}

// HoldsStream implements admin.Recipient.
func (t *takedownTable) HoldsStream(stream string) bool {
	return slices.ContainsFunc(t.server.ingest.ListHeldStreams(), func(held ownership.HeldStream) bool { return held.Record.Stream == stream })
}

// enforceTakedowns returns a handler that holds requests until the server knows every takedown. Its
// disk may have segments that were taken down while it was stopped. stored is the content of path.
func (s *server) enforceTakedowns(next http.Handler, path string, stored knownTakedowns) http.Handler {
	table, loaded := &takedownTable{server: s, appliedEpochs: make(map[string]uint64)}, make(chan struct{})
	table.known.Store(&stored)
	closeLoaded := sync.OnceFunc(func() { close(loaded) })
	table.file = newStateFile(path, table.known.Load, s.Logger)
	s.addServices(table.file.saveChanges, func(ctx context.Context) error {
		s.metadata.WatchTakedowns(ctx, func(listed knownTakedowns) { table.ApplyTakedowns(listed); closeLoaded() })
		return nil
	})
	s.takedowns = table
	next = s.recoverTakedowns(next)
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

// recoverTakedowns returns a handler that refuses playback while other servers may have takedowns that etcd has lost.
func (s *server) recoverTakedowns(next http.Handler) http.Handler {
	if len(s.metadata.GetRetainedHistory().Servers) == 0 { // A recovery in the fence has awaited no former server, but the restore names them.
		s.process.areTakedownsRecovered.Store(false)
	}
	s.isRecovering = func() bool { return !s.process.areTakedownsRecovered.Load() && s.metadata.IsRecoveryPending() }
	transport := s.network.NewHTTPTransport(admin.Protocol)
	recovery := admin.TakedownRecovery{
		Self: s.self, ListServers: s.metadata.ListRecoveryServers, Table: s.takedowns, Signer: s.signer, Transport: transport,
		IsComplete: &s.process.areTakedownsRecovered,
	}
	s.addServices(func(ctx context.Context) error {
		defer transport.CloseIdleConnections()
		err := recovery.Run(ctx)
		if recovery.IsComplete.Load() && s.metadata.IsRecoveryPending() && s.takedowns.waitUntilSaved(ctx) == nil {
			s.metadata.FinishRecovery()
		}
		return err
	})
	return recovery.NewGuard(next, s.privacy.NewGuard(next))
}

// mayBeTakenDown implements ingest.Options.MayBeTakenDown. etcd has every takedown of a number above the floor.
func (s *server) mayBeTakenDown(number uint64) bool {
	return !s.process.areTakedownsRecovered.Load() && (s.metadata.IsHistoryLost() || number <= s.metadata.GetPosition().Generation.NumberFloor)
}

// waitUntilSaved returns nil once the disk has each takedown that is known at the call.
func (t *takedownTable) waitUntilSaved(ctx context.Context) error {
	for stream, takedown := range *t.known.Load() {
		if t.server.retainedTakedowns[stream].Epoch >= takedown.Epoch {
			continue
		}
		if err := t.waitUntilEpochSaved(ctx, stream, takedown.Epoch); err != nil {
			return err
		}
	}
	return nil
}
