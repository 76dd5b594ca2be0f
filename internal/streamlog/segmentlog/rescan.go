package segmentlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// firstRescanDelay doubles after each rescan, which may read a whole file.
const firstRescanDelay = time.Second

// ErrEntriesReadable indicates that the disk now returns entries that Open could not read. The next Open lists them.
var ErrEntriesReadable = errors.New("segment log has entries that were unreadable at the start")

// damagedFile is a file in which Open has read wrong bytes. The stored bytes may be right.
type damagedFile struct {
	*logFile
	recordCount     int // Found by Open.
	lastWrongOffset int64
	// mayBeTorn is false if a later batch shows that the wrong bytes had been confirmed.
	mayBeTorn bool
}

// MayLackEntries reports whether Open has read wrong bytes, which may hide confirmed entries of any stream.
func (l *Log) MayLackEntries() bool { return len(l.damagedFiles) > 0 }

// HasConfirmedDamage reports whether Open has read wrong bytes that no torn write explains.
func (l *Log) HasConfirmedDamage() bool {
	return slices.ContainsFunc(l.damagedFiles, func(damaged damagedFile) bool { return !damaged.mayBeTorn })
}

func (l *Log) precedesDamage(r *record) bool {
	if !l.MayLackEntries() {
		return false
	}
	last := l.damagedFiles[len(l.damagedFiles)-1]
	return cmp.Or(cmp.Compare(r.file.id.sequence, last.id.sequence), cmp.Compare(r.offset, last.lastWrongOffset)) < 0
}

// RescanDamagedFiles reads the files in which Open has read wrong bytes again, until retention has passed, and
// only then lets them be removed. It returns ErrEntriesReadable if one has more entries than Open has found, and otherwise nil.
// Call it once, and not during Close.
func (l *Log) RescanDamagedFiles(ctx context.Context, retention time.Duration) error {
	deadline := time.Now().Add(retention)
	for delay := firstRescanDelay; l.MayLackEntries() && time.Now().Before(deadline); delay *= 2 {
		if !timing.SleepFor(ctx, min(delay, time.Until(deadline))) {
			return nil
		}
		for _, damaged := range l.damagedFiles {
			damaged.EvictPages()
			if scan, err := scanFile(damaged.logFile); err == nil && len(scan.records) > damaged.recordCount {
				return fmt.Errorf("%w: %s has %d records instead of %d", ErrEntriesReadable, damaged.path, len(scan.records), damaged.recordCount)
			}
		}
	}
	for _, damaged := range l.damagedFiles {
		l.releaseFile(damaged.logFile)
	}
	return nil
}
