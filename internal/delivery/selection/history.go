package selection

import (
	"time"

	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// Bodies beyond one of each segment are charged to a credit that grows by one second each second. A
// replayed token thus gains one segment in repeatCost. journal/token-replay.md has the reasoning.
const (
	repeatCost     = timeouts.SlotLease
	switchCost     = timeouts.SegmentDuration
	maxExtraCredit = 2 * repeatCost
)

// History limits a slot to one body of each segment, plus a few repeats and switches. The zero value
// has sent nothing.
type History struct {
	highestNumber uint64
	creditEmptyAt time.Time
}

// GetHighestNumber returns the number above which ClaimSegment always succeeds.
func (h *History) GetHighestNumber() uint64 { return h.highestNumber }

// ClaimSegment reports whether the slot may receive segment number.
func (h *History) ClaimSegment(now time.Time, number uint64) bool {
	if number > h.highestNumber {
		h.highestNumber = number
		return true
	}
	return h.spendCredit(now, repeatCost)
}

// GetRetryTime returns from when ClaimRetry succeeds. That is at most switchCost after the latest claim.
func (h *History) GetRetryTime() time.Time { return h.creditEmptyAt.Add(switchCost) }

// ClaimRetry lets a viewer with one request at a time have a repeat that ClaimSegment has denied, for all of
// its credit. That gains no more than a loop of switches does.
func (h *History) ClaimRetry(now time.Time) bool {
	if now.Before(h.GetRetryTime()) {
		return false
	}
	h.creditEmptyAt = now
	return true
}

// SwitchStream starts the history of another stream. Without credit, that begins after newestNumber.
func (h *History) SwitchStream(now time.Time, newestNumber uint64) {
	h.highestNumber = newestNumber
	if h.ClaimSwitch(now) {
		h.highestNumber = 0
	}
}

// ClaimSwitch reports whether the slot may receive one segment of another stream.
func (h *History) ClaimSwitch(now time.Time) bool { return h.spendCredit(now, switchCost) }

// GetFullCreditTime returns when the credit has grown back to its maximum.
func (h *History) GetFullCreditTime() time.Time { return h.creditEmptyAt.Add(maxExtraCredit) }

// MergeCredit lowers the credit to that of other, which is a History of the same viewer.
func (h *History) MergeCredit(other History) {
	h.creditEmptyAt = timing.GetLater(h.creditEmptyAt, other.creditEmptyAt)
}

func (h *History) spendCredit(now time.Time, cost time.Duration) bool {
	credit := min(now.Sub(h.creditEmptyAt), maxExtraCredit)
	if credit < cost {
		return false
	}
	h.creditEmptyAt = now.Add(cost - credit)
	return true
}
