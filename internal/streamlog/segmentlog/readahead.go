package segmentlog

// maxReadAheadBytes bounds one read of several records. Commit markers and parts of audio are far smaller.
const maxReadAheadBytes = 32 << 10

// readAhead lets a scrub verify adjacent small records with one system call. It proves only that a record is intact.
type readAhead struct {
	buffer []byte
	// The latest read was of file, from startOffset to endOffset. file is nil if there is none.
	file                   *logFile
	startOffset, endOffset int64
	hasFailed              bool
}

// discardBytes must follow each pause, so that old bytes cannot withdraw a newer report of damage.
func (a *readAhead) discardBytes() { a.file = nil }

// isFirstRecordIntact returns false if the caller must read records[0] by itself. records are in the order of listRecordsByPosition.
func (a *readAhead) isFirstRecordIntact(records []*record) bool {
	first := records[0]
	if a.file != first.file || first.getEndOffset() > a.endOffset {
		count := 0
		for count < len(records) && records[count].file == first.file && records[count].getEndOffset()-first.offset <= maxReadAheadBytes {
			count++
		}
		if count < 2 {
			return false
		}
		if a.buffer == nil {
			a.buffer = make([]byte, maxReadAheadBytes)
		}
		a.file, a.startOffset, a.endOffset = first.file, first.offset, records[count-1].getEndOffset()
		_, err := a.file.ReadAt(a.buffer[:a.endOffset-a.startOffset], a.startOffset)
		a.hasFailed = err != nil
	}
	if a.hasFailed {
		return false
	}
	_, _, err := first.extractBody(a.buffer[first.offset-a.startOffset : first.getEndOffset()-a.startOffset])
	return err == nil
}
