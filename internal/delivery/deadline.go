package delivery

import (
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

// limitWait returns the instant that is limit after the request, or the end of the client's own
// limit if that is earlier.
func (s *Session) limitWait(limit time.Duration) time.Time {
	return s.receivedAt.Add(min(limit, s.maxWait))
}

// setDeadlineHeader completes deadline for a viewer whose number is after once it has this response.
func (s *Session) setDeadlineHeader(header http.Header, after uint64, deadline api.Deadline) {
	deadline.Next = s.boundNextSave(after).Add(api.FreshnessBound)
	header[api.HeaderDeadline] = []string{api.FormatDeadline(deadline, s.receivedAt)}
}

// boundNextSave returns a lower bound of when the segment that follows after is saved.
func (s *Session) boundNextSave(after uint64) time.Time {
	currentAt := s.audience.replica.GetCurrentAt() // Read first: it holds for any later snapshot.
	var previousSavedAt time.Time
	for _, retained := range s.audience.replica.GetSnapshot().Segments {
		switch {
		case retained.Number <= after:
			previousSavedAt = retained.SavedAt
		case retained.PreviousNumber <= after:
			return retained.SavedAt
		default: // The replica lacks that segment.
			return timing.GetLater(previousSavedAt, retained.SavedAt.Add(-api.FreshnessBound))
		}
	}
	return timing.GetLater(previousSavedAt, currentAt)
}

// planBody returns the deadlines of a body that starts by latestStart, and the scheduling deadline
// of its later chunks. The client keeps api.ResumeReserve unless the body needs that time.
func planBody(sent *segment.Segment, link *linkEstimate, latestStart time.Time) (api.Deadline, time.Time) {
	allowedTime := link.predictTransferTime(len(sent.Body))
	if link.isAdequate(sent) {
		allowedTime += allowedTime / 4 // A needless abort would make this viewer skip.
	}
	latestStart = timing.GetLater(latestStart, sent.SavedAt.Add(resumableBudget-allowedTime))
	deadline := api.Deadline{Body: sent.SavedAt.Add(api.FreshnessBound)}
	if abortAt := latestStart.Add(allowedTime + jitterMargin); abortAt.Before(deadline.Body) {
		deadline.Abort = abortAt
	}
	return deadline, latestStart
}
