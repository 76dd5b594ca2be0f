package admissionhold

import (
	"math"
	"time"
)

// updateMargin is the remaining time of a subscriber's hold at which it gets the extensions since its last message.
// A message for each extension would take CPU time from an overloaded cluster (journal/bug-cpu-shortage.md).
const updateMargin = 1500 * time.Millisecond

// NoUpdate is the delay for a subscriber that has every hold.
const NoUpdate = time.Duration(math.MaxInt64)

// ComputeUpdateDelay returns the time from now until a subscriber needs the holds again, which it last got
// as the result sent of ListHolds(sentAt). It is at most 0 for a new hold, and is valid until changed is closed.
func (t *Table) ComputeUpdateDelay(now, sentAt time.Time, sent map[string]int64) (delay time.Duration, changed <-chan struct{}) {
	current := t.current.Load()
	delay = NoUpdate
	for region, listed := range current.holds {
		if sentExpiry := sentAt.Add(time.Duration(sent[region])); listed.expiresAt.After(sentExpiry) && listed.expiresAt.After(now) {
			delay = min(delay, sentExpiry.Sub(now)-updateMargin)
		}
	}
	return delay, current.replaced
}
