package load

import (
	"os"
	"runtime"
)

const (
	// GCPercent is the GOGC value of a worker. It keeps a worker in garbage collection for under 1% of the time,
	// so that its collections stay out of the 99th percentile. See journal/load-generator.md.
	GCPercent = 400
	// joinHeapBytes exceeds what one TLS join and its first deliveries allocate.
	joinHeapBytes = 160 << 10
)

// reserveHeap lets joinCount joins allocate without a garbage collection or a page fault. A small heap would
// otherwise be collected several times during a raid. The caller keeps ballast alive; it takes no resident memory.
func reserveHeap(joinCount int) (ballast []byte) {
	ballast = make([]byte, joinCount*joinHeapBytes*100/GCPercent)
	runtime.GC()
	// This garbage stays below the collector's trigger, so the runtime retains its pages after the next collection.
	for range joinCount * 2 / 3 {
		garbage := make([]byte, joinHeapBytes)
		for offset := 0; offset < len(garbage); offset += os.Getpagesize() {
			garbage[offset] = 1
		}
	}
	runtime.GC()
	return ballast
}
