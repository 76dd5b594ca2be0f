package httpserver

import (
	"container/list"
	"fmt"
	"math"
	"sync"
	"syscall"
	"time"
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

// ConnectionTable bounds the connections of one listener. At the limit a new connection replaces
// the one that has been idle for longest, or else the oldest that has sent no request.
type ConnectionTable struct {
	maxCount    int
	minIdleTime time.Duration

	mu         sync.Mutex             // Guards the fields below, and the table entry of each connection.
	byState    [stateClosed]list.List // Of *connection, in the order of their last change of state.
	isDraining bool
}

// tableEntry is a connection's position in a ConnectionTable.
type tableEntry struct {
	state     connectionState
	changedAt time.Time
	element   *list.Element
}

// NewConnectionTable derives the limit from that of open files. A connection that has been idle for
// less than minIdleTime is never replaced.
func NewConnectionTable(minIdleTime time.Duration) (*ConnectionTable, error) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return nil, fmt.Errorf("read the limit of open files: %w", err)
	}
	fileCount := int(min(files.Cur, math.MaxInt32))
	return &ConnectionTable{maxCount: fileCount - fileCount/reservedFileDivisor, minIdleTime: minIdleTime}, nil
}

// IsFull reports whether the node should get no more redirects, for lack of connections.
func (t *ConnectionTable) IsFull() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	missingCount := t.countConnections() + t.maxCount/reservedConnectionDivisor + 1 - t.maxCount
	for element := t.byState[stateIdle].Front(); missingCount > 0 && t.isReplaceable(element); element = element.Next() {
		missingCount--
	}
	return missingCount > 0
}

func (t *ConnectionTable) countConnections() int {
	return t.byState[stateNew].Len() + t.byState[stateActive].Len() + t.byState[stateIdle].Len()
}

func (t *ConnectionTable) isReplaceable(idle *list.Element) bool {
	return idle != nil && time.Since(idle.Value.(*connection).entry.changedAt) >= t.minIdleTime
}

// addConnection returns the connection that the caller must close: nil, a replaced one, or added.
func (t *ConnectionTable) addConnection(added *connection) (evicted *connection) {
	t.mu.Lock()
	defer t.mu.Unlock()
	added.entry.element = t.byState[stateNew].PushBack(added)
	if t.countConnections() <= t.maxCount {
		return nil
	}
	oldest := t.byState[stateIdle].Front()
	if !t.isReplaceable(oldest) {
		oldest = t.byState[stateNew].Front()
	}
	evicted = oldest.Value.(*connection)
	t.moveConnection(evicted, stateClosed)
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
	t.byState[c.entry.state].Remove(c.entry.element)
	c.entry = tableEntry{state: state, changedAt: time.Now()}
	if state != stateClosed {
		c.entry.element = t.byState[state].PushBack(c)
	}
}

// drainConnections closes the connections in states, and from now on each one that becomes idle.
func (t *ConnectionTable) drainConnections(states ...connectionState) {
	t.mu.Lock()
	t.isDraining = true
	var connections []*connection
	for _, state := range states {
		for element := t.byState[state].Front(); element != nil; element = element.Next() {
			connections = append(connections, element.Value.(*connection))
		}
	}
	t.mu.Unlock()
	for _, c := range connections {
		c.abortConnection()
	}
}
