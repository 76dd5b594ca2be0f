package ingress

import (
	"fmt"
	"sync"
	"time"
)

// warningRepeatDuration is how long the heartbeats repeat a warning, because each may fail.
const warningRepeatDuration = 5 * time.Second

// inputWarnings counts the problems of one connection's input, for the stream's health. It is safe for concurrent use.
type inputWarnings struct {
	mu         sync.Mutex // Guards the fields below.
	count      int
	latest     string
	recordedAt time.Time
}

// recordWarning reports whether cause differs from the previous one.
func (w *inputWarnings) recordWarning(cause string) (isNew bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	isNew = cause != w.latest
	w.count, w.latest, w.recordedAt = w.count+1, cause, time.Now()
	return isNew
}

// describeRecentWarnings returns "" if the latest warning is older than warningRepeatDuration.
func (w *inputWarnings) describeRecentWarnings() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.recordedAt) > warningRepeatDuration {
		return ""
	}
	return fmt.Sprintf("%s (problem count of this connection: %d)", w.latest, w.count)
}
