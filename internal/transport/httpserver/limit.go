package httpserver

import (
	"context"
	"fmt"
	"math"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/fairshare"
)

const (
	// reservedFileDivisor leaves an eighth of the open files to the disk, etcd and other nodes.
	reservedFileDivisor = 8
	// reservedConnectionDivisor leaves a 32nd of the connections to the clients that are on their way
	// when a node reports that it is full.
	reservedConnectionDivisor = 32
)

type connectionState uint8

const (
	// stateNew lasts until the first request has begun.
	stateNew connectionState = iota
	stateActive
	stateIdle
	stateClosed
)

// ConnectionTable bounds the connections of one listener. At the limit a new connection replaces another: see evictConnection.
type ConnectionTable struct {
	maxCount    int
	minIdleTime time.Duration
	// loan is nil unless the table has a secondary one, or is one.
	loan        *fileLoan
	isSecondary bool
	// isTrustedProxy may be nil.
	isTrustedProxy func(netip.Addr) bool

	mu          sync.Mutex // Guards the fields below, and the table entry of each connection.
	byState     [stateClosed]connectionList
	isDraining  bool
	shares      fairshare.Table[*connection]
	changeCount int64
}

// tableEntry is a connection's position in a ConnectionTable.
type tableEntry struct {
	state          connectionState
	changedAt      time.Time
	previous, next *connection
}

// connectionList has the connections of one state, ascending by changedAt. Unlike container/list it never allocates.
type connectionList struct {
	first, last *connection
	length      int
}

func (l *connectionList) appendConnection(c *connection) {
	if c.entry.previous = l.last; l.last == nil {
		l.first = c
	} else {
		l.last.entry.next = c
	}
	l.last = c
	l.length++
}

func (l *connectionList) removeConnection(c *connection) {
	previous, next := c.entry.previous, c.entry.next
	if previous == nil {
		l.first = next
	} else {
		previous.entry.next = next
	}
	if next == nil {
		l.last = previous
	} else {
		next.entry.previous = previous
	}
	l.length--
}

// NewConnectionTable derives the limit from that of open files. A connection that has been idle for
// less than minIdleTime is replaced only as a part of a large share. isTrustedProxy may be nil.
func NewConnectionTable(minIdleTime time.Duration, isTrustedProxy func(netip.Addr) bool) (*ConnectionTable, error) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return nil, fmt.Errorf("read the limit of open files: %w", err)
	}
	fileCount := int(min(files.Cur, math.MaxInt32))
	return &ConnectionTable{maxCount: fileCount - fileCount/reservedFileDivisor, minIdleTime: minIdleTime, isTrustedProxy: isTrustedProxy}, nil
}

// NewSecondaryTable returns the table of another listener, whose connections take up to half of the reserved files,
// and borrow up to half of those that t does not use. It may be called once.
func (t *ConnectionTable) NewSecondaryTable() *ConnectionTable {
	t.mu.Lock()
	defer t.mu.Unlock()
	secondary := &ConnectionTable{maxCount: t.maxCount / (2 * (reservedFileDivisor - 1)), isTrustedProxy: t.isTrustedProxy}
	t.loan = &fileLoan{borrower: secondary}
	t.updateLoan()
	secondary.loan, secondary.isSecondary = t.loan, true
	return secondary
}

// IsFull reports whether the node should get no more redirects, for lack of connections.
func (t *ConnectionTable) IsFull() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	missingCount := t.countConnections() + t.maxCount/reservedConnectionDivisor + 1 - t.getLimit() - t.countRecallableFiles()
	if missingCount <= t.shares.GetExcessCount() { // The idle connections may be the same ones, so the counts are not added.
		return false
	}
	for c := t.byState[stateIdle].first; missingCount > 0 && t.isReplaceable(c); c = c.entry.next {
		missingCount--
	}
	return missingCount > 0
}

func (t *ConnectionTable) countConnections() int {
	return t.byState[stateNew].length + t.byState[stateActive].length + t.byState[stateIdle].length
}

func (t *ConnectionTable) isReplaceable(idle *connection) bool {
	return idle != nil && time.Since(idle.entry.changedAt) >= t.minIdleTime
}

// addConnection returns the connection that the caller must close: nil, a replaced one, or added.
func (t *ConnectionTable) addConnection(added *connection) (evicted *connection) {
	t.mu.Lock()
	defer t.mu.Unlock()
	added.entry.changedAt = added.acceptedAt
	t.byState[stateNew].appendConnection(added)
	t.updateShare(added)
	if t.updateLoan(); t.countConnections() <= t.getLimit() {
		return nil
	}
	return t.evictConnection()
}

// evictConnection removes the connection that has been idle for longest, or else one with a borrowed file, one of the largest
// client, or the oldest without a request. It returns nil if each is in use and within its allowance. It requires t.mu.
func (t *ConnectionTable) evictConnection() (evicted *connection) {
	if evicted = t.byState[stateIdle].first; !t.isReplaceable(evicted) {
		if recalled := t.recallFile(); recalled != nil {
			return recalled
		}
		// Above twice the excess, most connections without a request are within their allowances, and outnumber the excess.
		// A client that is slightly above its allowance is then not the cause of the shortage.
		if evicted = t.byState[stateNew].first; t.byState[stateNew].length <= 2*t.shares.GetExcessCount() {
			evicted, _ = t.shares.SelectVictim()
		}
	}
	if evicted != nil {
		t.moveConnection(evicted, stateClosed)
	}
	return evicted
}

// setState returns false if the caller must close c.
func (t *ConnectionTable) setState(c *connection, state connectionState) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.entry.state == stateClosed {
		return false
	}
	t.moveConnection(c, state)
	return state != stateIdle || !t.isDraining
}

func (t *ConnectionTable) moveConnection(c *connection, state connectionState) {
	t.byState[c.entry.state].removeConnection(c)
	c.entry = tableEntry{state: state, changedAt: time.Now()}
	if state != stateClosed {
		t.byState[state].appendConnection(c)
	} else {
		t.updateLoan()
	}
	t.updateShare(c)
}

// drainConnections closes the connections in states, and from now on each one that becomes idle.
func (t *ConnectionTable) drainConnections(states ...connectionState) {
	t.mu.Lock()
	t.isDraining = true
	t.mu.Unlock()
	for _, c := range t.listConnections(states...) {
		c.abortConnection()
	}
}

func (t *ConnectionTable) listConnections(states ...connectionState) (connections []*connection) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, state := range states {
		for c := t.byState[state].first; c != nil; c = c.entry.next {
			connections = append(connections, c)
		}
	}
	return connections
}

// expireConnections closes each connection whose request does not begin in time, until ctx ends.
func (t *ConnectionTable) expireConnections(ctx context.Context) {
	for delay := readHeaderTimeout; timing.SleepFor(ctx, delay); {
		delay = min(t.expireState(stateNew, readHeaderTimeout), t.expireState(stateIdle, idleTimeout))
	}
}

// expireState returns the time until the next connection in state can expire.
func (t *ConnectionTable) expireState(state connectionState, timeout time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	for c := t.byState[state].first; c != nil; c = t.byState[state].first {
		if remaining := timeout - time.Since(c.entry.changedAt); remaining > 0 {
			return remaining
		}
		t.moveConnection(c, stateClosed)
		c.expireConnection()
	}
	return timeout
}
