package ownership

import "bitlark.example/bitlark/internal/streamlog/segmentlog"

// A receipt is a log entry without a body. It states that the owner's entry of its number is saved. After a
// restart, nothing else on the owner's disk shows that for its newest entry, and the backup's disk and the
// metadata store may both be lost. No segment has receiptEpoch.
const receiptEpoch = 0

func getReceiptKey(stream string, number uint64) segmentlog.Key {
	return segmentlog.Key{Stream: stream, Epoch: receiptEpoch, Number: number}
}

// storeReceipt starts the write that the acknowledgement of saved waits for.
func (s *stream) storeReceipt(saved *entry) {
	saved.hasReceipt = true
	s.receiptWriteCount++
	s.writeEntry(getReceiptKey(s.name, saved.Number), saved, nil)
}

// confirmTail returns StreamStatus.SavedNumber. That is 0 while the backup's disk alone does not show that the tail
// of the record is saved, and confirmTail then repeats a failed write of the receipt. A number of the current
// epoch is never withheld, because the owner must commit it before its next proof.
func (s *stream) confirmTail() uint64 {
	tail := s.window.byNumber[s.tail.Number]
	if s.role != roleBackup || s.tail.Number != s.record.Tail.Number || tail == nil {
		return s.tail.Number
	}
	if s.failedReceiptNumber == tail.Number && s.node.disk.isHealthy(s.node.now) {
		s.failedReceiptNumber = 0
		s.storeReceipt(tail)
	}
	if s.receiptWriteCount > 0 || s.failedReceiptNumber == tail.Number {
		return 0
	}
	return tail.Number
}

// handleReceiptResult completes storeReceipt. The segment is saved even if err is not nil.
func (s *stream) handleReceiptResult(key segmentlog.Key, err error) {
	s.receiptWriteCount--
	if err != nil {
		s.failedReceiptNumber = max(s.failedReceiptNumber, key.Number)
	}
	if s.window.byNumber[key.Number] == nil {
		s.node.effects.DeleteEntry(key)
	}
}

// restoreReceipt must follow the restore of all segments.
func (s *stream) restoreReceipt(key entryKey) {
	if e := s.window.entries[key]; e != nil {
		e.hasReceipt = true
		s.window.markSaved(s.node.now, key)
	} else {
		s.node.effects.DeleteEntry(getReceiptKey(s.name, key.number))
	}
}

// deleteFromLog deletes an entry and its receipt.
func (n *Node) deleteFromLog(stream string, deleted *entry) {
	n.effects.DeleteEntry(segmentlog.Key{Stream: stream, Epoch: deleted.Epoch, Number: deleted.Number})
	if deleted.hasReceipt {
		n.effects.DeleteEntry(getReceiptKey(stream, deleted.Number))
	}
}
