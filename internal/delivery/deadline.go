package delivery

import (
	"context"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/egress"
	"bitlark.example/bitlark/internal/httpserver"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// minAllowedTime is what a body on a fast link may take. The estimate knows neither the slow start
	// of a new connection nor the queue that overdue transfers form in the network.
	minAllowedTime = 1500 * time.Millisecond
	// reloadBudget is the latest age at the last byte of a body that another server repeats, less the
	// lookup and the round trip which that server adds to its estimate.
	reloadBudget = deliveryBudget - api.ResumeReserve/2
)

// limitWait returns the instant that is limit after the request, or the end of the client's own
// limit if that is earlier.
func (s *Session) limitWait(limit time.Duration) time.Time {
	if s.hints.HasWait {
		limit = min(limit, s.hints.Wait)
	}
	return s.receivedAt.Add(limit)
}

// attachDeadlines makes transfer announce its deadlines. They depend on when it leaves the egress queue.
func (s *Session) attachDeadlines(ctx context.Context, header http.Header, sent *segment.Segment, transfer *egress.Transfer) {
	isJoin, chunkDeadline := transfer.Class == egress.ClassFirst, transfer.Deadline
	transfer.PrepareHeaders = func(latestStart time.Time) time.Time {
		var deadline api.Deadline
		if !isJoin {
			deadline, chunkDeadline = planBody(sent, &s.link, latestStart)
		}
		if !s.hints.FollowsDeadlines() {
			s.watchBody(ctx, len(sent.Body), deadline)
		}
		earliestNextSave := s.boundNextSave(sent.Number)
		// After the end of the broadcast, no successor can become late.
		if (isJoin || s.hints.IsReturning()) && !s.audience.replica.GetSnapshot().Ended {
			deadline.FirstAbort = planFirstAbort(sent, earliestNextSave)
		}
		deadline.Next = earliestNextSave.Add(api.FreshnessBound)
		header[api.HeaderDeadline] = []string{api.FormatDeadline(deadline, s.receivedAt)}
		return chunkDeadline
	}
}

// watchBody does for a stock client what others do themselves, as far as the kernel can see the
// link: it tells a slow link from a pause, and ends a body that cannot be in time, so that the
// client resumes. A viewer that arrives without a sample gets a first segment, which may take longer.
func (s *Session) watchBody(ctx context.Context, size int, deadline api.Deadline) {
	startedAt, slots, watched := time.Now(), s.service.slots, s.slot
	delay, canAbort := api.SlowTransferTime, !deadline.Abort.IsZero() && (s.hasSlot || s.link.transferTime != 0)
	if s.link.transferTime == 0 {
		delay = fastTransferTime // The client's receive buffer hides the end of the transfer.
	}
	if canAbort {
		delay = min(delay, deadline.Abort.Sub(startedAt))
	}
	isVisible := httpserver.WatchProgress(ctx, size, delay, func(receivedBytes int) (isAborted bool) {
		now := time.Now()
		transferTime := api.ExtrapolateTransferTime(now.Sub(startedAt), receivedBytes, size)
		isAborted = canAbort && !now.Before(deadline.Abort) && startedAt.Add(transferTime).After(deadline.Body)
		slots.updateLink(watched, func(link *linkEstimate) {
			if link.hasBacklog = true; isAborted {
				*link = newLinkEstimate(now, transferTime, size)
			}
		})
		return isAborted
	})
	if isVisible && s.link.transferTime == 0 {
		slots.updateLink(watched, func(link *linkEstimate) { link.isVisible = true })
	}
}

// setDeadlineHeader completes a 204 to a viewer whose number is after.
func (s *Session) setDeadlineHeader(header http.Header, after uint64) {
	deadline := api.Deadline{Next: s.boundNextSave(after).Add(api.FreshnessBound)}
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
		case retained.Number == after+1:
			return retained.SavedAt
		default: // The replica lacks that segment, or cannot tell across a number jump.
			return timing.GetLater(previousSavedAt, retained.SavedAt.Add(-api.FreshnessBound))
		}
	}
	return timing.GetLater(previousSavedAt, currentAt)
}

// planBody returns the deadlines of a body that starts by latestStart, and the scheduling deadline
// of its later chunks. The client keeps api.ResumeReserve unless the body needs that time.
func planBody(sent *segment.Segment, link *linkEstimate, latestStart time.Time) (api.Deadline, time.Time) {
	transferTime := link.predictTransferTime(len(sent.Body))
	allowedTime, earliestAbort := transferTime, latestStart
	if link.isAdequate(sent) { // A needless abort would make this viewer skip.
		allowedTime, earliestAbort = allowedTime+allowedTime/4, latestStart.Add(minAllowedTime)
	}
	chunkDeadline := timing.GetLater(latestStart, sent.SavedAt.Add(resumableBudget-allowedTime))
	deadline := api.Deadline{Body: sent.SavedAt.Add(api.FreshnessBound)}
	if abortAt := timing.GetLater(chunkDeadline.Add(allowedTime+jitterMargin), earliestAbort); abortAt.Before(deadline.Body) {
		deadline.Abort = abortAt
	}
	// A marker needs a newer segment, which the failure of this server may delay if it is the owner.
	latestReload := sent.SavedAt.Add(reloadBudget - transferTime)
	reloadAt := timing.GetLater(latestReload, chunkDeadline.Add(api.MaxReadInterval))
	if latestStart.Add(transferTime).Before(latestReload) && reloadAt.Before(deadline.Abort) {
		deadline.Reload = reloadAt
	}
	return deadline, chunkDeadline
}

// planFirstAbort returns when a first body stops being useful: its viewer could not even be told
// in time of the successor of sent, which is saved at earliestNextSave or later.
func planFirstAbort(sent *segment.Segment, earliestNextSave time.Time) time.Time {
	return timing.GetLater(earliestNextSave, sent.SavedAt.Add(sent.Duration)).Add(deliveryBudget - defaultTransferTime)
}
