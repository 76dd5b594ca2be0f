package delivery

import (
	"maps"
	"time"

	"bitlark.example/bitlark/internal/token"
)

func (t *slotTable) updateLink(updated *slot, update func(*linkEstimate)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	update(&updated.link)
}

// ambiguousRefusal is a refusal of a viewer whose last segment was after.
type ambiguousRefusal struct {
	after     uint64
	refusedAt time.Time
}

// recordAmbiguousRefusal reports whether refusal is the first since the viewer's last segment.
func (t *slotTable) recordAmbiguousRefusal(viewerID uint64, refusal ambiguousRefusal) (isFirst bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	previous, found := t.ambiguousRefusals[viewerID]
	t.ambiguousRefusals[viewerID] = refusal
	return !found || previous.after != refusal.after
}

// expireLinkRecords is called with t.mu held.
func (t *slotTable) expireLinkRecords(now time.Time) {
	maps.DeleteFunc(t.expiredLinks, func(_ uint64, link linkEstimate) bool { return now.Sub(link.pending.StartedAt) > token.Lifetime })
	maps.DeleteFunc(t.ambiguousRefusals, func(_ uint64, refusal ambiguousRefusal) bool { return now.Sub(refusal.refusedAt) > token.Lifetime })
}
