package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

// logEntry is one line of the log: Upload, Fetch, or Viewer with Exchange or ClosedAt.
type logEntry struct {
	Viewer   *ViewerInfo `json:"viewer,omitzero"`
	Exchange *Exchange   `json:"exchange,omitzero"`
	ClosedAt time.Time   `json:"closed_at,omitzero"`
	Upload   *Upload     `json:"upload,omitzero"`
	Fetch    *Fetch      `json:"fetch,omitzero"`
}

// eventLog writes JSON lines. A nil eventLog discards them.
type eventLog struct {
	mu     sync.Mutex
	writer *bufio.Writer
	err    error
}

func newEventLog(writer io.Writer) *eventLog {
	if writer == nil {
		return nil
	}
	return &eventLog{writer: bufio.NewWriterSize(writer, 256<<10)}
}

func (l *eventLog) writeEntry(entry logEntry) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil {
		l.err = json.NewEncoder(l.writer).Encode(entry)
	}
}

func (l *eventLog) flushEntries() error {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return l.err
	}
	return l.writer.Flush()
}

// ReplayLog adds the events in the log of one Recorder. After an error the Checker is incomplete.
func (c *Checker) ReplayLog(reader io.Reader) error {
	recorder := &Recorder{state: c.state, saves: make(map[string]*save)}
	viewers := make(map[uint64]*Viewer)
	decoder := json.NewDecoder(reader)
	decoder.DisallowUnknownFields()
	for entryNumber := 1; ; entryNumber++ {
		var entry logEntry
		if err := decoder.Decode(&entry); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("decode log entry %d: %w", entryNumber, err)
		}
		if entry.Viewer != nil && viewers[entry.Viewer.ID] == nil {
			viewers[entry.Viewer.ID] = recorder.NewViewer(*entry.Viewer)
		}
		switch {
		case entry.Upload != nil:
			recorder.RecordUpload(*entry.Upload)
		case entry.Fetch != nil:
			recorder.RecordFetch(*entry.Fetch)
		case entry.Viewer != nil && entry.Exchange != nil:
			viewers[entry.Viewer.ID].RecordExchange(*entry.Exchange)
		case entry.Viewer != nil && !entry.ClosedAt.IsZero():
			viewers[entry.Viewer.ID].closeAt(entry.ClosedAt)
		default:
			return fmt.Errorf("log entry %d has no upload, fetch, exchange or closed_at", entryNumber)
		}
	}
}
