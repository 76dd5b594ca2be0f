package egress

import "time"

// Class is the priority of a transfer.
type Class uint8

// Classes. Saves and copies have none: they never wait, and are accounted for with ChargeBytes.
const (
	// ClassFirst is the first segment of a viewer.
	ClassFirst Class = iota
	// ClassLive is a later segment of an admitted viewer.
	ClassLive
	// ClassCatchUp is a segment for a viewer that is behind, beyond its reserved bitrate.
	ClassCatchUp
	// ClassWindow is a fetch from the window.
	ClassWindow
	// ClassRepair is a copy that restores the redundancy of the window.
	ClassRepair
	classCount
)

func (c Class) String() string {
	return [classCount]string{"first", "live", "catch_up", "window", "repair"}[c]
}

// Item is a batch of Count equal transfers. The Queue owns it from Push until Count reaches 0
// or RemoveItem returns. It may then be reused.
type Item[T any] struct {
	Class Class
	// Bytes is the payload size of one transfer.
	Bytes int
	// Count is the number of transfers that still wait.
	Count int
	// Deadline is the latest start. At that time a ClassFirst or ClassLive item is granted
	// whatever the load, and an item of another class expires.
	Deadline time.Duration
	// IsContinuation puts the rest of a body ahead of the bodies of its class that have not begun.
	IsContinuation bool
	// Value identifies the item to the caller.
	Value T

	sequence  uint64
	heapIndex int
}

// itemHeap implements heap.Interface, ordered by Deadline and arrival.
type itemHeap[T any] []heapEntry[T]

// heapEntry repeats the keys of its item, so that a comparison causes no cache miss.
type heapEntry[T any] struct {
	deadline time.Duration
	sequence uint64
	*Item[T]
}

func (h itemHeap[T]) Len() int { return len(h) }

func (h itemHeap[T]) Less(i, j int) bool {
	if h[i].deadline != h[j].deadline {
		return h[i].deadline < h[j].deadline
	}
	return h[i].sequence < h[j].sequence
}

func (h itemHeap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *itemHeap[T]) Push(value any) {
	item := value.(*Item[T])
	item.heapIndex = len(*h)
	*h = append(*h, heapEntry[T]{item.Deadline, item.sequence, item})
}

func (h *itemHeap[T]) Pop() any {
	lastIndex := len(*h) - 1
	item := (*h)[lastIndex].Item
	(*h)[lastIndex] = heapEntry[T]{}
	*h = (*h)[:lastIndex]
	return item
}
