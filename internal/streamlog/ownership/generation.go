package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/metadata"
)

// HeldStream is what a server keeps on disk about a stream, in case the metadata store loses it.
type HeldStream struct {
	Record metadata.StreamRecord `json:"record"`
	// RecordVersion, unless it is 0, is equal in two values of one process only if their Record is. That spares its comparison.
	RecordVersion uint64 `json:"-"`
	HeldProgress
}

// HeldProgress is the part of a HeldStream that changes within one record.
type HeldProgress struct {
	// SavedPosition is the owner's tail while its backup has failed, and otherwise 0. Only the
	// backup's log shows that the tail is saved.
	SavedPosition uint64 `json:"saved_number,omitempty"`
	// ExpiredThrough is newer than that of Record. Without it, a recovery would take the expired segments of
	// the epoch for lost ones.
	ExpiredThrough uint64 `json:"expired_through,omitempty"`
	// CurrentAt is the last wall clock time at which Record was provably current, rounded down to
	// currentAtPrecision. It is zero in a file of an earlier release.
	CurrentAt time.Time `json:"current_at,omitzero"`
	// IdleSince is the wall clock time since which the broadcast had not uploaded after IdlePosition, rounded up to
	// idleSincePrecision. Both are zero unless the broadcast is overdue.
	IdleSince    time.Time `json:"idle_since,omitzero"`
	IdlePosition uint64    `json:"idle_number,omitempty"`
}

// The precisions limit the writes of an otherwise unchanged HeldStream.
const (
	currentAtPrecision = 30 * time.Second
	idleSincePrecision = TickInterval
)

// BuildRestoredRecord returns the record for a metadata store that has lost it. After Retention, later epochs
// may have ended the broadcast and left no trace. Otherwise it has had no upload for that time, or a later epoch replaces the record.
func (h HeldStream) BuildRestoredRecord(now time.Time) metadata.StreamRecord {
	record := h.Record
	if !h.CurrentAt.IsZero() && now.Sub(h.CurrentAt) > Retention {
		record.Live = false
		if record.BroadcastID != "" {
			record.PresumedEnd, record.BroadcastID = metadata.HashBroadcastID(record.BroadcastID), ""
		}
	}
	return record
}

// confirmPresumedEnd requires that no later record can be written back, or that its broadcast ends too.
func confirmPresumedEnd(record *metadata.StreamRecord) {
	if record.PresumedEnd != 0 {
		appendEnd(record, record.PresumedEnd)
		record.PresumedEnd = 0
	}
}

func (s *stream) buildHeldStream(savedPosition uint64) HeldStream {
	held := HeldStream{Record: s.record, RecordVersion: s.recordVersion, HeldProgress: HeldProgress{
		SavedPosition: savedPosition, ExpiredThrough: s.repair.heldExpiredThrough,
		CurrentAt: s.node.getWallTime(s.detector.getCurrentAt()).Truncate(currentAtPrecision),
	}}
	if mark := s.activity.getOverdueMark(); !mark.idleSince.IsZero() && mark.epoch == s.record.Epoch {
		held.IdleSince = s.node.getWallTime(mark.idleSince).Add(idleSincePrecision - 1).Truncate(idleSincePrecision)
		held.IdlePosition = mark.position
	}
	return held
}

// getWallTime follows a step of the wall clock since instant.
func (n *Node) getWallTime(instant time.Time) time.Time {
	return n.now.Add(instant.Sub(n.now)).UTC()
}

type streamPosition struct {
	stream   string
	position uint64
}

// ListHeldStreams returns the streams whose newest known record names this server.
func (n *Node) ListHeldStreams() []HeldStream { return n.AppendHeldStreams(nil) }

// AppendHeldStreams appends the result of ListHeldStreams to heldStreams.
func (n *Node) AppendHeldStreams(heldStreams []HeldStream) []HeldStream {
	for _, s := range n.streams {
		if held, isHeld := s.getHeldStream(); isHeld {
			heldStreams = append(heldStreams, held)
		}
	}
	return heldStreams
}

// GetHeldStream returns the element of ListHeldStreams for the stream name.
func (n *Node) GetHeldStream(name string) (held HeldStream, isHeld bool) {
	if s := n.streamsByName[name]; s != nil {
		return s.getHeldStream()
	}
	return HeldStream{}, false
}

func (s *stream) getHeldStream() (held HeldStream, isHeld bool) {
	switch {
	case !s.access.known && s.heldBeforeStart != nil:
		return *s.heldBeforeStart, true
	case s.role == roleOwner && s.detector.hasPartnerFailed():
		return s.buildHeldStream(s.tail.GetPosition()), true
	case !s.record.Retired && s.isNamedIn(s.record):
		return s.buildHeldStream(0), true
	}
	return HeldStream{}, false
}

// restoreHeldStream marks the entries that held shows to be saved. That stays true under any later record.
func (s *stream) restoreHeldStream(held HeldStream) {
	s.heldBeforeStart, s.repair.heldExpiredThrough = &held, held.ExpiredThrough
	s.activity.formerOverdueMark = overdueMark{held.Record.Epoch, held.IdlePosition, held.IdleSince}
	s.window.markSaved(s.node.now, entryKey{held.Record.Epoch, held.SavedPosition})
	for key := range s.window.entries {
		if closed, found := held.Record.FindRange(key.position); found && !closed.Unresolved && closed.Epoch == key.epoch {
			s.window.markSaved(s.node.now, key)
		}
	}
}

// EnterGeneration must precede all other events. A restored record may be outdated or absent, so the saved
// segments of earlier generations are served for one Retention whatever the record says.
func (n *Node) EnterGeneration(minNumber uint64) {
	n.minNumber = minNumber
	for _, s := range n.streams {
		for position, e := range s.window.byPosition {
			if position <= minNumber && position > s.repair.heldExpiredThrough {
				n.retainEntry(s.name, e)
			}
		}
	}
}

func (n *Node) expireRetainedEntries() {
	if n.now.Sub(n.startedAt) <= Retention {
		return
	}
	n.deleteRetainedEntries(func(streamPosition) bool { return true })
	n.retainedEntries, n.retainedSegments, n.retainedSections = nil, nil, nil
}

// deleteRetainedEntries leaves an entry in the log while the window of its stream has it.
func (n *Node) deleteRetainedEntries(isDeleted func(streamPosition) bool) {
	for key, e := range n.retainedEntries {
		if !isDeleted(key) {
			continue
		}
		delete(n.retainedEntries, key)
		if s := n.streamsByName[key.stream]; s == nil || s.window.entries[e.getKey()] == nil {
			n.deleteFromLog(key.stream, e)
		}
	}
}
