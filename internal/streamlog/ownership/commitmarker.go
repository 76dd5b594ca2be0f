package ownership

import "bitlark.example/bitlark/internal/streamlog/segmentlog"

// A commit marker is a log entry without a body. It states that the owner's entry of its position is saved. After a
// restart, nothing else on the owner's disk shows that for its newest entry, and the backup's disk and the
// metadata store may both be lost. No segment has commit markerEpoch.
const commitMarkerEpoch = 0

func getCommitMarkerKey(stream string, position uint64) segmentlog.Key {
	return segmentlog.Key{Stream: stream, Epoch: commitMarkerEpoch, Number: position}
}

// storeCommitMarker starts the write that the acknowledgement of saved waits for.
func (a *appender) storeCommitMarker(saved *entry) {
	saved.hasCommitMarker = true
	a.commitMarkerWriteCount++
	a.stream.window.writeEntry(getCommitMarkerKey(a.stream.name, saved.GetPosition()), saved, nil)
}

// confirmTail returns StreamStatus.SavedPosition. That is 0 while the backup's disk alone does not show that the tail
// of the record is saved, and confirmTail then repeats a failed write of the commit marker. A position of the current
// epoch is never withheld, because the owner must commit it before its next proof.
func (a *appender) confirmTail() uint64 {
	s := a.stream
	tail := s.window.byPosition[s.tail.GetPosition()]
	if s.role != roleBackup || s.tail.GetPosition() != s.record.Tail.GetPosition() || tail == nil {
		return s.tail.GetPosition()
	}
	if a.failedCommitMarkerPosition == tail.GetPosition() && s.node.disk.isHealthy(s.node.now) {
		a.failedCommitMarkerPosition = 0
		a.storeCommitMarker(tail)
	}
	if a.commitMarkerWriteCount > 0 || a.failedCommitMarkerPosition == tail.GetPosition() {
		return 0
	}
	return tail.GetPosition()
}

// handleCommitMarkerResult completes storeCommitMarker. The segment is saved even if err is not nil.
func (a *appender) handleCommitMarkerResult(key segmentlog.Key, err error) {
	a.commitMarkerWriteCount--
	if err != nil {
		a.failedCommitMarkerPosition = max(a.failedCommitMarkerPosition, key.Number)
	}
	if a.stream.window.byPosition[key.Number] == nil {
		a.stream.node.effects.DeleteEntry(key)
	}
}

// restoreCommitMarker must follow the restore of all segments.
func (w *window) restoreCommitMarker(key entryKey) {
	s := w.stream
	if e := w.entries[key]; e != nil {
		e.hasCommitMarker = true
		w.markSaved(s.node.now, key)
	} else {
		s.node.effects.DeleteEntry(getCommitMarkerKey(s.name, key.position))
	}
}

// deleteFromLog deletes an entry and its commit marker.
func (n *Node) deleteFromLog(stream string, deleted *entry) {
	n.effects.DeleteEntry(segmentlog.Key{Stream: stream, Epoch: deleted.Epoch, Number: deleted.GetPosition()})
	if deleted.hasCommitMarker {
		n.effects.DeleteEntry(getCommitMarkerKey(stream, deleted.GetPosition()))
	}
}
