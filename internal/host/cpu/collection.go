package cpu

import "runtime/metrics"

const (
	// minSlowScanBytes take one processor about MinQueueDelay to scan.
	minSlowScanBytes = 8 << 20
	// minTriggerShare is the least share of the heap's allowed growth at which Go starts a garbage collection.
	minTriggerShare = 0.7
)

// heapState has the byte counts of Go's heap.
type heapState struct{ used, live, goal, scanned uint64 }

// isSlowCollectionNear is true from one allocation of growthBytes before a slow garbage collection may start, to its end.
func (h heapState) isSlowCollectionNear(growthBytes uint64) bool {
	return h.scanned >= minSlowScanBytes && float64(h.used+growthBytes) >= float64(h.live)+minTriggerShare*(float64(h.goal)-float64(h.live))
}

// collectionForecast tells when a garbage collection needs more than one processor. They must be added beforehand,
// because runtime.GOMAXPROCS waits for the end of a collection.
type collectionForecast struct {
	samples       []metrics.Sample
	previousBytes uint64
}

func newCollectionForecast() *collectionForecast {
	return &collectionForecast{samples: []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/scan/total:bytes"},
	}}
}

// isCollectionNear assumes that the heap grows until the next call as it has since the previous one.
func (f *collectionForecast) isCollectionNear() bool {
	metrics.Read(f.samples)
	heap := heapState{f.samples[0].Value.Uint64(), f.samples[1].Value.Uint64(), f.samples[2].Value.Uint64(), f.samples[3].Value.Uint64()}
	growthBytes := heap.used - min(f.previousBytes, heap.used)
	f.previousBytes = heap.used
	return heap.isSlowCollectionNear(growthBytes)
}
