package load

import (
	"os"
	"runtime"

	"bitlark.example/bitlark/internal/lab/workload"
)

const (
	// GCPercent is the GOGC value of a worker. It keeps a worker in garbage collection for under 1% of the time,
	// so that its collections stay out of the 99th percentile. See journal/load-generator.md.
	GCPercent = 400
	// joinHeapBytes is about what one TLS join allocates. viewerHeapBytes also covers its first deliveries,
	// and the share of the heap that it has later.
	joinHeapBytes   = 104 << 10
	viewerHeapBytes = 160 << 10
)

func countByOrigin(viewers []workload.Viewer) map[workload.Origin]int {
	viewerCounts := make(map[workload.Origin]int)
	for _, viewer := range viewers {
		viewerCounts[viewer.Origin]++
	}
	return viewerCounts
}

// reserveHeap requests huge pages for the heap that the viewers will need, and lets those of a raid join without
// a garbage collection or a page fault. The caller keeps ballast alive; it takes no resident memory.
// See journal/load-generator-cpu.md.
func reserveHeap(viewerCounts map[workload.Origin]int) (ballast []byte) {
	raidViewerCount := viewerCounts[workload.OriginRaid]
	ballast = make([]byte, raidViewerCount*viewerHeapBytes*100/GCPercent)
	// Later allocations reuse these addresses.
	requestHugePages(make([]byte, (viewerCounts[workload.OriginInitial]+raidViewerCount)*viewerHeapBytes))
	runtime.GC()
	// garbage stays below the collector's trigger, so the runtime retains its pages after the next collection.
	garbage := make([]byte, raidViewerCount*joinHeapBytes)
	for offset := 0; offset < len(garbage); offset += os.Getpagesize() {
		garbage[offset] = 1
	}
	runtime.GC()
	return ballast
}
