package delivery

import (
	"maps"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/token"
)

// viewerRecord is what a server knows of a viewer beyond the life of a slot. It has at most one of
// forwardTarget and expiredLink, and neither while the viewer has a slot here.
type viewerRecord struct {
	// forwardTarget has the viewer's slot, so its old tokens lead there and not to a second slot.
	forwardTarget cluster.NodeID
	// expiredLink is the link of a slot that has expired during a transfer.
	expiredLink *linkEstimate
	// refusedAfter is the viewer's last number at its latest refusal for an ambiguous link, or 0.
	refusedAfter uint64
	expiresAt    time.Time
}

// renewRecord returns the viewer's record, which it creates if necessary and keeps for the lifetime
// of a token that was issued at eventAt. The caller holds t.mu.
func (t *slotTable) renewRecord(eventAt time.Time, viewerID uint64) *viewerRecord {
	record := t.records[viewerID]
	if record == nil {
		record = &viewerRecord{}
		t.records[viewerID] = record
	}
	record.expiresAt = eventAt.Add(token.Lifetime)
	return record
}

// expireRecords is called with t.mu held.
func (t *slotTable) expireRecords(now time.Time) {
	maps.DeleteFunc(t.records, func(_ uint64, record *viewerRecord) bool { return now.After(record.expiresAt) })
}

// renewForward returns the server that has the viewer's slot, or "". Each use extends the
// forward, because some HLS players return to their first server for every request.
func (t *slotTable) renewForward(now time.Time, viewerID uint64) cluster.NodeID {
	t.mu.Lock()
	defer t.mu.Unlock()
	if record := t.records[viewerID]; record == nil || record.forwardTarget == "" {
		return ""
	}
	return t.renewRecord(now, viewerID).forwardTarget
}

// recordAmbiguousRefusal reports whether this refusal is the first since the viewer got segment
// after, which is not 0.
func (t *slotTable) recordAmbiguousRefusal(now time.Time, viewerID, after uint64) (isFirst bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	record := t.renewRecord(now, viewerID)
	isFirst, record.refusedAfter = record.refusedAfter != after, after
	return isFirst
}
