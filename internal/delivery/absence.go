package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/delivery/admission"
)

// absence is the capacity of a viewer whose slot has expired. It is kept from new viewers until the viewer's token
// expires, or the viewer has a slot again, here or elsewhere, or leaves.
type absence struct {
	bitrateBps int64
	expiresAt  time.Time
}

// The methods of this file require t.mu.

// beginAbsence precedes the removal of expired, whose lock it requires. The end of a broadcast ends its viewers' admission.
func (t *slotTable) beginAbsence(now time.Time, expired *slot) {
	if expired.rank == 0 || expired.audience.replica.GetSnapshot().Ended {
		return
	}
	t.endAbsence(expired.viewerID)
	t.absences[expired.viewerID] = absence{expired.bitrateBps, now.Add(admission.AbsenceDuration)}
	t.budget.AddAbsentBps(expired.bitrateBps)
}

func (t *slotTable) endAbsence(viewerID uint64) {
	t.budget.AddAbsentBps(-t.absences[viewerID].bitrateBps)
	delete(t.absences, viewerID)
}

func (t *slotTable) expireAbsences(now time.Time) {
	for viewerID, absent := range t.absences {
		if !now.Before(absent.expiresAt) {
			t.endAbsence(viewerID)
		}
	}
}
