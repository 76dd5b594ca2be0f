package segmentlog

import (
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
)

// Options configures a Log. The zero value selects the defaults.
type Options struct {
	// FS defaults to the file system of the operating system.
	FS      FS
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Log is a durable map from Key to Entry. It is safe for concurrent use.
type Log struct{}

// Open locks directory, creating it if necessary, and indexes the entries in it.
func Open(directory string, options Options) (*Log, error) { return nil, errors.ErrUnsupported }

// Append stores entries and returns once they are durable. An entry replaces an earlier one with
// the same key. After an error the entries are not readable, but may appear after the next Open.
func (l *Log) Append(entries ...Entry) error { return errors.ErrUnsupported }

// Read returns the entry with key, or ErrNotFound or ErrCorrupt.
func (l *Log) Read(key Key) (Entry, error) { return Entry{}, errors.ErrUnsupported }

// List returns all entries without bodies, ascending by stream, epoch and number.
func (l *Log) List() []Entry { return nil }

// Delete removes the entry with key. It is not durable: the entry may appear after the next Open.
func (l *Log) Delete(key Key) {}

// GetDamageCount returns the number of damaged records that Open and Read have found.
func (l *Log) GetDamageCount() int { return 0 }

// Close releases the files and the lock.
func (l *Log) Close() error { return nil }
