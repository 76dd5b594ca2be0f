package fairshare

import "sync"

// Pool is a semaphore that never waits. When it is full, a request takes the newest slot of a client that has more. It is
// safe for concurrent use.
type Pool struct {
	maxCount int

	mu        sync.Mutex // Guards the fields below, and each slot.
	usedCount int
	nextRank  int64
	slots     Table[*slot]
}

type slot struct {
	entry      *Entry[*slot]
	revoke     func()
	isReleased bool
}

// NewPool returns a Pool of maxCount slots.
func NewPool(maxCount int) *Pool { return &Pool{maxCount: maxCount} }

// AcquireSlot returns nil if client gets no slot. Otherwise the caller must call release. Until then, the pool may give the slot
// to another client, and then calls revoke, which must neither block nor call the pool.
func (p *Pool) AcquireSlot(client Client, revoke func()) (release func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	acquired := &slot{revoke: revoke}
	p.nextRank--
	acquired.entry = p.slots.AddItem(client, acquired, p.nextRank)
	if p.usedCount++; p.usedCount > p.maxCount {
		victim, found := p.slots.SelectVictim()
		if !found || victim == acquired {
			p.releaseSlot(acquired)
			return nil
		}
		p.releaseSlot(victim)
		victim.revoke()
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.releaseSlot(acquired)
	}
}

func (p *Pool) releaseSlot(released *slot) {
	if !released.isReleased {
		released.isReleased = true
		p.usedCount--
		p.slots.RemoveEntry(released.entry)
	}
}
