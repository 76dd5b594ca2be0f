package linksim

import (
	"cmp"
	"math"
	"time"
)

// never is the time of an event that is not scheduled.
const never = time.Duration(math.MaxInt64 / 2)

type heapEntry[K cmp.Ordered, V any] struct {
	key   K
	value V
}

// minHeap is a binary heap. Unlike container/heap, it does not allocate for each operation.
type minHeap[K cmp.Ordered, V any] []heapEntry[K, V]

func (h *minHeap[K, V]) pushEntry(key K, value V) {
	entries := append(*h, heapEntry[K, V]{key, value})
	for index := len(entries) - 1; index > 0 && entries[index].key < entries[(index-1)/2].key; index = (index - 1) / 2 {
		entries[index], entries[(index-1)/2] = entries[(index-1)/2], entries[index]
	}
	*h = entries
}

func (h *minHeap[K, V]) popMin() V {
	entries, last := *h, len(*h)-1
	value := entries[0].value
	entries[0], entries[last] = entries[last], heapEntry[K, V]{}
	for index, child := 0, 1; child < last; index, child = child, 2*child+1 {
		if child+1 < last && entries[child+1].key < entries[child].key {
			child++
		}
		if entries[index].key <= entries[child].key {
			break
		}
		entries[index], entries[child] = entries[child], entries[index]
	}
	*h = entries[:last]
	return value
}

// removeEntry shifts the ancestors of the entry at index down, which keeps their order, and
// removes it as the root.
func (h *minHeap[K, V]) removeEntry(index int) V {
	for entries := *h; index > 0; index = (index - 1) / 2 {
		entries[index], entries[(index-1)/2] = entries[(index-1)/2], entries[index]
	}
	return h.popMin()
}

// timeQueue orders values by time on the Emulator's clock.
type timeQueue[V any] struct {
	minHeap[time.Duration, V]
}

func (q *timeQueue[V]) getNextTime() time.Duration {
	if len(q.minHeap) == 0 {
		return never
	}
	return q.minHeap[0].key
}
