package peer

import (
	"math/rand/v2"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// The dials to a peer that refuses or rejects connections are between minRedialInterval and maxRedialInterval apart.
	// The interval is the duration of the failure divided by redialIntervalRatio, so a quick restart is noticed quickly.
	minRedialInterval   = 100 * time.Millisecond
	maxRedialInterval   = time.Second
	redialIntervalRatio = 8
)

// dialFailure is a series of dialed sessions with one process in which nothing has arrived.
type dialFailure struct {
	bootID             cluster.BootID
	startedAt, endedAt time.Time
	redialAt           time.Time
}

// IsRedialDelayed reports whether the latest dial to peer has failed, and a message would wait for the next.
func (m *Messenger) IsRedialDelayed(peer cluster.NodeID) bool {
	m.mu.Lock()
	failure := m.dialFailures[peer]
	m.mu.Unlock()
	return time.Now().Before(failure.redialAt) && failure.bootID == m.getBootID(peer)
}

// waitForRedial spaces the dial of s, which has ended, and the next one. A connection from the peer, or
// its new boot ID, ends the backoff.
func (s *session) waitForRedial(dialedAt time.Time) {
	m := s.messenger
	bootID := m.getBootID(s.peer)
	redialAt := m.recordDial(s.peer, bootID, dialedAt, s.hasReceived.Load())
	for time.Now().Before(redialAt) && timing.SleepFor(m.lifetime, min(time.Until(redialAt), minRedialInterval)) {
		m.mu.Lock()
		_, isFailing := m.dialFailures[s.peer]
		m.mu.Unlock()
		if !isFailing || m.getBootID(s.peer) != bootID {
			return
		}
	}
}

func (m *Messenger) getBootID(peer cluster.NodeID) cluster.BootID {
	member, _ := m.network.options.Roster.GetRoster().GetMember(peer)
	return member.BootID
}

// recordDial returns the time of the dial that may follow that of a session that has ended.
func (m *Messenger) recordDial(peer cluster.NodeID, bootID cluster.BootID, dialedAt time.Time, hasReceived bool) time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	now, failure := time.Now(), m.dialFailures[peer]
	if hasReceived {
		delete(m.dialFailures, peer)
		return dialedAt.Add(minRedialInterval)
	}
	if failure.bootID != bootID || now.Sub(failure.endedAt) > 2*maxRedialInterval {
		failure = dialFailure{bootID: bootID, startedAt: now}
	}
	limit := min(now.Sub(failure.startedAt)/redialIntervalRatio, maxRedialInterval)
	failure.endedAt, failure.redialAt = now, dialedAt.Add(max(limit-rand.N(limit/2+1), minRedialInterval))
	m.dialFailures[peer] = failure
	return failure.redialAt
}
