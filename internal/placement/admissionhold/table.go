// Package admissionhold records the regions whose displaced viewers are waiting for capacity. No node
// admits a new viewer of such a region. journal/displaced-priority.md explains the protocol.
package admissionhold

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// PropagationTime is how long a mark takes to reach every directory node and its servers: a one-way
// trip between the most distant regions, and a margin.
const PropagationTime = 250 * time.Millisecond

// extensionStep is added to each extension of a mark. It bounds the rate of changes, and so of messages.
const extensionStep = 500 * time.Millisecond

// Table holds a mark for each region that has waiting viewers. It is safe for concurrent use, and
// takes a lock only to change a mark.
type Table struct {
	mutex   sync.Mutex // Serializes the writers of current.
	current atomic.Pointer[version]
}

// version is immutable.
type version struct {
	marks    map[string]mark
	replaced chan struct{} // Closed when a newer version exists.
}

type mark struct {
	// propagatedAt is the time from which other nodes have had the mark without interruption.
	propagatedAt time.Time
	expiresAt    time.Time
}

// NewTable returns a Table without marks.
func NewTable() *Table {
	table := &Table{}
	table.current.Store(&version{marks: map[string]mark{}, replaced: make(chan struct{})})
	return table
}

// MarkRegion marks region until duration after now, or up to extensionStep longer. It returns the
// time until subscribers have the mark, which is 0 once they do.
func (t *Table) MarkRegion(now time.Time, region string, duration time.Duration) time.Duration {
	if !t.IsMarked(now.Add(duration), region) {
		t.extendMark(now, region, now.Add(duration+extensionStep))
	}
	return max(t.current.Load().marks[region].propagatedAt.Sub(now), 0)
}

// MergeMarks adds the result of another node's ListMarks.
func (t *Table) MergeMarks(now time.Time, remainingNanoseconds map[string]int64) {
	for region, remaining := range remainingNanoseconds {
		t.extendMark(now, region, now.Add(time.Duration(remaining)))
	}
}

// extendMark ignores an extension by less than half of extensionStep, such as the same mark from a second node.
func (t *Table) extendMark(now time.Time, region string, expiresAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.current.Load()
	extended := previous.marks[region]
	if expiresAt.Sub(extended.expiresAt) < extensionStep/2 {
		return
	}
	if propagatedAt := now.Add(PropagationTime); extended.expiresAt.Before(propagatedAt) {
		extended.propagatedAt = propagatedAt
	}
	extended.expiresAt = expiresAt
	next := &version{marks: maps.Clone(previous.marks), replaced: make(chan struct{})}
	next.marks[region] = extended
	t.current.Store(next)
	close(previous.replaced)
}

// IsMarked reports whether displaced viewers of region are waiting at now.
func (t *Table) IsMarked(now time.Time, region string) bool {
	return now.Before(t.current.Load().marks[region].expiresAt)
}

// ListMarks returns the remaining time of each mark, and a channel that is closed by the next change.
func (t *Table) ListMarks(now time.Time) (remainingNanoseconds map[string]int64, changed <-chan struct{}) {
	current := t.current.Load()
	remainingNanoseconds = make(map[string]int64)
	for region, listed := range current.marks {
		if now.Before(listed.expiresAt) {
			remainingNanoseconds[region] = int64(listed.expiresAt.Sub(now))
		}
	}
	return remainingNanoseconds, current.replaced
}
