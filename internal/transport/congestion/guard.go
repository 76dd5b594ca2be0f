package congestion

import (
	"net"
	"sync/atomic"
	"syscall"
)

const (
	// collapseFactor is how far BBR's bandwidth estimate must be below its peak for a restart.
	collapseFactor = 3
	// minGuardedWriteBytes spares small messages the system call. They leave at any pacing rate without a notable delay.
	minGuardedWriteBytes = 8 << 10
)

// EstimateGuard restarts the BBR of one socket when its bandwidth estimate has collapsed. A nil guard does nothing.
//
// Video leaves in bursts, and BBR ignores the low rate samples of a sender that has run out of data. It does not ignore the
// sample of a retransmission at the end of a burst, which then replaces an expired maximum. BBR paces the next bursts
// at a few packets a round trip, and needs seconds to recover. A restart doubles the rate in each round trip instead.
// A path that really has become slower restarts once, because the peak is then forgotten. See journal/bbr-estimate-collapse.md.
type EstimateGuard struct {
	socket syscall.RawConn
	// peakEstimate is the highest estimate since the last restart, in bytes a second.
	peakEstimate atomic.Uint64
}

// PrepareWrite precedes a write of size bytes. It is safe for concurrent use.
func (g *EstimateGuard) PrepareWrite(size int) {
	if g != nil && size >= minGuardedWriteBytes {
		_ = g.socket.Control(g.restartIfCollapsed) // The write reports a closed connection.
	}
}

// observeEstimate reports whether estimate has collapsed. An estimate of 0 means that BBR has no sample yet.
func (g *EstimateGuard) observeEstimate(estimate uint64) (hasCollapsed bool) {
	peak := g.peakEstimate.Load()
	if estimate > 0 && estimate < peak/collapseFactor {
		return g.peakEstimate.CompareAndSwap(peak, 0)
	}
	g.peakEstimate.CompareAndSwap(peak, max(peak, estimate))
	return false
}

// GuardConnection applies SetAlgorithmIfDistant, and returns a connection whose writes pass the guard, if there is one.
func GuardConnection(connection net.Conn, algorithm string) net.Conn {
	if guard := SetAlgorithmIfDistant(connection, algorithm); guard != nil {
		return guardedConn{connection, guard}
	}
	return connection
}

type guardedConn struct {
	net.Conn
	guard *EstimateGuard
}

func (c guardedConn) Write(data []byte) (int, error) {
	c.guard.PrepareWrite(len(data))
	return c.Conn.Write(data)
}

// NetConn returns the underlying connection, as tls.Conn does.
func (c guardedConn) NetConn() net.Conn { return c.Conn }
