package load

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"bitlark.example/bitlark/internal/host/heap"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// clientMemoryBytes is about four times the live memory of a viewer or a broadcaster. A worker then collects
	// garbage for under 1% of the time, which stays out of the 99th percentile. See journal/load-generator.md.
	clientMemoryBytes = 160 << 10
	baseMemoryBytes   = 32 << 20
	// minLimitRatio is the lowest ratio of the memory limit to the live memory.
	minLimitRatio = 3
	chunksPerHeap = 32

	metricLiveBytes  = "/gc/heap/live:bytes"
	metricCycleCount = "/gc/cycles/total:gc-cycles"
)

// reserveMemory gives the process a constant amount of memory for clientCount clients, and touches all of it.
// In a virtual machine, a growing heap can stall a worker for seconds. See journal/load-generator-cpu.md.
func reserveMemory(clientCount int) {
	runtime.GC()
	debug.SetMemoryLimit(baseMemoryBytes + minLimitRatio*readMetric(metricLiveBytes) + int64(clientCount)*clientMemoryBytes)
	debug.SetGCPercent(-1)
	emptyHeap()
	for range rand.N(chunksPerHeap / 2) { // Otherwise all workers would collect at the same times.
		allocateGarbage()
	}
}

// emptyHeap fills the heap until it is collected. After runtime.GC, the runtime would release the unused pages.
func emptyHeap() {
	for cycleCount := readMetric(metricCycleCount); readMetric(metricCycleCount) == cycleCount; {
		allocateGarbage()
	}
}

func allocateGarbage() {
	garbage := make([]byte, debug.SetMemoryLimit(-1)/chunksPerHeap)
	heap.RequestHugePages(garbage)
	for offset := 0; offset < len(garbage); offset += os.Getpagesize() {
		garbage[offset] = 1
	}
}

// isCollectionNear is true from shortly before a garbage collection to its end.
func isCollectionNear() bool {
	return readMetric("/memory/classes/heap/objects:bytes") > readMetric("/gc/heap/goal:bytes")/10*9
}

// raiseMemoryLimit prevents continuous garbage collection if the clients outgrow the reserved memory, until ctx ends.
func raiseMemoryLimit(ctx context.Context) {
	for timing.SleepFor(ctx, time.Second) {
		if neededBytes := minLimitRatio * readMetric(metricLiveBytes); neededBytes > debug.SetMemoryLimit(-1) {
			debug.SetMemoryLimit(neededBytes)
		}
	}
}

func readMetric(name string) int64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}
