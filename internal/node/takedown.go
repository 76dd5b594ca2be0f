package node

import (
	"context"
	"errors"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/notify"
)

// takedownTable connects the key table of a server to its services and its disk. It is safe for concurrent use.
type takedownTable struct {
	server *server
	file   *stateFile[uint64]
	// enforced is closed once the services apply each takedown of the key table.
	enforced chan struct{}
}

// ApplyRevocation implements admin.Recipient.
func (t *takedownTable) ApplyRevocation(revocation metadata.Revocation) error {
	if !notify.IsClosed(t.enforced) {
		return errors.New("the server has not applied its stored takedowns yet")
	}
	return t.server.metadata.ApplyRevocation(revocation)
}

// SaveRevocation implements admin.Recipient.
func (t *takedownTable) SaveRevocation(ctx context.Context, _ metadata.Revocation) error {
	if t.server.metadata.IsHistoryLost() { // The revocation may be from an old copy of etcd, whose keys the table outranks.
		return metadata.ErrHistoryLost
	}
	return t.waitUntilSaved(ctx)
}

// ReportEpoch implements admin.Recipient.
func (t *takedownTable) ReportEpoch(revocation metadata.Revocation) (isSealed, hasVoted bool) {
	return t.server.ingest.ReportEpoch(revocation)
}

// enforceTable makes the services apply each takedown of the key table, until ctx ends.
func (t *takedownTable) enforceTable(ctx context.Context) {
	t.server.metadata.GetKeyTable().ObserveTakedowns(ctx, func(takedowns map[string]metadata.Takedown) {
		for stream, takedown := range takedowns {
			t.server.hub.ApplyTakedown(stream, takedown.Epoch, takedown.LastNumber)
			t.server.ingest.ApplyTakedown(stream, takedown)
		}
	})
	close(t.enforced)
}

// followTakedowns applies the key table and keeps it in dataDirectory. Each lease from etcd follows its takedowns.
func (s *server) followTakedowns(dataDirectory string) {
	s.takedowns = &takedownTable{server: s, file: newKeyTableFile(dataDirectory, s.metadata.GetKeyTable(), s.Logger), enforced: make(chan struct{})}
	s.addServices(s.takedowns.file.saveChanges, func(ctx context.Context) error {
		s.takedowns.enforceTable(ctx)
		return s.renewLeases(ctx)
	})
	s.isRecovering = func() bool { return !s.process.areTakedownsRecovered.Load() && s.metadata.IsHistoryLost() }
}

// mayBeTakenDown implements ingest.Options.MayBeTakenDown. etcd has every takedown of a number above the minimum number.
func (s *server) mayBeTakenDown(number uint64) bool {
	return !s.process.areTakedownsRecovered.Load() && (s.metadata.IsHistoryLost() || number <= s.metadata.GetPosition().Generation.MinNumber)
}

// waitUntilSaved returns nil once the disk has each entry that the key table has at the call.
func (t *takedownTable) waitUntilSaved(ctx context.Context) error {
	changeCount := t.server.metadata.GetKeyTable().GetChangeCount()
	return t.file.waitUntilSaved(ctx, func(savedCount uint64) bool { return savedCount >= changeCount })
}
