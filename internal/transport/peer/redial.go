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
}

// waitForRedial spaces the dial of s, which has ended, and the next one. A connection from the peer, or
// its new boot ID, ends the backoff.
func (s *session) waitForRedial(dialedAt time.Time) {
	m := s.messenger
	bootID := m.getBootID(s.peer)
	redialAt := dialedAt.Add(m.recordDial(s.peer, bootID, s.hasReceived.Load()))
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

// recordDial returns the interval from the dial of a session that has ended to the next dial.
func (m *Messenger) recordDial(peer cluster.NodeID, bootID cluster.BootID, hasReceived bool) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	now, failure := time.Now(), m.dialFailures[peer]
	if hasReceived {
		delete(m.dialFailures, peer)
		return minRedialInterval
	}
	if failure.bootID != bootID || now.Sub(failure.endedAt) > 2*maxRedialInterval {
		failure = dialFailure{bootID: bootID, startedAt: now}
	}
	failure.endedAt = now
	m.dialFailures[peer] = failure
	limit := min(now.Sub(failure.startedAt)/redialIntervalRatio, maxRedialInterval)
	return max(limit-rand.N(limit/2+1), minRedialInterval)
}
