package peer

import (
	"errors"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	// idleTimeout ends every session without messages.
	idleTimeout = 10 * time.Minute
	// A Messenger with a RetentionHandler keeps maxIdleSessions that have had no message for minIdleDuration. A further one is
	// surplus, and ends if it is surplus for the peer too. So idle sessions do not grow with the fleet, and a small one keeps all.
	maxIdleSessions = 8
	minIdleDuration = 12 * time.Second
)

// RetentionHandler is a Handler whose surplus sessions end before idleTimeout.
type RetentionHandler interface {
	// NeedsSession reports whether the idle session with peer must stay open. It must not block.
	NeedsSession(peer cluster.NodeID) bool
}

// checkIdleness returns an error if the session must end. It requires monitor.mu.
func (s *session) checkIdleness(now instant) (isSurplus bool, err error) {
	idleDuration := now - instant(s.lastMessageAt.Load())
	if idleDuration > idleTimeout {
		return false, errors.New("session is idle")
	}
	handler, isLimited := s.messenger.handler.(RetentionHandler)
	if !isLimited || idleDuration < minIdleDuration || handler.NeedsSession(s.peer) {
		s.releaseIdleSlot()
		return false, nil
	}
	if s.hasIdleSlot = s.hasIdleSlot || s.messenger.idleSlots.TryAcquire(1); s.hasIdleSlot {
		return false, nil
	}
	if s.isSurplusForPeer.Load() {
		return false, errors.New("session is surplus")
	}
	return true, nil
}

func (s *session) releaseIdleSlot() {
	if s.hasIdleSlot {
		s.hasIdleSlot = false
		s.messenger.idleSlots.Release(1)
	}
}
