package segmentlog

// WaitForRemovals returns after the files that Delete has emptied are removed.
func (l *Log) WaitForRemovals() { l.removals.Wait() }
