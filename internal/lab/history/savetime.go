package history

import (
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// save joins the attempts of one upload, which can end in any order.
type save struct {
	id                     uploadID
	sentAt, acknowledgedAt time.Time
	number                 uint64
	isReported             bool
}

// validateSaveTime checks that a running broadcast is saved faster than its encoder produces it. It
// measures from the first attempt, so that a retry hides no delay.
func (r *Recorder) validateSaveTime(attempt Upload, id uploadID) {
	current := r.saves[attempt.Stream]
	if current == nil || current.id != id {
		isOutlasting := current != nil && attempt.SentAt.Before(current.sentAt) // An earlier upload's attempt is timed by itself.
		if current = (&save{id: id, sentAt: attempt.SentAt}); !isOutlasting {
			r.saves[attempt.Stream] = current
		}
	}
	current.sentAt = timing.GetEarlier(current.sentAt, attempt.SentAt)
	if current.number == 0 && (attempt.Status == http.StatusOK || attempt.Status == http.StatusCreated) {
		current.number, current.acknowledgedAt = attempt.Number, attempt.FinishedAt
	}
	if current.number == 0 || current.isReported {
		return
	}
	previous := r.state.streams[attempt.Stream].segments[current.number-1]
	isRunning := previous != nil && previous.flags&flagAcknowledged != 0 && previous.upload.broadcastHash == id.broadcastHash
	if _, _, isPart := attempt.Content.splitContent(); isPart && isRunning { // A whole upload cannot start before that either.
		current.sentAt = timing.GetLater(current.sentAt, previous.availableAt.toTime())
	}
	if saveTime := current.acknowledgedAt.Sub(current.sentAt); isRunning && saveTime >= segmentDuration {
		current.isReported = true
		r.state.reportViolation(Violation{Clause: ClauseSaveDelayed, At: current.acknowledgedAt.UTC(), Stream: attempt.Stream, Number: current.number},
			"the upload was acknowledged after %v, expected less than %v", saveTime, segmentDuration)
	}
}
