package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// deliveryBudget is the promised 6 s from a save to the last byte, less a margin for jitter.
	deliveryBudget = 5750 * time.Millisecond
	// savedAtError is how long after its computed deadline a segment's true one may still be open.
	savedAtError = 900 * time.Millisecond
	// uploadJitter is how late the next segment may be before the broadcast counts as stalled.
	// It includes the save and the copies, because SavedAt precedes both.
	uploadJitter = 1500 * time.Millisecond
)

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

// selectSegment chooses among candidates: the segments that the viewer lacks, in ascending order,
// ending with the newest. It returns the oldest one that the viewer can receive in time. Any
// but the newest must have queueTime to spare.
func selectSegment(now time.Time, candidates []*segment.Segment, link *linkEstimate, queueTime time.Duration) selection {
	newest := candidates[len(candidates)-1]
	if link.isDoubtful {
		return selection{isRefused: true}
	}
	for _, candidate := range candidates {
		latestStart := computeLatestStart(candidate, newest, link)
		// Skipping is cheaper than a wrong estimate, so an older segment needs a wider margin.
		margin := queueTime + link.predictTransferTime(len(candidate.Body))/4
		if spareTime := latestStart.Sub(now); spareTime >= margin || (spareTime >= 0 && candidate == newest) {
			return selection{segment: candidate, latestStart: latestStart}
		}
	}
	if link.predictTransferTime(len(newest.Body)) > deliveryBudget {
		return selection{isRefused: true} // Not even a segment that is saved now would be in time.
	}
	// A marker travels with a later segment, so a segment that has begun can no longer be
	// skipped. Wait for the next one, as long as the oldest open deadline allows.
	for _, candidate := range candidates {
		markerDeadline := candidate.SavedAt.Add(deliveryBudget)
		if now.After(markerDeadline.Add(savedAtError)) {
			continue
		}
		waitUntil := markerDeadline.Add(-defaultTransferTime)
		if !link.isSlow {
			waitUntil = timing.GetEarlier(waitUntil, newest.SavedAt.Add(newest.Duration+uploadJitter))
		}
		if now.Before(waitUntil) {
			return selection{waitUntil: waitUntil}
		}
		if link.isSlow {
			return selection{isRefused: true}
		}
		break
	}
	return selection{segment: newest, latestStart: now}
}

// computeLatestStart returns the last instant at which the transfer of candidate can start. It
// leaves time to send newest afterwards, because no later segment may come to carry a marker.
func computeLatestStart(candidate, newest *segment.Segment, link *linkEstimate) time.Time {
	latestFinish := candidate.SavedAt.Add(deliveryBudget)
	if candidate != newest {
		latestFinish = timing.GetEarlier(latestFinish, computeLatestStart(newest, newest, link))
	}
	return latestFinish.Add(-link.predictTransferTime(len(candidate.Body)))
}

// getNewest returns nil if snapshot has no segment.
func getNewest(snapshot *replica.Snapshot) *segment.Segment {
	if len(snapshot.Segments) == 0 {
		return nil
	}
	return snapshot.Segments[len(snapshot.Segments)-1]
}
