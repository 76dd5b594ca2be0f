// Package fairshare selects what to take back when a shared resource is exhausted: an item of the client that
// exceeds its allowance by most. It sets no limit of its own, so one client may use whatever the others do not need.
package fairshare

import (
	"container/heap"
	"net/netip"
)

const (
	// addressAllowance is the number of items that an address never loses. A browser opens up to six connections.
	addressAllowance = 8
	// streamAllowance is the same for a stream. It covers the parts in flight of all renditions.
	streamAllowance = 64
	// A subscriber can have a whole network of sitePrefixBits, so the prefixes of hostPrefixBits in it share one allowance.
	sitePrefixBits, hostPrefixBits = 48, 64
)

// Client is the holder of an item. The zero value is exempt: it never loses one.
type Client struct {
	address   netip.Addr
	stream    string
	isPending bool
}

// NewAddressClient returns the Client of an IPv4 address or an IPv6 /64. Loopback and the zero Addr are exempt.
func NewAddressClient(address netip.Addr) Client {
	if address = address.Unmap(); address.IsLoopback() {
		return Client{}
	}
	return Client{address: address}.maskAddress(hostPrefixBits)
}

// NewStreamClient returns the Client of the requests with a verified key of stream.
func NewStreamClient(stream string) Client { return Client{stream: stream} }

// MarkPending returns the Client of those items of c that are not in use yet. It has its own allowance,
// so that the items in use do not make each new one the victim.
func (c Client) MarkPending() Client {
	c.isPending = c != Client{}
	return c
}

func (c Client) maskAddress(prefixBits int) Client {
	if c.address.Is6() {
		c.address = netip.PrefixFrom(c.address, prefixBits).Masked().Addr()
	}
	return c
}

// Table counts the items of each client. The zero value is empty. It is not safe for concurrent use.
type Table[T any] struct {
	root        Entry[T]
	groups      map[groupKey[T]]*Entry[T]
	excessCount int
}

// Entry is an item in a Table. Internally it is also a node of the tree: a client, or an IPv6 site.
type Entry[T any] struct {
	item T
	key  groupKey[T]
	// weight is the number of items at or below the entry. For a child of the root, the allowance is subtracted.
	weight    int
	rank      int64
	heapIndex int
	children  entryHeap[T]
}

type groupKey[T any] struct {
	parent *Entry[T]
	client Client
}

// AddItem returns nil for an exempt client. Among the items of one client, the one with the lowest rank is taken back first.
func (t *Table[T]) AddItem(client Client, item T, rank int64) *Entry[T] {
	var group *Entry[T]
	switch {
	case client == Client{}:
		return nil
	case client.stream != "":
		group = t.ensureGroup(&t.root, client, streamAllowance)
	case client.address.Is6():
		group = t.ensureGroup(t.ensureGroup(&t.root, client.maskAddress(sitePrefixBits), addressAllowance), client, 0)
	default:
		group = t.ensureGroup(&t.root, client, addressAllowance)
	}
	added := &Entry[T]{item: item, key: groupKey[T]{parent: group}, weight: 1, rank: rank}
	heap.Push(&group.children, added)
	t.addWeight(group, 1)
	return added
}

// RemoveEntry does nothing if removed is nil, or has been removed.
func (t *Table[T]) RemoveEntry(removed *Entry[T]) {
	if removed == nil || removed.key.parent == nil {
		return
	}
	group := removed.key.parent
	heap.Remove(&group.children, removed.heapIndex)
	removed.key.parent = nil
	t.addWeight(group, -1)
}

// SetRank does nothing if e is nil, or has been removed.
func (e *Entry[T]) SetRank(rank int64) {
	if e != nil && e.key.parent != nil {
		e.rank = rank
		heap.Fix(&e.key.parent.children, e.heapIndex)
	}
}

// SelectVictim returns an item of the client with the largest excess. It returns false if each is within its allowance.
func (t *Table[T]) SelectVictim() (victim T, found bool) {
	if t.excessCount == 0 {
		return victim, false
	}
	selected := &t.root
	for len(selected.children) > 0 {
		selected = selected.children[0]
	}
	return selected.item, true
}

// GetExcessCount returns the number of items above the allowances of their clients.
func (t *Table[T]) GetExcessCount() int { return t.excessCount }

func (t *Table[T]) ensureGroup(parent *Entry[T], client Client, allowance int) *Entry[T] {
	key := groupKey[T]{parent, client}
	group := t.groups[key]
	if group == nil {
		if t.groups == nil {
			t.groups = make(map[groupKey[T]]*Entry[T])
		}
		group = &Entry[T]{key: key, weight: -allowance}
		t.groups[key] = group
		heap.Push(&parent.children, group)
	}
	return group
}

// addWeight changes group and its ancestors, and deletes those that have become empty. A group that has just grown
// precedes its equals, so a client takes nothing from another that would then have less.
func (t *Table[T]) addWeight(group *Entry[T], change int) {
	for parent := group.key.parent; parent != nil; group, parent = parent, parent.key.parent {
		if parent == &t.root {
			t.excessCount += max(group.weight+change, 0) - max(group.weight, 0)
		}
		if group.weight += change; change > 0 {
			t.root.rank--
			group.rank = t.root.rank
		}
		if len(group.children) > 0 {
			heap.Fix(&parent.children, group.heapIndex)
		} else {
			heap.Remove(&parent.children, group.heapIndex)
			delete(t.groups, group.key)
		}
	}
}

// entryHeap has the entry with the highest weight, and then the lowest rank, at index 0.
type entryHeap[T any] []*Entry[T]

func (h entryHeap[T]) Len() int { return len(h) }

func (h entryHeap[T]) Less(a, b int) bool {
	return h[a].weight > h[b].weight || h[a].weight == h[b].weight && h[a].rank < h[b].rank
}

func (h entryHeap[T]) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].heapIndex, h[b].heapIndex = a, b
}

func (h *entryHeap[T]) Push(value any) {
	added := value.(*Entry[T])
	added.heapIndex = len(*h)
	*h = append(*h, added)
}

func (h *entryHeap[T]) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return last
}
