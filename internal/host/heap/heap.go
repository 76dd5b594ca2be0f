// Package heap sets when a node collects its garbage, and the size of its pages.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// ballastBytes is the least allocation between two garbage collections of a directory node. With a heap of 4 MB, a hot
// stream caused two a second, and they set the p99 of its lookups (journal/public-lookups.md).
const ballastBytes = 32 << 20

// AllocateBallast raises the live heap by ballastBytes until release is called. Its pages are never touched.
func AllocateBallast() (release func()) {
	ballast := make([]byte, ballastBytes)
	return func() { runtime.KeepAlive(ballast) }
}

// Go lets a heap double between collections, because their cost grows with the heap. Segments have no pointers and
// add no such cost, so a server that holds many can collect sooner (journal/server-mix.md).
const (
	minGarbageBytes = 256 << 20
	minGCPercent    = 20
	maxGCPercent    = 100
	// A small heap may have smallHeapGarbageBytes, within smallHeapGCPercent. Its collections would otherwise take a twentieth
	// of a server's CPU time (journal/server-cpu-after-the-redesign.md).
	smallHeapGarbageBytes = 64 << 20
	smallHeapGCPercent    = 200
	// gcPercentStep limits the changes, each of which stops the world.
	gcPercentStep = 10
)

// computeGCPercent allows twice as much garbage as a collection must scan.
func computeGCPercent(liveBytes, scannedBytes uint64) int {
	percent := min(100*max(2*scannedBytes, minGarbageBytes)/max(liveBytes, 1), maxGCPercent)
	percent = max(percent, min(100*smallHeapGarbageBytes/max(liveBytes, 1), smallHeapGCPercent))
	return max(int(percent/gcPercentStep*gcPercentStep), minGCPercent)
}

// LimitGarbage applies computeGCPercent after each collection, unless the operator has set GOGC.
func LimitGarbage() {
	if os.Getenv("GOGC") == "" {
		updateGCPercent(maxGCPercent)
	}
}

func updateGCPercent(previousPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	percent := computeGCPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64())
	if percent != previousPercent {
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(&samples, updateGCPercent, percent) // The next collection frees samples.
}
