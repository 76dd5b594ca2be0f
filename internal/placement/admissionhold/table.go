// Package admissionhold records the regions whose displaced viewers are waiting for capacity. No node
// admits a new viewer of such a region. journal/displaced-priority.md explains the protocol.
package admissionhold

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// PropagationTime is how long a hold takes to reach every directory node and its servers: a one-way
// trip between the most distant regions, and a margin.
const PropagationTime = 250 * time.Millisecond

// extensionStep is added to each extension of a hold. It bounds the rate of changes.
const extensionStep = 500 * time.Millisecond

// Table holds a hold for each region that has waiting viewers. It is safe for concurrent use, and
// takes a lock only to change a hold.
type Table struct {
	mutex   sync.Mutex // Serializes the writers of current.
	current atomic.Pointer[version]
}

// version is immutable.
type version struct {
	holds    map[string]hold
	replaced chan struct{} // Closed when a newer version exists.
}

type hold struct {
	// propagatedAt is the time from which other nodes have had the hold without interruption.
	propagatedAt time.Time
	expiresAt    time.Time
}

// NewTable returns a Table without holds.
func NewTable() *Table {
	table := &Table{}
	table.current.Store(&version{holds: map[string]hold{}, replaced: make(chan struct{})})
	return table
}

// HoldRegion holds region until duration after now, or up to extensionStep longer. It returns the
// time until subscribers have the hold, which is 0 once they do.
func (t *Table) HoldRegion(now time.Time, region string, duration time.Duration) time.Duration {
	if !t.IsHeld(now.Add(duration), region) {
		t.extendHold(now, region, now.Add(duration+extensionStep))
	}
	return max(t.current.Load().holds[region].propagatedAt.Sub(now), 0)
}

// MergeHolds adds the result of another node's ListHolds.
func (t *Table) MergeHolds(now time.Time, remainingNanoseconds map[string]int64) {
	for region, remaining := range remainingNanoseconds {
		t.extendHold(now, region, now.Add(time.Duration(remaining)))
	}
}

// extendHold ignores an extension by less than half of extensionStep, such as the same hold from a second node.
func (t *Table) extendHold(now time.Time, region string, expiresAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.current.Load()
	extended := previous.holds[region]
	if expiresAt.Sub(extended.expiresAt) < extensionStep/2 {
		return
	}
	if propagatedAt := now.Add(PropagationTime); extended.expiresAt.Before(propagatedAt) {
		extended.propagatedAt = propagatedAt
	}
	extended.expiresAt = expiresAt
	next := &version{holds: maps.Clone(previous.holds), replaced: make(chan struct{})}
	next.holds[region] = extended
	t.current.Store(next)
	close(previous.replaced)
}

// IsHeld reports whether displaced viewers of region are waiting at now.
func (t *Table) IsHeld(now time.Time, region string) bool {
	return now.Before(t.current.Load().holds[region].expiresAt)
}

// ListHolds returns the remaining time of each hold.
func (t *Table) ListHolds(now time.Time) (remainingNanoseconds map[string]int64) {
	remainingNanoseconds = make(map[string]int64)
	for region, listed := range t.current.Load().holds {
		if now.Before(listed.expiresAt) {
			remainingNanoseconds[region] = int64(listed.expiresAt.Sub(now))
		}
	}
	return remainingNanoseconds
}
