package process

import (
	"fmt"
	"sync"
)

// Log is an io.Writer that keeps the start and the end of a child's output in bounded memory.
// It is safe for concurrent use.
type Log struct {
	halfLimit int

	mu           sync.Mutex // Guards the fields below.
	head, tail   []byte
	writtenBytes int
}

// NewLog returns a Log that keeps the first and the last limitBytes/2 bytes.
func NewLog(limitBytes int) *Log { return &Log{halfLimit: limitBytes / 2} }

// Write never fails.
func (l *Log) Write(data []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writtenBytes += len(data)
	headLength := min(len(data), l.halfLimit-len(l.head))
	l.head = append(l.head, data[:headLength]...)
	l.tail = append(l.tail, data[headLength:]...)
	l.tail = l.tail[max(len(l.tail)-l.halfLimit, 0):]
	return len(data), nil
}

// String returns the kept output, with a line that counts the omitted bytes.
func (l *Log) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	omittedBytes := l.writtenBytes - len(l.head) - len(l.tail)
	if omittedBytes == 0 {
		return string(l.head) + string(l.tail)
	}
	return fmt.Sprintf("%s\n[%d bytes omitted]\n%s", l.head, omittedBytes, l.tail)
}
