package ownership

import "bitlark.example/bitlark/internal/streamlog/segmentlog"

// A receipt is a log entry without a body. It states that the owner's entry of its position is saved. After a
// restart, nothing else on the owner's disk shows that for its newest entry, and the backup's disk and the
// metadata store may both be lost. No segment has receiptEpoch.
const receiptEpoch = 0

func getReceiptKey(stream string, position uint64) segmentlog.Key {
	return segmentlog.Key{Stream: stream, Epoch: receiptEpoch, Number: position}
}

// storeReceipt starts the write that the acknowledgement of saved waits for.
func (a *appender) storeReceipt(saved *entry) {
	saved.hasReceipt = true
	a.receiptWriteCount++
	a.stream.window.writeEntry(getReceiptKey(a.stream.name, saved.GetPosition()), saved, nil)
}

// confirmTail returns StreamStatus.SavedPosition. That is 0 while the backup's disk alone does not show that the tail
// of the record is saved, and confirmTail then repeats a failed write of the receipt. A position of the current
// epoch is never withheld, because the owner must commit it before its next proof.
func (a *appender) confirmTail() uint64 {
	s := a.stream
	tail := s.window.byPosition[s.tail.GetPosition()]
	if s.role != roleBackup || s.tail.GetPosition() != s.record.Tail.GetPosition() || tail == nil {
		return s.tail.GetPosition()
	}
	if a.failedReceiptPosition == tail.GetPosition() && s.node.disk.isHealthy(s.node.now) {
		a.failedReceiptPosition = 0
		a.storeReceipt(tail)
	}
	if a.receiptWriteCount > 0 || a.failedReceiptPosition == tail.GetPosition() {
		return 0
	}
	return tail.GetPosition()
}

// handleReceiptResult completes storeReceipt. The segment is saved even if err is not nil.
func (a *appender) handleReceiptResult(key segmentlog.Key, err error) {
	a.receiptWriteCount--
	if err != nil {
		a.failedReceiptPosition = max(a.failedReceiptPosition, key.Number)
	}
	if a.stream.window.byPosition[key.Number] == nil {
		a.stream.node.effects.DeleteEntry(key)
	}
}

// restoreReceipt must follow the restore of all segments.
func (w *window) restoreReceipt(key entryKey) {
	s := w.stream
	if e := w.entries[key]; e != nil {
		e.hasReceipt = true
		w.markSaved(s.node.now, key)
	} else {
		s.node.effects.DeleteEntry(getReceiptKey(s.name, key.position))
	}
}

// deleteFromLog deletes an entry and its receipt.
func (n *Node) deleteFromLog(stream string, deleted *entry) {
	n.effects.DeleteEntry(segmentlog.Key{Stream: stream, Epoch: deleted.Epoch, Number: deleted.GetPosition()})
	if deleted.hasReceipt {
		n.effects.DeleteEntry(getReceiptKey(stream, deleted.GetPosition()))
	}
}
