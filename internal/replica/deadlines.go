package replica

import (
	"sync"
	"time"
)

// deadlineTable tells Hub.runTicks which replicas or links need it. A deadline moves at each proof and rarely expires, so
// a scan of the table costs less than a heap or a timer, and reads no memory of the keys. It is safe for concurrent use.
type deadlineTable[Key comparable] struct {
	origin time.Time

	mu      sync.Mutex
	offsets map[Key]time.Duration // From origin.
}

func newDeadlineTable[Key comparable]() *deadlineTable[Key] {
	return &deadlineTable[Key]{origin: time.Now(), offsets: make(map[Key]time.Duration)}
}

func (t *deadlineTable[Key]) setDeadline(key Key, deadline time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.offsets[key] = deadline.Sub(t.origin)
}

func (t *deadlineTable[Key]) removeKey(key Key) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.offsets, key)
}

// listExpired returns the keys whose deadline is not after instant, which stay in the table, and the number of the others.
func (t *deadlineTable[Key]) listExpired(instant time.Time) (expired []Key, otherCount int) {
	limit := instant.Sub(t.origin)
	t.mu.Lock()
	defer t.mu.Unlock()
	for key, offset := range t.offsets {
		if offset <= limit {
			expired = append(expired, key)
		}
	}
	return expired, len(t.offsets) - len(expired)
}
