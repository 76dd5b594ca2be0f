package ownership

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/timing"
)

// entryKey determines the content of an entry, because one process assigns all numbers of an
// epoch and never assigns one twice.
type entryKey struct{ epoch, number uint64 }

type uploadKey struct {
	broadcastID string
	index       uint64
}

// entry is a segment in the log of this server.
type entry struct {
	metadata.SegmentRecord
	durable bool
	// isWriting is true during the write of the entry or of its replacement. The entry is not deleted meanwhile.
	isWriting bool
	// readFailure is the outcome of the latest read. The failure may be transient, so the entry stays
	// until a replacement is durable.
	readFailure readFailure
	// isUnsynced is segmentlog.Entry.IsUnsynced, until the entry is replaced.
	isUnsynced bool
	// precedesDamage is segmentlog.Entry.PrecedesDamage.
	precedesDamage bool
	// saved is true once the entry is known to be the content of its number. Otherwise the entry
	// may be an orphan. Only entries that are both durable and saved are served.
	saved bool
	// hasReceipt is true if the log may have a receipt of the entry.
	hasReceipt bool
	// holderEpoch is StoredSegment.HolderEpoch.
	holderEpoch uint64
	// restored is true if the entry was in the log at process start.
	restored  bool
	savedAt   time.Time // Lower bound.
	expiresAt time.Time // Applies only to a saved entry.
	// maxExpiresAt bounds what retried uploads and refused fetches add to the retention.
	maxExpiresAt time.Time
	// isPostponed is true once postponeExpiry has covered the entry.
	isPostponed bool
}

func newEntry(now time.Time, record metadata.SegmentRecord, saved bool) *entry {
	e := &entry{SegmentRecord: record, saved: saved, savedAt: now}
	e.startRetention(now.Add(Retention))
	return e
}

// startRetention keeps e until expiresAt, and lets retries add one Retention.
func (e *entry) startRetention(expiresAt time.Time) {
	e.expiresAt, e.maxExpiresAt = expiresAt, expiresAt.Add(Retention)
}

// isIntact reports whether e, which may be nil, counts as one of the two copies.
func (e *entry) isIntact() bool {
	return e != nil && e.durable && e.readFailure == readFailureNone && !e.isUnsynced
}

// needsBody reports whether e, which may be nil, is neither intact nor being written.
func (e *entry) needsBody() bool { return !e.isIntact() && (e == nil || !e.isWriting) }

func (e *entry) getKey() entryKey { return entryKey{e.Epoch, e.Number} }

// expiryMark states that all numbers up to number expire at expiresAt at the latest. It lets
// numbers expire that this server does not store.
type expiryMark struct {
	number    uint64
	expiresAt time.Time
	// maxExpiresAt bounds what retries of a number that this server lacks add to the retention.
	maxExpiresAt time.Time
}

// window indexes the entries of one stream. Numbers expire in ascending order.
type window struct {
	entries        map[entryKey]*entry
	byNumber       map[uint64]*entry // Served entries.
	byUpload       map[uploadKey]*entry
	byteCount      int64 // Of all entries.
	marks          []expiryMark
	expiredThrough uint64
	nextExpiryAt   time.Time
	pins           expiryPins
	// unlistedThrough is the highest number whose retention ends within unlistMargin.
	unlistedThrough uint64
}

func newWindow() window {
	return window{
		entries:  make(map[entryKey]*entry),
		byNumber: make(map[uint64]*entry),
		byUpload: make(map[uploadKey]*entry),
	}
}

// addEntry requires that the window has no entry with the same key.
func (w *window) addEntry(added *entry) {
	w.entries[added.getKey()] = added
	w.byteCount += int64(added.Size)
	w.indexEntry(added)
}

func (w *window) isDurable(key entryKey) bool {
	return w.entries[key] != nil && w.entries[key].durable
}

// mayBeTail reports whether a recovery may close an epoch at e. An entry of an earlier generation must be
// known to be saved, because a lost epoch may have assigned its number again. A damaged entry counts as
// absent. One with an I/O error does not, because its number would then be taken for unused.
func (s *stream) mayBeTail(e *entry) bool {
	return e.readFailure != readFailureDamage && (e.saved || e.Number > s.node.numberFloor)
}

// findNewestEntry returns the newest entry of epoch that mayBeTail, or nil.
func (s *stream) findNewestEntry(epoch uint64) (newest *entry) {
	for _, e := range s.window.entries {
		if e.Epoch == epoch && s.mayBeTail(e) && (newest == nil || e.Number > newest.Number) {
			newest = e
		}
	}
	return newest
}

func (w *window) markDurable(e *entry) {
	e.durable = true
	w.indexEntry(e)
}

// markSaved starts the retention of the entry with key, if there is one.
func (w *window) markSaved(now time.Time, key entryKey) {
	if e := w.entries[key]; e != nil && !e.saved {
		e.saved = true
		e.startRetention(now.Add(Retention))
		w.indexEntry(e)
	}
}

func (w *window) indexEntry(e *entry) {
	if e.durable && e.saved {
		w.byNumber[e.Number] = e
		w.byUpload[uploadKey{e.BroadcastID, e.Index}] = e
	}
}

