package telemetry

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime/pprof"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// Profile asks a process for profiles in the files PathPrefix.cpu.pprof and PathPrefix.heap.pprof.
type Profile struct {
	PathPrefix string
	Start, End time.Time
	// Splits, if not empty, holds the ascending instants at which a new CPU profile begins. GetCPUPath names the files.
	Splits []time.Time
}

// RecordOrLog profiles the CPU from Start to End, and the heap at End. It stops early if ctx ends.
// A failure is only logged, because it does not affect the run.
func (p Profile) RecordOrLog(ctx context.Context, logger *slog.Logger) {
	if err := p.writeProfiles(ctx); err != nil {
		logger.Error("record profile", "error", err)
	}
}

// GetCPUPath returns the file of the CPU profile of the period with index.
func (p Profile) GetCPUPath(index int) string {
	if len(p.Splits) == 0 {
		return p.PathPrefix + ".cpu.pprof"
	}
	return fmt.Sprintf("%s.%d.cpu.pprof", p.PathPrefix, index)
}

func (p Profile) writeProfiles(ctx context.Context) error {
	timing.SleepFor(ctx, time.Until(p.Start))
	for index, end := range append(slices.Clip(p.Splits), p.End) {
		if err := writeCPUProfile(ctx, p.GetCPUPath(index), end); err != nil {
			return err
		}
	}
	heapFile, err := os.Create(p.PathPrefix + ".heap.pprof")
	if err != nil {
		return fmt.Errorf("create heap profile: %w", err)
	}
	return errors.Join(pprof.WriteHeapProfile(heapFile), heapFile.Close())
}

func writeCPUProfile(ctx context.Context, path string, end time.Time) error {
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("create CPU profile: %w", err)
	}
	defer file.Close()
	if err := pprof.StartCPUProfile(file); err != nil {
		return fmt.Errorf("start CPU profile: %w", err)
	}
	timing.SleepFor(ctx, time.Until(end))
	pprof.StopCPUProfile()
	return nil
}
