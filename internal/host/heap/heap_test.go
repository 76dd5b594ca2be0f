package heap

import "testing"

func TestOnlyHeapOfSegmentsIsCollectedSooner(t *testing.T) {
	for _, test := range []struct {
		liveMiB, scannedMiB uint64
		expected            int
	}{{0, 0, 200}, {40, 20, 160}, {64, 20, 100}, {200, 20, 100}, {2000, 1000, 100}, {512, 20, 50}, {1600, 60, 20}, {20_000, 60, 20}, {2000, 400, 40}} {
		if actual := computeGCPercent(test.liveMiB<<20, test.scannedMiB<<20); actual != test.expected {
			t.Errorf("GC percent with %d MiB live and %d MiB scanned = %d, expected %d", test.liveMiB, test.scannedMiB, actual, test.expected)
		}
	}
}
