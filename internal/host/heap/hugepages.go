package heap

import "runtime"

const (
	// hugePageRegionBytes covers the connections and the streams of a server with several thousand viewers.
	hugePageRegionBytes = 256 << 20
	// regionBlockBytes bounds the memory that is touched. Go clears a whole allocation if any of its pages was used before.
	regionBlockBytes = 4 << 20
)

// ReserveHugePages requests transparent huge pages for the next hugePageRegionBytes by which the heap grows, without making
// them resident. A server visits each connection once for each segment, which is too rare for small pages to stay in the TLB.
// It has an effect only where the kernel's setting is madvise (journal/cost-of-the-runtime.md).
func ReserveHugePages() {
	blocks := make([][]byte, hugePageRegionBytes/regionBlockBytes)
	for index := range blocks {
		blocks[index] = make([]byte, regionBlockBytes)
		RequestHugePages(blocks[index])
	}
	clear(blocks)
	runtime.GC() // It frees the blocks, and Go allocates from the lowest free address.
}
