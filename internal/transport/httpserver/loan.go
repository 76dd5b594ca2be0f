package httpserver

import "sync/atomic"

// fileLoan lets a secondary ConnectionTable use the files that its primary one does not need. Late parts multiply the
// connections of publishers, and at a fixed limit each part would then cost a TLS handshake, which keeps it late.
// A full primary table recalls one file for each new connection.
type fileLoan struct {
	// borrower is the secondary table. Its mutex may be locked while that of the primary table is held, but not the reverse.
	borrower *ConnectionTable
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

// hasLentFiles reports whether t is a primary table whose secondary one exceeds its maxCount.
func (t *ConnectionTable) hasLentFiles() bool {
	return t.loan != nil && !t.isSecondary && t.loan.borrowedCount.Load() > 0
}

// recallFile evicts a connection of the borrower. It returns nil if no file is lent, or no connection is replaceable.
func (t *ConnectionTable) recallFile() *connection {
	if !t.hasLentFiles() {
		return nil
	}
	borrower := t.loan.borrower
	borrower.mu.Lock()
	defer borrower.mu.Unlock()
	return borrower.evictConnection()
}

// countRecallableFiles returns a lower bound of the number of calls of recallFile that would succeed.
func (t *ConnectionTable) countRecallableFiles() int {
	if !t.hasLentFiles() {
		return 0
	}
	borrower := t.loan.borrower
	borrower.mu.Lock()
	defer borrower.mu.Unlock()
	unusedCount := borrower.byState[stateNew].length + borrower.byState[stateIdle].length
	return min(int(t.loan.borrowedCount.Load()), max(unusedCount, borrower.shares.GetExcessCount()))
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