func (w *window) removeEntry(e *entry) {
	delete(w.entries, e.getKey())
	w.byteCount -= int64(e.Size)
	if w.byNumber[e.Number] == e {
		delete(w.byNumber, e.Number)
		delete(w.byUpload, uploadKey{e.BroadcastID, e.Index})
	}
}

// extendRetention restarts the retention of number and of all later numbers. Repeated calls add
// at most one Retention.
func (w *window) extendRetention(now time.Time, number uint64) {
	expiresAt := now.Add(Retention)
	if e := w.byNumber[number]; e != nil {
		expiresAt = timing.GetEarlier(expiresAt, e.maxExpiresAt)
	} else if index := slices.IndexFunc(w.marks, func(mark expiryMark) bool { return mark.number >= number }); index >= 0 {
		expiresAt = timing.GetEarlier(expiresAt, w.marks[index].maxExpiresAt)
	}
	w.postponeExpiry(number, expiresAt)
}

// postponeExpiry keeps number and all later numbers until expiresAt at least.
func (w *window) postponeExpiry(number uint64, expiresAt time.Time) {
	for _, e := range w.byNumber {
		if e.Number >= number {
			e.expiresAt, e.isPostponed = timing.GetLater(e.expiresAt, expiresAt), true
		}
	}
	for index, mark := range w.marks {
		if mark.number >= number {
			w.marks[index].expiresAt = timing.GetLater(mark.expiresAt, expiresAt)
		}
	}
}

// findDueNumber returns the highest number whose retention has ended.
func (w *window) findDueNumber(now time.Time) uint64 {
	due := w.expiredThrough
	if now.Before(w.nextExpiryAt) {
		return due
	}
	w.nextExpiryAt = now.Add(expiryScanInterval)
	checkExpiry := func(number uint64, expiresAt, maxExpiresAt time.Time) {
		if now.After(expiresAt) {
			due = max(due, w.pins.limitExpiry(now, number, maxExpiresAt))
		}
		if now.Add(unlistMargin).After(expiresAt) {
			w.unlistedThrough = max(w.unlistedThrough, number)
		}
	}
	for _, e := range w.byNumber {
		checkExpiry(e.Number, e.expiresAt, e.maxExpiresAt)
	}
	for _, mark := range w.marks {
		checkExpiry(mark.number, mark.expiresAt, mark.maxExpiresAt)
	}
	return due
}

// expireDueEntries applies this server's clock. A backup follows its owner, which knows of every acknowledgement.
// It outlasts any retry at a silent owner, but must not wait for a new epoch, which may need its disk space.
func (s *stream) expireDueEntries() {
	now := s.node.now
	if s.role == roleBackup && !s.partnerRestarted {
		now = now.Add(-Retention)
	}
	due := s.window.findDueNumber(now)
	if due > s.window.expiredThrough && s.role != roleNone && s.node.disk.isHealthy(s.node.now) { // A full disk needs the space.
		due = s.window.excludeListedSegments(now, due)
	}
	s.expireThrough(due)
}

// restoreEntry indexes an entry found at process start. Its age is unknown, because the wall
// clock may have been stepped, so its retention starts again.
func (s *stream) restoreEntry(header *logpb.StoredSegment, stored segmentlog.Entry) {
	record := logpb.DecodeSegment(header.Segment)
	restored := newEntry(s.node.now, record, header.Saved)
	restored.holderEpoch = max(header.HolderEpoch, record.Epoch) // Entries of 074a7c2 have no HolderEpoch.
	restored.durable, restored.restored, restored.isUnsynced, restored.precedesDamage = true, true, stored.IsUnsynced, stored.PrecedesDamage
	restored.savedAt = s.node.now.Add(-segment.WindowDuration)
	s.window.addEntry(restored)
	// An owner assigns a number only after the previous one is saved.
	s.window.markSaved(s.node.now, entryKey{record.Epoch, record.Number - 1})
}

// expireThrough deletes all entries up to number.
func (s *stream) expireThrough(number uint64) {
	w := &s.window
	if number <= w.expiredThrough {
		return
	}
	w.expiredThrough = number
	w.marks = slices.DeleteFunc(w.marks, func(mark expiryMark) bool { return mark.number <= number })
	for _, e := range w.entries {
		if !e.isWriting && e.Number <= number {
			s.deleteEntry(e)
		}
	}
}

// reconcileEntry deletes e if it has expired or is an orphan, and marks it as saved if the record
// has closed its number in its epoch.
func (s *stream) reconcileEntry(e *entry) {
	closedRange, found := s.record.FindRange(e.Number)
	switch {
	case e.Number <= s.window.expiredThrough:
	case found && closedRange.Epoch == e.Epoch:
		if !closedRange.Unresolved {
			s.window.markSaved(s.node.now, e.getKey())
		}
		return
	case e.Epoch < s.record.Epoch:
	case e.Epoch > s.record.Epoch && e.restored: // The entry is from another metadata store.
	default:
		return
	}
	if !e.isWriting {
		s.deleteEntry(e)
	}
}
