package cpu

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestForecastPrecedesEachSlowCollection(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	pointers := make([]*byte, 4*minSlowScanBytes/8)
	defer runtime.KeepAlive(pointers)
	runtime.GC()
	forecast := newCollectionForecast()
	forecast.isCollectionNear() // The first call takes the whole heap for growth.
	if forecast.isCollectionNear() {
		t.Fatal("a collection is near directly after one, expected none")
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for !forecast.isCollectionNear() {
		pointers[0] = &make([]byte, 1<<20)[0]
		if runtime.ReadMemStats(&after); after.NumGC != before.NumGC {
			t.Fatalf("a collection has ended at %d bytes without a forecast", after.HeapAlloc)
		}
	}
}

func TestSmallHeapNeedsNoProcessorsForItsCollection(t *testing.T) {
	if heap := (heapState{used: 200 << 20, live: 100 << 20, goal: 200 << 20, scanned: minSlowScanBytes - 1}); heap.isSlowCollectionNear(0) {
		t.Errorf("%+v has a slow collection near, expected none", heap)
	}
}
