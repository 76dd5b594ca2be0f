package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
)

// minCompactionBytes keeps a log with a small state from being replaced after every few records.
const minCompactionBytes = 256 << 10

// Log writes a state as a sequence of changes. Each line of its file has a CRC-32C, a space and one Record in JSON.
//
// A snapshot replaces the file at the first write, after a failed write, and once the file has doubled. So no
// record follows a torn one, and the amortized cost of a change is independent of the size of the state.
// A Log is not safe for concurrent use.
type Log[Record any] struct {
	path string
	// replacedPaths are deleted after a snapshot.
	replacedPaths []string
	// appendableBytes may be appended before the next snapshot.
	appendableBytes int
}

// NewLog returns a Log that writes to path. Its first snapshot deletes replacedPaths, which have the state in an earlier format.
func NewLog[Record any](path string, replacedPaths ...string) *Log[Record] {
	return &Log[Record]{path: path, replacedPaths: replacedPaths}
}

// WriteChange makes change durable. buildSnapshot returns the records of the whole state, including change.
func (l *Log[Record]) WriteChange(change Record, buildSnapshot func() []Record) error {
	appendableBytes := l.appendableBytes
	l.appendableBytes = 0
	if appendableBytes <= 0 {
		return l.writeSnapshot(buildSnapshot())
	}
	line, err := encodeLines(change)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(line)
	if err := errors.Join(err, fileutil.Fdatasync(file), file.Close()); err != nil {
		return err
	}
	l.appendableBytes = appendableBytes - len(line)
	return nil
}

func (l *Log[Record]) writeSnapshot(records []Record) error {
	content, err := encodeLines(records...)
	if err != nil {
		return err
	}
	if err := replaceFile(l.path, content); err != nil {
		return err
	}
	for _, path := range l.replacedPaths {
		_ = os.Remove(path) // A reader prefers the log.
	}
	l.appendableBytes = max(len(content), minCompactionBytes)
	return nil
}

func encodeLines[Record any](records ...Record) (content []byte, err error) {
	for _, record := range records {
		encoded, err := json.Marshal(record)
		if err != nil {
			return nil, err
		}
		content = fmt.Appendf(content, "%s %s\n", formatChecksum(encoded), encoded)
	}
	return content, nil
}

// ReadLog returns the intact records of the Log at path, oldest first. It omits a last record whose write was
// interrupted. If any other is invalid, it also returns ErrDamaged.
func ReadLog[Record any](path string) ([]Record, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	records, damagedCount := decodeLines[Record](content)
	if damagedCount > 0 {
		return records, fmt.Errorf("%s: %w: %d of %d lines are invalid", path, ErrDamaged, damagedCount, damagedCount+len(records))
	}
	return records, nil
}

func decodeLines[Record any](content []byte) (records []Record, damagedCount int) {
	remainingBytes := len(content)
	for line := range bytes.Lines(content) {
		remainingBytes -= len(line)
		// The last byte is not compared, so a record with a damaged line break does not pass for a torn one.
		checksum, encoded, _ := bytes.Cut(line[:len(line)-1], []byte(" "))
		var record Record
		if string(checksum) == formatChecksum(encoded) && json.Unmarshal(encoded, &record) == nil {
			records = append(records, record)
		} else if remainingBytes > 0 || !isTornLine(line) {
			damagedCount++
		}
	}
	return records, damagedCount
}

// isTornLine reports whether line lacks its end, or has the zeros of a block that the disk has not received.
func isTornLine(line []byte) bool {
	return !bytes.HasSuffix(line, []byte("\n")) || bytes.Contains(line, []byte{0, 0}) || line[0] == 0
}
