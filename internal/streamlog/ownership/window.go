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

// entryKey determines the content of an entry, because one process assigns all positions of an
// epoch and never assigns one twice.
type entryKey struct{ epoch, position uint64 }

type uploadKey struct {
	broadcastID string
	index       uint64
}

// entry is a whole segment, or consecutive parts of one, in the log of this server.
type entry struct {
	metadata.EntryHeader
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
	// saved is true once the entry is known to be the content of its position. Otherwise the entry
	// may be an orphan. Only entries that are both durable and saved are served.
	saved bool
	// hasCommitMarker is true if the log may have a commit marker of the entry.
	hasCommitMarker bool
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

func newEntry(now time.Time, header metadata.EntryHeader, saved bool) *entry {
	e := &entry{EntryHeader: header, saved: saved, savedAt: now}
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

func (e *entry) getKey() entryKey { return entryKey{e.Epoch, e.GetPosition()} }

// isNewerThan reports whether e replaces other, which may be nil, as the newest entry of a segment.
func (e *entry) isNewerThan(other *entry) bool {
	return other == nil || e.GetPosition() >= other.GetPosition()
}

// expiryMark states that all positions up to position expire at expiresAt at the latest. It lets
// positions expire that this server does not store.
type expiryMark struct {
	position  uint64
	expiresAt time.Time
	// maxExpiresAt bounds what retries of a position that this server lacks add to the retention.
	maxExpiresAt time.Time
}

// window indexes the entries of one stream. Numbers expire in ascending order.
type window struct {
	stream *stream

	entries    map[entryKey]*entry
	byPosition map[uint64]*entry // Served entries.
	// byNumber and byUpload have the newest served entry of each segment. An entry with renditions counts for its highest number.
	byNumber       map[uint64]*entry
	byUpload       map[uploadKey]*entry
	sections       sectionIndex // Of the served entries.
	byteCount      int64        // Of all entries.
	marks          []expiryMark
	expiredThrough uint64
	nextExpiryAt   time.Time
	// expiring has every served entry whose retention ends before expiringUntil, and may have removed or postponed ones.
	expiring      []*entry
	expiringUntil time.Time
	pins          expiryPins
	// unlistedThrough is the highest position whose retention ends within unlistMargin.
	unlistedThrough uint64
}

func newWindow(s *stream) window {
	return window{
		stream:     s,
		entries:    make(map[entryKey]*entry),
		byPosition: make(map[uint64]*entry),
		byNumber:   make(map[uint64]*entry),
		byUpload:   make(map[uploadKey]*entry),
	}
}

// enterEpoch applies the ranges of the record that has replaced previous.
func (w *window) enterEpoch(previous metadata.StreamRecord) {
	s := w.stream
	now, record := s.node.now, s.record
	w.nextExpiryAt = time.Time{} // The role determines getExpiryTime.
	if s.role != roleNone && (!s.isNamedIn(previous) || record.Epoch > previous.Epoch+1) {
		w.restartRetention()
	}
	if record.GetFirstPosition() > w.expiredThrough+1 {
		w.marks = append(w.marks, expiryMark{record.GetFirstPosition() - 1, now.Add(Retention), now.Add(2 * Retention)})
	}
	w.expireThrough(record.ExpiredThrough)
	for _, e := range w.entries {
		wasSaved := e.saved
		w.reconcileEntry(e)
		if !wasSaved && s.role != roleNone && w.byPosition[e.GetPosition()] == e {
			s.appender.storeCommitMarker(e) // The swap has saved it, and the metadata store may lose the record.
		}
	}
	// The first proof after a forced failover may cause the first delivery of the newest segment.
	if number, isKnown := findNewestWholeNumber(record, record.Tail, 0, nil); isKnown && mayHaveNewerSegment(previous, number) {
		w.postponeExpiry(w.findStartPosition(number), now.Add(Retention))
	}
}

// restartRetention discards the timers of a server that becomes a holder. It may have missed retries that extend them.
func (w *window) restartRetention() {
	w.expiredThrough = min(w.expiredThrough, w.stream.record.ExpiredThrough)
	w.postponeExpiry(0, w.stream.node.now.Add(Retention))
}

// addEntry requires that the window has no entry with the same key.
func (w *window) addEntry(added *entry) {
	w.entries[added.getKey()] = added
	w.byteCount += int64(added.GetBodySize())
	w.indexEntry(added)
}

func (w *window) isDurable(key entryKey) bool {
	return w.entries[key] != nil && w.entries[key].durable
}

// mayBeTail reports whether a recovery may close an epoch at e. An entry of an earlier generation must be
// known to be saved, because a lost epoch may have assigned its position again. A damaged entry counts as
// absent. One with an I/O error does not, because its position would then be taken for unused.
func (w *window) mayBeTail(e *entry) bool {
	return e.readFailure != readFailureDamage && (e.saved || e.GetPosition() > w.stream.node.minNumber)
}

// findNewestEntry returns the newest entry of epoch that mayBeTail, or nil.
func (w *window) findNewestEntry(epoch uint64) (newest *entry) {
	for _, e := range w.entries {
		if e.Epoch == epoch && w.mayBeTail(e) && (newest == nil || e.GetPosition() > newest.GetPosition()) {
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
		w.byPosition[e.GetPosition()] = e
		w.sections.addEntry(e)
		if e.expiresAt.Before(w.expiringUntil) {
			w.expiring = append(w.expiring, e)
		}
		if e.isNewerThan(w.byNumber[e.Number]) {
			w.byNumber[e.Number], w.byUpload[uploadKey{e.BroadcastID, e.Index}] = e, e
		}
	}
}

func (w *window) removeEntry(e *entry) {
	delete(w.entries, e.getKey())
	w.byteCount -= int64(e.GetBodySize())
	w.sections.removeEntry(e)
	if w.byPosition[e.GetPosition()] == e {
		delete(w.byPosition, e.GetPosition())
	}
	if w.byNumber[e.Number] == e {
		delete(w.byNumber, e.Number)
		delete(w.byUpload, uploadKey{e.BroadcastID, e.Index})
		if earlier := w.listEntries(e); len(earlier) > 0 {
			w.indexEntry(earlier[len(earlier)-1])
		}
	}
}

// extendRetention restarts the retention of position and of all later positions. Repeated calls add
// at most one Retention.
func (w *window) extendRetention(now time.Time, position uint64) {
	expiresAt := now.Add(Retention)
	if e := w.byPosition[position]; e != nil {
		expiresAt = timing.GetEarlier(expiresAt, e.maxExpiresAt)
	} else if index := slices.IndexFunc(w.marks, func(mark expiryMark) bool { return mark.position >= position }); index >= 0 {
		expiresAt = timing.GetEarlier(expiresAt, w.marks[index].maxExpiresAt)
	}
	w.postponeExpiry(position, expiresAt)
}

// postponeExpiry keeps position and all later positions until expiresAt at least.
func (w *window) postponeExpiry(position uint64, expiresAt time.Time) {
	for _, e := range w.byPosition {
		if e.GetPosition() >= position {
			e.expiresAt, e.isPostponed = timing.GetLater(e.expiresAt, expiresAt), true
		}
	}
	for index, mark := range w.marks {
		if mark.position >= position {
			w.marks[index].expiresAt = timing.GetLater(mark.expiresAt, expiresAt)
		}
	}
}

// findDuePosition returns the highest position whose retention has ended.
func (w *window) findDuePosition(now time.Time) uint64 {
	due := w.expiredThrough
	checkExpiry := func(position uint64, expiresAt, maxExpiresAt time.Time) {
		if now.After(expiresAt) {
			due = max(due, w.pins.limitExpiry(now, position, maxExpiresAt))
		}
		if now.Add(unlistMargin).After(expiresAt) {
			w.unlistedThrough = max(w.unlistedThrough, position)
		}
	}
	w.updateExpiring(now.Add(unlistMargin))
	for _, e := range w.expiring {
		checkExpiry(e.GetPosition(), e.expiresAt, e.maxExpiresAt)
	}
	for _, mark := range w.marks {
		checkExpiry(mark.position, mark.expiresAt, mark.maxExpiresAt)
	}
	return due
}

// updateExpiring makes w.expiring include the served entries whose retention ends before horizon, and no entry that is not served.
// It reads the whole window only once in each expiryLookahead.
func (w *window) updateExpiring(horizon time.Time) {
	if !horizon.After(w.expiringUntil) {
		w.expiring = slices.DeleteFunc(w.expiring, func(e *entry) bool { return w.byPosition[e.GetPosition()] != e })
		return
	}
	w.expiring, w.expiringUntil = nil, horizon.Add(expiryLookahead)
	for _, e := range w.byPosition {
		if e.expiresAt.Before(w.expiringUntil) {
			w.expiring = append(w.expiring, e)
		}
	}
}

// getExpiryTime returns the time with which this server compares the expiry times. A backup follows its owner, which knows of every
// acknowledgement. It outlasts any retry at an unresponsive owner, but must not wait for a new epoch, which may need its disk space.
func (w *window) getExpiryTime() time.Time {
	s := w.stream
	if s.role == roleBackup && !s.detector.partnerRestarted {
		return s.node.now.Add(-Retention)
	}
	return s.node.now
}

func (w *window) isExpiryScanDue() bool { return !w.getExpiryTime().Before(w.nextExpiryAt) }

// expireDueEntries applies this server's clock.
func (w *window) expireDueEntries() {
	if !w.isExpiryScanDue() {
		return
	}
	s, now := w.stream, w.getExpiryTime()
	w.nextExpiryAt = now.Add(expiryScanInterval)
	due := w.findDuePosition(now)
	if due > w.expiredThrough && s.role != roleNone && s.node.disk.isHealthy(s.node.now) { // A full disk needs the space.
		due = w.excludeListedSegments(now, due)
	}
	w.expireThrough(w.keepWholeSegment(due))
}

// keepWholeSegment lowers due below a segment that has, or can get, a later entry. So a segment expires with its last entry.
func (w *window) keepWholeSegment(due uint64) uint64 {
	if s := w.stream; s.role != roleNone && s.hasOpenSegment() {
		due = min(due, findOpenStartPosition(s.tail)-1)
	}
	if e := w.byPosition[due]; e != nil && (w.byNumber[e.Number] != e || (e.Multiplex != nil && len(e.Multiplex.Pending) > 0)) {
		return findOpenStartPosition(e.EntryHeader) - 1
	}
	return due
}

// findOpenStartPosition returns the first position of the lowest number that an entry after header can continue.
func findOpenStartPosition(header metadata.EntryHeader) uint64 {
	if header.Multiplex != nil && len(header.Multiplex.Pending) > 0 {
		return header.Multiplex.Pending[0].StartPosition
	}
	return header.GetStartPosition()
}

// restoreEntry indexes an entry found at process start. Its age is unknown, because the wall
// clock may have been stepped, so its retention starts again.
func (w *window) restoreEntry(storedHeader *logpb.StoredSegment, stored segmentlog.Entry) {
	s := w.stream
	header := logpb.DecodeSegment(storedHeader.Segment)
	restored := newEntry(s.node.now, header, storedHeader.Saved)
	restored.holderEpoch = max(storedHeader.HolderEpoch, header.Epoch) // Entries of 074a7c2 have no HolderEpoch.
	restored.durable, restored.restored, restored.isUnsynced, restored.precedesDamage = true, true, stored.IsUnsynced, stored.PrecedesDamage
	restored.savedAt = s.node.now.Add(-segment.WindowDuration)
	w.addEntry(restored)
	// An owner assigns a position only after the previous one is saved.
	w.markSaved(s.node.now, entryKey{header.Epoch, header.GetPosition() - 1})
}

// expireThrough deletes all entries up to position.
func (w *window) expireThrough(position uint64) {
	if position <= w.expiredThrough {
		return
	}
	previous := w.expiredThrough
	w.expiredThrough = position
	w.marks = slices.DeleteFunc(w.marks, func(mark expiryMark) bool { return mark.position <= position })
	// reconcileEntry deletes an entry up to previous when its write ends, so a window of served entries needs no scan.
	if servedCount := len(w.byPosition); len(w.entries) == servedCount && position-previous <= uint64(servedCount) {
		for expired := previous + 1; expired <= position; expired++ {
			if e := w.byPosition[expired]; e != nil && !e.isWriting {
				w.deleteEntry(e)
			}
		}
		return
	}
	for _, e := range w.entries {
		if !e.isWriting && e.GetPosition() <= position {
			w.deleteEntry(e)
		}
	}
}

// reconcileEntry deletes e if it has expired or is an orphan, and marks it as saved if the record
// has closed its position in its epoch.
func (w *window) reconcileEntry(e *entry) {
	s := w.stream
	closedRange, found := s.record.FindRange(e.GetPosition())
	switch {
	case e.GetPosition() <= w.expiredThrough:
	case found && closedRange.Epoch == e.Epoch:
		if !closedRange.Unresolved {
			w.markSaved(s.node.now, e.getKey())
		}
		return
	case e.Epoch < s.record.Epoch:
	case e.Epoch > s.record.Epoch && e.restored: // The entry is from another metadata store.
	default:
		return
	}
	if !e.isWriting {
		w.deleteEntry(e)
	}
}

// hasOmittedTail reports whether findNewestEntry has omitted an entry or a failed write of epoch above newest, which may be nil.
// Like an empty disk, the report of newest then does not show that higher positions are unused.
func (w *window) hasOmittedTail(epoch uint64, newest *entry) bool {
	for key := range w.stream.node.disk.failedWrites {
		if key.Stream == w.stream.name && key.Epoch == epoch && (newest == nil || key.Number > newest.GetPosition()) {
			return true
		}
	}
	for _, e := range w.entries {
		if e.Epoch == epoch && !w.mayBeTail(e) && (newest == nil || e.GetPosition() > newest.GetPosition()) {
			return true
		}
	}
	return false
}

// retainSegment restarts the retention of position on both holders.
func (w *window) retainSegment(position uint64) {
	s := w.stream
	w.extendRetention(s.node.now, position)
	s.sendMessage(s.record.Backup.ID, &logpb.Message{Kind: &logpb.Message_Retain{Retain: &logpb.Retain{Position: position}}}, nil)
}
