package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/replica"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

const (
	jitterMargin = 250 * time.Millisecond
	// deliveryBudget is the latest age of a segment at its planned last byte.
	deliveryBudget = api.FreshnessBound - jitterMargin
	// resumableBudget is the latest age at a last byte that leaves time to resume after a failure.
	resumableBudget = deliveryBudget - api.ResumeReserve
	// skippingBudget replaces deliveryBudget on a link that must skip anyway. On a full server its
	// transfers start at their deadline, and an error of a tenth in their long estimate must not matter.
	skippingBudget = api.FreshnessBound - 600*time.Millisecond
	// savedAtError is how long after its computed deadline a segment's true one may still be open: a
	// takeover can lie between SavedAt and the acknowledgement.
	savedAtError = 4 * time.Second
	// uploadJitter is how late the next segment may be before the broadcast counts as stalled.
	// It includes the save and the copies, because SavedAt precedes both.
	uploadJitter = 1500 * time.Millisecond
	// usualArrivalAge is the age at which a punctual segment is expected to reach a replica.
	usualArrivalAge = 600 * time.Millisecond
)

// selector chooses the next segment of one viewer at one instant.
type selector struct {
	now time.Time
	// after is the viewer's last number.
	after uint64
	// candidates are segments above after, in ascending order, ending with the newest.
	candidates []*segment.Segment
	link       linkEstimate
	hints      api.ViewerHints
	// isLinkAssumed is true if link is a guess, which the next request will not repeat.
	isLinkAssumed bool
	// queueTime is the time to spare that any segment but the newest must have.
	queueTime time.Duration
	// holdUntil is when the request must be answered.
	holdUntil time.Time
	// isFreshest is true if no later segment will be younger than the newest is now: it has just
	// arrived, or the broadcast has ended.
	isFreshest bool
}

// selection is the decision about one request. At most one of segment, waitUntil and isRefused is set.
type selection struct {
	segment *segment.Segment
	// latestStart is the scheduling deadline of segment.
	latestStart time.Time
	// waitUntil is when to decide again, unless a newer segment arrives first.
	waitUntil time.Time
	// isRefused is true if only a refusal keeps the freshness promise.
	isRefused bool
}

// selectSegment returns the viewer's successor if that is in time. Otherwise a gap is unavoidable,
// and it returns the newest segment, a wait for a newer one, or a refusal.
func (s *selector) selectSegment() selection {
	oldest, newest := s.candidates[0], s.candidates[len(s.candidates)-1]
	newestTime := s.link.predictTransferTime(len(newest.Body))
	newestStart := newest.SavedAt.Add(s.getBudget(newest) - newestTime)
	if oldest != newest && oldest.Number == s.after+1 {
		// Time must remain for the newest, because no later segment may come to carry a marker.
		oldestTime := s.link.predictTransferTime(len(oldest.Body))
		latestStart := timing.GetEarlier(oldest.SavedAt.Add(s.getBudget(oldest)), newestStart).Add(-oldestTime)
		// Skipping is cheaper than a wrong estimate, so an older segment keeps a wider margin.
		if latestStart = latestStart.Add(-oldestTime / 4); latestStart.Sub(s.now) >= s.queueTime {
			return selection{segment: oldest, latestStart: latestStart}
		}
	}
	if !s.now.After(newestStart) {
		return selection{segment: newest, latestStart: newestStart}
	}
	if newestTime > deliveryBudget {
		return selection{isRefused: true} // Not even a segment that is saved now would be in time.
	}
	// A marker travels with a later segment, so a segment that has begun can no longer be skipped.
	waitUntil, nextSavedAt := s.computeWaitLimit(), newest.SavedAt.Add(newest.Duration)
	if s.isLinkAssumed {
		waitUntil = timing.GetEarlier(waitUntil, s.holdUntil) // After a 204 it would get an even older segment.
	}
	mustFit := s.link.isSlow() || s.mustSkip(newest) || s.missesReportedDeadline(newest)
	if !mustFit {
		waitUntil = timing.GetEarlier(waitUntil, nextSavedAt.Add(uploadJitter))
	}
	// Even after a body that misses its budget, a client that resumes must still reach a distant region.
	latestAge := s.getBudget(newest)
	if s.hints.FollowsDeadlines() {
		latestAge = min(latestAge+api.ResumeReserve-api.SpilledResumeTime, deliveryBudget)
	}
	isInTime := s.now.Add(newestTime).Sub(newest.SavedAt) <= latestAge
	expectsFresher := !s.isFreshest && nextSavedAt.Add(usualArrivalAge).Before(waitUntil)
	switch {
	case s.now.Before(waitUntil) && (expectsFresher || (!isInTime && !s.isLinkAssumed)):
		return selection{waitUntil: waitUntil}
	case !isInTime && mustFit && s.now.Sub(newest.SavedAt) <= api.FreshnessBound+savedAtError:
		return selection{isRefused: true}
	}
	return selection{segment: newest, latestStart: s.now}
}

// missesReportedDeadline reports whether a client that is near its deadline cannot receive sent in
// time, by its own measurement and without any margin. Once the computed deadline has passed, either
// SavedAt is too early or a refusal is late too, so the body is the better response.
func (s *selector) missesReportedDeadline(sent *segment.Segment) bool {
	transferTime := api.ExtrapolateTransferTime(s.hints.Transfer.Time, s.hints.Transfer.Size, len(sent.Body))
	remainingTime := sent.SavedAt.Add(api.FreshnessBound).Sub(s.now)
	return s.hints.HasWait && !s.hints.IsReturning() && remainingTime > 0 && remainingTime < transferTime
}

// getBudget returns the age by which the last byte of sent should arrive. A link that must skip
// anyway skips earlier: if its client can, early enough to survive a failure of its server.
func (s *selector) getBudget(sent *segment.Segment) time.Duration {
	switch {
	case s.link.isAdequate(sent):
		return deliveryBudget
	case s.hints.FollowsDeadlines():
		return resumableBudget
	case s.mustSkip(sent):
		return skippingBudget
	}
	return deliveryBudget
}

// mustSkip reports whether the link is measured to be too slow for every segment like sent.
func (s *selector) mustSkip(sent *segment.Segment) bool {
	return !s.isLinkAssumed && !s.link.includesPause() && !s.link.isAdequate(sent)
}

// computeWaitLimit returns until when the viewer can do without a marker. At holdUntil that
// decides between a 204, which tells the viewer that it is current, and another response.
func (s *selector) computeWaitLimit() time.Time {
	oldest, markerBudget := s.candidates[0], deliveryBudget-defaultTransferTime
	if s.hints.FollowsDeadlines() {
		markerBudget = api.FreshnessBound - api.ResumeReserve
	}
	limit := oldest.SavedAt.Add(markerBudget)
	if oldest.Number > s.after+1 {
		limit = s.now // An older segment could not be fetched, or precedes a number jump: its deadline is unknown.
	}
	if s.hints.HasWait { // Only the client knows of a marker whose body it did not get, or a refusal.
		return timing.GetLater(limit, s.holdUntil)
	}
	return limit
}

// getNewest returns nil if snapshot has no segment.
func getNewest(snapshot *replica.Snapshot) *segment.Segment {
	if len(snapshot.Segments) == 0 {
		return nil
	}
	return snapshot.Segments[len(snapshot.Segments)-1]
}
