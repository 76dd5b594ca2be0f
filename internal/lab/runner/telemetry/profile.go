package telemetry

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime/pprof"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// Profile asks a process for profiles in the files PathPrefix.cpu.pprof and PathPrefix.heap.pprof.
type Profile struct {
	PathPrefix string
	Start, End time.Time
}

// RecordOrLog profiles the CPU from Start to End, and the heap at End. It stops early if ctx ends.
// A failure is only logged, because it does not affect the run.
func (p Profile) RecordOrLog(ctx context.Context, logger *slog.Logger) {
	if err := p.writeProfiles(ctx); err != nil {
		logger.Error("record profile", "error", err)
	}
}

func (p Profile) writeProfiles(ctx context.Context) error {
	timing.SleepFor(ctx, time.Until(p.Start))
	cpuFile, err := os.Create(p.PathPrefix + ".cpu.pprof")
	if err != nil {
		return fmt.Errorf("create CPU profile: %w", err)
	}
	defer cpuFile.Close()
	if err := pprof.StartCPUProfile(cpuFile); err != nil {
		return fmt.Errorf("start CPU profile: %w", err)
	}
	timing.SleepFor(ctx, time.Until(p.End))
	pprof.StopCPUProfile()
	heapFile, err := os.Create(p.PathPrefix + ".heap.pprof")
	if err != nil {
		return fmt.Errorf("create heap profile: %w", err)
	}
	return errors.Join(pprof.WriteHeapProfile(heapFile), heapFile.Close())
}
