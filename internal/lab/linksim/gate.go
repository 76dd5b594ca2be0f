package linksim

import (
	"os"
	"sync"
	"time"
)

// gate blocks one direction of a connection, subject to that direction's deadline.
type gate struct {
	mu       sync.Mutex
	deadline time.Time
	changed  chan struct{} // Nil until a goroutine prepares to wait.
}

func (g *gate) setDeadline(deadline time.Time) {
	g.mu.Lock()
	g.deadline = deadline
	g.mu.Unlock()
	g.wakeWaiters()
}

func (g *gate) isExpired() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return !g.deadline.IsZero() && time.Until(g.deadline) <= 0
}

func (g *gate) wakeWaiters() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.changed != nil {
		close(g.changed)
		g.changed = nil
	}
}

// waitUnless returns after a wake-up or the closing of other, or at once if isReady. It evaluates
// isReady after subscribing, so no wake-up is lost.
func (g *gate) waitUnless(isReady func() bool, other <-chan struct{}) error {
	g.mu.Lock()
	if g.changed == nil {
		g.changed = make(chan struct{})
	}
	changed, deadline := g.changed, g.deadline
	g.mu.Unlock()
	if isReady() {
		return nil
	}
	var expired <-chan time.Time
	if !deadline.IsZero() {
		timer := time.NewTimer(time.Until(deadline))
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-changed:
	case <-other:
	case <-expired:
		return os.ErrDeadlineExceeded
	}
	return nil
}
