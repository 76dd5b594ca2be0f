package httpserver

import "sync/atomic"

// fileLoan lets a secondary ConnectionTable use the files that its primary one does not need. Late parts multiply the
// connections of publishers, and at a fixed limit each part would then cost a TLS handshake, which keeps it late.
// As the primary table fills, the secondary one closes its excess connections when they become idle.
type fileLoan struct {
	// offeredCount is written by the primary table, and borrowedCount by the secondary one.
	offeredCount, borrowedCount atomic.Int64
}

// getLimit returns the number of connections that t may have now. It requires t.mu.
func (t *ConnectionTable) getLimit() int {
	switch {
	case t.loan == nil:
		return t.maxCount
	case t.isSecondary:
		return t.maxCount + int(t.loan.offeredCount.Load())
	}
	return t.maxCount - int(t.loan.borrowedCount.Load())
}

// updateLoan follows each change of the number of connections. It requires t.mu.
func (t *ConnectionTable) updateLoan() {
	switch excessCount := int64(t.countConnections() - t.maxCount); {
	case t.loan == nil:
	case t.isSecondary:
		t.loan.borrowedCount.Store(max(excessCount, 0))
	default:
		t.loan.offeredCount.Store(max(-excessCount/2, 0))
	}
}
