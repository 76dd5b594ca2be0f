package usage

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/jsonfile"
)

// coverage records the times for which the files of a Meter may lack counts.
type coverage struct {
	// SavedAt is when the files last had every count.
	SavedAt time.Time `json:"saved_at"`
	// IsRunning is false only after a stop that has saved every count.
	IsRunning bool       `json:"running"`
	Losses    []interval `json:"losses,omitempty"`
}

type interval struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// readCoverage returns the coverage for a process that starts now. A disk may have refused writes since SavedAt, so
// the loss of a crash extends until now. A damaged file has no SavedAt, which makes every earlier minute a part of it.
func readCoverage(path string) coverage {
	stored, err := jsonfile.ReadValue[coverage](path)
	if stored.IsRunning || err != nil && !errors.Is(err, fs.ErrNotExist) {
		stored.Losses = append(stored.Losses, interval{stored.SavedAt.Add(-settlingTime), time.Now()})
	}
	stored.Losses = slices.DeleteFunc(stored.Losses, func(loss interval) bool { return isExpired(loss.End) })
	return stored
}

func (c coverage) mayLackCounts(minute time.Time) bool {
	return slices.ContainsFunc(c.Losses, func(loss interval) bool {
		return !loss.End.Before(minute) && loss.Start.Before(minute.Add(time.Minute))
	})
}
