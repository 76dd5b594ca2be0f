package peer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// silenceTimeout ends a session whose peer has answered nothing, or accepted nothing. It replaces
	// TCP's retransmission backoff, which would delay recovery after a long partition.
	silenceTimeout    = 15 * time.Second
	checkInterval     = 2 * time.Second
	heartbeatInterval = 2 * checkInterval
	// heartbeatAge is the age of a read or write from which a check sends a heartbeat. It leaves room for jitter of the checks.
	heartbeatAge = heartbeatInterval - checkInterval/2
	// overdueAge is a silence that a running peer never causes.
	overdueAge = heartbeatAge + 2*checkInterval
	// A session that has read nothing for probeAge sends a probe, and ends unless it reads within probeTimeout.
	// That is the sixth check after the probe, so a pause of 10 s ends no session.
	probeAge     = 3 * checkInterval
	probeTimeout = 6*checkInterval - checkInterval/2
)

var (
	errSilent  = errors.New("peer is silent")
	errStalled = errors.New("peer accepts no bytes")
)

// instant is a time since the creation of a monitor. It is never 0.
type instant = time.Duration

// monitor ends the sessions of one Network that have failed or are idle. A session with messages in both directions
// needs no heartbeat (journal/cost-of-the-fleet.md):
//
//   - A message needs an answer on its own session. That is any frame, and at the latest a heartbeat in each heartbeatInterval.
//   - If a peer has sent nothing and owes no answer, one of its sessions sends a probe, which the peer answers at once.
//   - If a peer is overdue, each of its sessions sends a probe, and counts the silence from the peer's last frame.
//   - A session that has read nothing for probeAge sends a probe, whatever the peer's other sessions have read.
//
// So the loss of a peer ends all of its sessions after silenceTimeout, and the loss of one connection ends its session at
// both nodes within 20 s. After simultaneous dials, the reader of the lost connection closes both.
type monitor struct {
	createdAt time.Time

	mu    sync.Mutex // Guards peers, and the fields of a session that say so.
	peers map[cluster.NodeID]*monitoredPeer
}

type monitoredPeer struct {
	sessions []*session // Those with an open connection.
	// lastReadAt includes the sessions that have ended.
	lastReadAt instant
}

func newMonitor() *monitor {
	return &monitor{createdAt: time.Now(), peers: make(map[cluster.NodeID]*monitoredPeer)}
}

func (m *monitor) getTime() instant { return time.Since(m.createdAt) + 1 }

func (m *monitor) addSession(s *session) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.peers[s.peer] == nil {
		m.peers[s.peer] = new(monitoredPeer)
	}
	now := int64(m.getTime())
	s.lastReadAt.Store(now)
	s.lastMessageAt.Store(now)
	m.peers[s.peer].sessions = append(m.peers[s.peer].sessions, s)
}

func (m *monitor) removeSession(s *session) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s.releaseIdleSlot()
	peer := m.peers[s.peer]
	peer.lastReadAt = max(peer.lastReadAt, instant(s.lastReadAt.Load()))
	if peer.sessions = slices.DeleteFunc(peer.sessions, func(other *session) bool { return other == s }); len(peer.sessions) == 0 {
		delete(m.peers, s.peer)
	}
}

// runChecks returns when ctx ends.
func (m *monitor) runChecks(ctx context.Context) {
	for timing.WaitForTick(ctx, checkInterval) {
		m.mu.Lock()
		now := m.getTime()
		for _, peer := range m.peers {
			peer.checkSessions(now)
		}
		m.mu.Unlock()
	}
}

func (p *monitoredPeer) checkSessions(now instant) {
	expectsAnswer := false
	for _, s := range p.sessions {
		p.lastReadAt = max(p.lastReadAt, instant(s.lastReadAt.Load()))
		expectsAnswer = expectsAnswer || s.unansweredSince.Load() != 0
	}
	silence := now - p.lastReadAt
	for index, s := range p.sessions {
		needsProbe := index == 0 && !expectsAnswer && silence > heartbeatAge
		since := instant(s.unansweredSince.Load())
		if silence > overdueAge && (since == 0 || since > p.lastReadAt) {
			needsProbe = s.unansweredSince.CompareAndSwap(int64(since), int64(p.lastReadAt))
		}
		if err := s.checkHealth(now, needsProbe && since == 0); err != nil {
			s.cancel(err)
		}
	}
}

// checkHealth sends a heartbeat if one is due, or returns the reason for which the session must end. It requires monitor.mu.
func (s *session) checkHealth(now instant, needsProbe bool) error {
	hasExpired := func(since int64) bool { return since != 0 && now-instant(since) > silenceTimeout }
	if lastReadAt := instant(s.lastReadAt.Load()); lastReadAt >= s.probedAt {
		if s.probedAt = 0; now-lastReadAt > probeAge {
			s.probedAt, needsProbe = now, true
		}
	}
	if hasExpired(s.unansweredSince.Load()) || (s.probedAt != 0 && now-s.probedAt > probeTimeout) {
		return errSilent
	}
	if hasExpired(s.writingSince.Load()) {
		return errStalled
	}
	isSurplus, err := s.checkIdleness(now)
	if err != nil {
		return err
	}
	hasChanged := s.isSurplus.Swap(isSurplus) != isSurplus
	if needsProbe || hasChanged || (s.owesAnswer.Load() && now-instant(s.lastWriteAt.Load()) > heartbeatAge) {
		s.sendHeartbeat(needsProbe)
	}
	return nil
}

func (s *session) sendHeartbeat(isProbe bool) {
	kind := byte(frameHeartbeat)
	if s.isSurplus.Load() {
		kind |= flagSurplus
	}
	if isProbe {
		kind |= flagProbe
	}
	s.enqueueFrame(frame{kind: kind})
}
