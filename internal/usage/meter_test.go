package usage

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

// startMeter returns a running Meter. stop waits for its last save.
func startMeter(t *testing.T, directory string) (meter *Meter, stop func()) {
	meter = NewMeter(directory, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(context.WithoutCancel(t.Context()))
	go func() { _ = meter.Run(ctx) }()
	stop = func() { cancel(); synctest.Wait() }
	t.Cleanup(stop)
	return meter, stop
}

func checkMinute(t *testing.T, meter *Meter, instant time.Time, expected Totals, expectsOpen bool) {
	t.Helper()
	if actual, err := meter.ReadMinute(instant); err != nil || !maps.Equal(actual.Totals, expected) || actual.IsOpen != expectsOpen {
		t.Errorf("minute of %v = %+v, %v; expected %v with IsOpen %v", instant, actual, err, expected, expectsOpen)
	}
}

func TestUsageIsSplitByMinuteAndExpiresAfterADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, start := t.TempDir(), time.Now()
		meter, _ := startMeter(t, directory)
		meter.CountBytes("a", 100)
		time.Sleep(61 * time.Second)
		meter.CountBytes("b", 7)
		meter.CountViewers("a", 3, start.Add(58*time.Second), time.Now())
		meter.CountViewers("unwatched", 0, start, time.Now())
		checkMinute(t, meter, start, Totals{"a": {Bytes: 100, ViewerSeconds: 6}}, true)
		time.Sleep(24 * time.Hour)
		checkMinute(t, meter, start, Totals{"a": {Bytes: 100, ViewerSeconds: 6}}, false)
		checkMinute(t, meter, start.Add(119*time.Second), Totals{"a": {ViewerSeconds: 3}, "b": {Bytes: 7}}, false)
		time.Sleep(3 * time.Hour)
		if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
			t.Errorf("files after 27 hours = %v, %v; expected none", entries, err)
		}
	})
}

func TestCrashLosesOneIntervalAndAStopLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, start := t.TempDir(), time.Now()
		meter, stop := startMeter(t, directory)
		meter.CountBytes("a", 1)
		time.Sleep(saveInterval)
		synctest.Wait()
		meter.CountBytes("a", 10)
		checkMinute(t, NewMeter(directory, nil), start, Totals{"a": {Bytes: 1}}, true)
		stop()
		meter, stop = startMeter(t, directory)
		meter.CountBytes("a", 100)
		stop()
		checkMinute(t, NewMeter(directory, nil), start, Totals{"a": {Bytes: 111}}, true)
	})
}

func TestFailedWriteIsRepeatedAndADamagedFileIsAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, start := filepath.Join(t.TempDir(), "usage"), time.Now()
		meter, _ := startMeter(t, directory)
		temporaryPath := meter.getPath(start) + ".tmp"
		if err := os.MkdirAll(temporaryPath, 0o700); err != nil { // A directory at this path fails each write.
			t.Fatal(err)
		}
		meter.CountBytes("a", 5)
		time.Sleep(2 * time.Minute)
		checkMinute(t, meter, start, Totals{"a": {Bytes: 5}}, false)
		if err := os.Remove(temporaryPath); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * saveInterval)
		checkMinute(t, NewMeter(directory, nil), start, Totals{"a": {Bytes: 5}}, false)
		if err := os.WriteFile(meter.getPath(start), []byte("{"), 0o600); err != nil {
			t.Fatal(err)
		}
		if report, err := meter.ReadMinute(start); err == nil {
			t.Errorf("minute with a damaged file = %+v, expected an error", report)
		}
	})
}

func TestOnlyMinutesFromTheLastSaveBeforeACrashAreLossy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, start := t.TempDir(), time.Now()
		_, stop := startMeter(t, directory)
		time.Sleep(30 * time.Second)
		stop()
		_, stop = startMeter(t, directory)
		time.Sleep(65 * time.Second)
		crashed, err := os.ReadFile(directory + coverageSuffix)
		stop()
		if err := errors.Join(err, os.WriteFile(directory+coverageSuffix, crashed, 0o600)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		for range 2 { // The loss outlasts a clean restart.
			meter, stop := startMeter(t, directory)
			time.Sleep(2 * time.Minute)
			for index, expected := range []bool{false, true, true, false} {
				if actual, err := meter.ReadMinute(start.Add(time.Duration(index) * time.Minute)); actual.IsLossy != expected || err != nil {
					t.Errorf("minute %d = %+v, %v; expected IsLossy %t", index, actual, err, expected)
				}
			}
			stop()
		}
	})
}

func TestSettledMinuteDoesNotGrow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, _ := startMeter(t, t.TempDir())
		start := time.Now()
		time.Sleep(68 * time.Second)
		meter.CountViewers("a", 1, start.Add(58*time.Second), time.Now())
		checkMinute(t, meter, start, Totals{}, false)
		checkMinute(t, meter, time.Now(), Totals{"a": {ViewerSeconds: 10}}, true)
	})
}
