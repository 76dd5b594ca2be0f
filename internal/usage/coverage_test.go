package usage

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

func TestPredecessorThatHasStoredNothingMakesItsMinutesLossy(t *testing.T) {
	for name, test := range map[string]struct {
		// hasCleanStop lets process 1 run and stop. hasSilentProcess then lets process 2 crash before its first save.
		hasCleanStop, hasSilentProcess bool
		predecessor                    cluster.BootID
		expectsLoss                    bool
	}{
		"clean stop":               {hasCleanStop: true, predecessor: 1},
		"unknown predecessor":      {hasCleanStop: true},
		"earlier release":          {predecessor: 1},
		"crash after a clean stop": {hasCleanStop: true, hasSilentProcess: true, predecessor: 2, expectsLoss: true},
		"crash on a new disk":      {hasSilentProcess: true, predecessor: 2, expectsLoss: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				directory, start := t.TempDir(), time.Now()
				stopped, cancel := context.WithCancel(t.Context())
				cancel()
				newProcessMeter := func(bootID, predecessor cluster.BootID) *Meter {
					meter := NewMeter(directory, slog.New(slog.DiscardHandler))
					meter.SetProcess(Process{BootID: bootID, GetPredecessorBootID: func() cluster.BootID { return predecessor }})
					return meter
				}
				if time.Sleep(90 * time.Second); test.hasCleanStop {
					_ = newProcessMeter(1, 0).Run(stopped)
				}
				if test.hasSilentProcess {
					newProcessMeter(2, 1).CountBytes("a", 1)
				}
				time.Sleep(time.Minute)
				for bootID, predecessor := cluster.BootID(3), test.predecessor; bootID <= 4; bootID, predecessor = bootID+1, bootID {
					meter := newProcessMeter(bootID, predecessor)
					for index, expected := range []bool{false, test.expectsLoss, test.expectsLoss, false} {
						if actual, err := meter.ReadMinute(start.Add(time.Duration(index) * time.Minute)); actual.IsLossy != expected || err != nil {
							t.Errorf("process %d: minute %d = %+v, %v; expected IsLossy %t", bootID, index, actual, err, expected)
						}
					}
					_ = meter.Run(stopped)
				}
			})
		})
	}
}
