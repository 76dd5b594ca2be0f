package segmentlog

// WaitForRemovals returns after the files that DeleteEntry has emptied are removed.
func (l *Log) WaitForRemovals() { l.fileChanges.Wait() }
