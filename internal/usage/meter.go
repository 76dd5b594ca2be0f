// Package usage counts the bytes and viewer-seconds that one server delivers, for each stream and minute of its clock.
//
// Deliveries add to a map in memory. Every saveInterval that map is added to one file for each minute, so a crash
// loses at most that interval, and the next process reports the loss. Nothing is sent to another node until the admin API asks for a minute.
package usage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/jsonfile"
	"bitlark.example/bitlark/internal/timing"
)

const (
	saveInterval = 10 * time.Second
	// settlingTime is how long after its end a minute may still grow, because a viewer is counted at its next request.
	settlingTime   = 5 * time.Second
	coverageSuffix = "-coverage.json"
	// fileNameLayout makes the order of the names that of the minutes.
	fileNameLayout = "20060102T1504Z.json"
)

// Totals has the usage of each stream.
type Totals map[string]api.Usage

// AddUsage adds added to the total of stream.
func (t Totals) AddUsage(stream string, added api.Usage) {
	total := t[stream]
	t[stream] = api.Usage{Bytes: total.Bytes + added.Bytes, ViewerSeconds: total.ViewerSeconds + added.ViewerSeconds}
}

// AddTotals adds the usage of each stream of added.
func (t Totals) AddTotals(added Totals) {
	for stream, streamUsage := range added {
		t.AddUsage(stream, streamUsage)
	}
}

// Report is one minute of one or more servers.
type Report struct {
	Totals Totals `json:"totals"`
	// IsOpen is true if the minute can still grow.
	IsOpen bool `json:"open,omitempty"`
	// IsLossy is true if a crash may have lost counts of the minute.
	IsLossy bool `json:"lossy,omitempty"`
}

// Meter is safe for concurrent use. The methods that count do not wait for the disk, and do nothing on a nil Meter.
type Meter struct {
	directory  string
	logger     *slog.Logger
	failureLog rate.Sometimes
	stored     storedCoverage // Immutable.
	process    Process

	fileMu sync.Mutex // Serializes the access to the files, and guards unsaved. It precedes mu.
	// unsaved has the whole content of each file that is outdated, so that the retry of a failed write adds nothing twice.
	unsaved map[time.Time]Totals

	mu sync.Mutex // Guards added.
	// added has the counts that are in neither unsaved nor a file, by minute in UTC.
	added map[time.Time]Totals
}

// NewMeter returns a Meter that keeps its files in directory, and its coverage beside that. The caller must call Run.
func NewMeter(directory string, logger *slog.Logger) *Meter {
	return &Meter{
		directory: directory, logger: logger, failureLog: rate.Sometimes{Interval: time.Minute}, stored: readCoverage(directory + coverageSuffix),
		unsaved: make(map[time.Time]Totals), added: make(map[time.Time]Totals),
	}
}

// SetProcess lets the Meter detect a predecessor that has left no trace on the disk. It must precede all other calls, and creates
// the coverage of a disk that has none.
func (m *Meter) SetProcess(process Process) {
	if m.process = process; m.stored.isAbsent {
		m.logFailure(jsonfile.WriteValue(m.directory+coverageSuffix, coverage{SavedAt: time.Now()}))
	}
}

func (m *Meter) logFailure(err error) {
	if err != nil {
		m.failureLog.Do(func() { m.logger.Warn("usage files are not updated", "directory", m.directory, "error", err) })
	}
}

// CountBytes adds a body that has just been sent.
func (m *Meter) CountBytes(stream string, byteCount int) {
	m.addUsage(time.Now(), stream, api.Usage{Bytes: int64(byteCount)})
}

// CountViewers adds viewerCount viewers from start until end. The part in a minute that has settled counts in the current one.
func (m *Meter) CountViewers(stream string, viewerCount int, start, end time.Time) {
	// Only end is read as a wall clock time, so that a step of the clock adds no viewer-seconds.
	for remaining := end.Sub(start); viewerCount > 0 && remaining > 0; {
		minute := end.Add(-1).Truncate(time.Minute)
		duration := min(remaining, end.Sub(minute))
		instant := minute
		if !isOpen(minute) {
			instant = time.Now()
		}
		m.addUsage(instant, stream, api.Usage{ViewerSeconds: float64(viewerCount) * duration.Seconds()})
		end, remaining = minute, remaining-duration
	}
}

