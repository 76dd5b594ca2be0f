package hls

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/segment"
)

func TestSharedSegmentsEqualCollectedOnes(t *testing.T) {
	const segmentCount, unknownNumber = 20, 6
	index := newCatalog(nil, nil).useIndex("stream")
	describeSegment := func(number uint64) segment.Info {
		return segment.Info{Number: number, PreviousNumber: number - 1, Duration: 2 * time.Second}
	}
	for number := uint64(1); number <= segmentCount; number++ {
		if number != unknownNumber {
			index.segments[number] = describeSegment(number)
		}
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		newest, firstNumber := &segment.Segment{Info: describeSegment(segmentCount - random.Uint64N(2))}, random.Uint64N(segmentCount+2)
		index.expiredBelow = random.Uint64N(2) * random.Uint64N(segmentCount)
		expected, expectsHole := index.collectSegments(newest, firstNumber, maxListedCount)
		if actual, hasHole := index.shareSegments(newest, firstNumber); !reflect.DeepEqual(actual, expected) || hasHole != expectsHole {
			t.Fatalf("from %d to %d: %d segments and hole %t, expected %d and %t", firstNumber, newest.Number, len(actual), hasHole, len(expected), expectsHole)
		}
	}
	newest := &segment.Segment{Info: describeSegment(segmentCount)}
	if count := testing.AllocsPerRun(10, func() { index.shareSegments(newest, unknownNumber+1) }); count != 0 {
		t.Errorf("a repeated call makes %v allocations, expected 0", count)
	}
}
