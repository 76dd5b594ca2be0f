package usage

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/jsonfile"
)

// coverage records the times for which the files of a Meter may lack counts.
type coverage struct {
	// SavedAt is when the files last had every count.
	SavedAt time.Time `json:"saved_at"`
	// BootID is the process that has written the file in Run, or 0.
	BootID cluster.BootID `json:"boot_id,omitempty"`
	// IsRunning is false only after a stop that has saved every count.
	IsRunning bool       `json:"running"`
	Losses    []interval `json:"losses,omitempty"`
}

type interval struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// Process identifies the process of a Meter.
type Process struct {
	BootID cluster.BootID
	// GetPredecessorBootID returns the last process that the cluster has registered with the server's ID, or 0 if it knows none.
	// It may be nil. Run and ReadMinute call it.
	GetPredecessorBootID func() cluster.BootID
}

// storedCoverage is the file that a process finds at its start.
type storedCoverage struct {
	coverage
	readAt              time.Time
	isAbsent, isDamaged bool
}

func readCoverage(path string) storedCoverage {
	stored, err := jsonfile.ReadValue[coverage](path)
	isAbsent := errors.Is(err, fs.ErrNotExist)
	return storedCoverage{coverage: stored, readAt: time.Now(), isAbsent: isAbsent, isDamaged: err != nil && !isAbsent}
}

// continueCoverage returns the coverage of process. A disk may have refused writes since SavedAt, so the loss of a crash extends
// until readAt. A damaged file has no SavedAt, which makes every earlier minute a part of it.
//
// A clean stop proves nothing if another process has run since. That one has crashed before its first write, its disk has
// refused all writes, or this disk is an older copy. Releases before 0.8.0 have no file.
func (s storedCoverage) continueCoverage(process Process) coverage {
	losses, mayLackCounts := slices.Clone(s.Losses), s.IsRunning || s.isDamaged
	if process.GetPredecessorBootID != nil && !s.isAbsent {
		predecessor := process.GetPredecessorBootID()
		mayLackCounts = mayLackCounts || predecessor != 0 && predecessor != s.BootID
	}
	if mayLackCounts {
		losses = append(losses, interval{s.SavedAt.Add(-settlingTime), s.readAt})
	}
	return coverage{BootID: process.BootID, Losses: slices.DeleteFunc(losses, func(loss interval) bool { return isExpired(loss.End) })}
}

func (c coverage) mayLackCounts(minute time.Time) bool {
	return slices.ContainsFunc(c.Losses, func(loss interval) bool {
		return !loss.End.Before(minute) && loss.Start.Before(minute.Add(time.Minute))
	})
}