func (m *Meter) addUsage(instant time.Time, stream string, added api.Usage) {
	if m == nil {
		return
	}
	minute := instant.Truncate(time.Minute).UTC()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.added[minute] == nil {
		m.added[minute] = make(Totals)
	}
	m.added[minute].AddUsage(stream, added)
}

// ReadMinute returns the usage of the minute that contains instant.
func (m *Meter) ReadMinute(instant time.Time) (report Report, err error) {
	minute := instant.Truncate(time.Minute).UTC()
	report.IsOpen, report.IsLossy = isOpen(minute), m.stored.continueCoverage(m.process).mayLackCounts(minute)
	m.fileMu.Lock()
	defer m.fileMu.Unlock()
	if report.Totals = maps.Clone(m.unsaved[minute]); report.Totals == nil {
		if report.Totals, err = m.readFile(minute); err != nil {
			return Report{}, err
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	report.Totals.AddTotals(m.added[minute])
	return report, nil
}

func (m *Meter) getPath(minute time.Time) string {
	return filepath.Join(m.directory, minute.UTC().Format(fileNameLayout))
}

// readFile returns empty Totals for a minute without a file.
func (m *Meter) readFile(minute time.Time) (Totals, error) {
	totals, err := jsonfile.ReadValue[Totals](m.getPath(minute))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read the usage of %v: %w", minute, err)
	}
	if totals == nil {
		totals = make(Totals)
	}
	return totals, nil
}

// Run saves the counts at once and until ctx ends, and then a last time.
func (m *Meter) Run(ctx context.Context) error {
	var trimmedAt time.Time
	for isRunning := true; ; isRunning = timing.WaitForTick(ctx, saveInterval) {
		saved := m.stored.continueCoverage(m.process)
		saved.SavedAt, saved.IsRunning = time.Now(), isRunning
		err := m.saveCounts()
		if err == nil {
			err = jsonfile.WriteValue(m.directory+coverageSuffix, saved)
		}
		if isRunning && time.Since(trimmedAt) >= time.Hour {
			err, trimmedAt = errors.Join(err, m.deleteExpiredFiles()), time.Now()
		}
		m.logFailure(err)
		if !isRunning {
			return nil
		}
	}
}

// saveCounts keeps in memory what it cannot write, until that has expired.
func (m *Meter) saveCounts() (err error) {
	m.fileMu.Lock()
	defer m.fileMu.Unlock()
	m.mu.Lock()
	added := m.added
	m.added = make(map[time.Time]Totals)
	m.mu.Unlock()
	for minute, totals := range added {
		if m.unsaved[minute] == nil {
			stored, readErr := m.readFile(minute)
			if readErr != nil { // The minute stays an error for ReadMinute, instead of a figure that is too low.
				err = errors.Join(err, readErr)
				m.returnCounts(minute, totals)
				continue
			}
			m.unsaved[minute] = stored
		}
		m.unsaved[minute].AddTotals(totals)
	}
	for minute, totals := range m.unsaved {
		writeErr := os.MkdirAll(m.directory, 0o700)
		if writeErr == nil {
			writeErr = jsonfile.WriteValue(m.getPath(minute), totals)
		}
		if err = errors.Join(err, writeErr); writeErr == nil || isExpired(minute) {
			delete(m.unsaved, minute)
		}
	}
	return err
}

func (m *Meter) returnCounts(minute time.Time, totals Totals) {
	for stream, returned := range totals {
		if !isExpired(minute) {
			m.addUsage(minute, stream, returned)
		}
	}
}

func isOpen(minute time.Time) bool { return time.Since(minute) < time.Minute+settlingTime }

// isExpired leaves an hour for the difference between this clock and that of a directory node.
func isExpired(minute time.Time) bool { return time.Since(minute) > api.UsageRetention+time.Hour }

func (m *Meter) deleteExpiredFiles() error {
	entries, err := os.ReadDir(m.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		// The prefix also matches the temporary file of an interrupted write.
		name := entry.Name()
		if minute, parseErr := time.Parse(fileNameLayout, name[:min(len(name), len(fileNameLayout))]); parseErr == nil && isExpired(minute) {
			err = errors.Join(err, os.Remove(filepath.Join(m.directory, name)))
		}
	}
	return err
}
