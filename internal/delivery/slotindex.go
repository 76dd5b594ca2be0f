package delivery

import (
	"maps"
	"slices"
	"sync"
)

// slotIndex finds a slot by its viewer ID. A sync.Map would cost four more cache misses for each request.
type slotIndex struct {
	mu         sync.RWMutex
	byViewerID map[uint64]*slot
}

// getSlot returns nil if the viewer has no slot.
func (i *slotIndex) getSlot(viewerID uint64) *slot {
	i.mu.RLock()
	defer i.mu.RUnlock()
	return i.byViewerID[viewerID]
}

func (i *slotIndex) listSlots() []*slot {
	i.mu.RLock()
	defer i.mu.RUnlock()
	return slices.AppendSeq(make([]*slot, 0, len(i.byViewerID)), maps.Values(i.byViewerID))
}

func (i *slotIndex) storeSlot(stored *slot) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.byViewerID[stored.viewerID] = stored
}

func (i *slotIndex) deleteSlot(viewerID uint64) {
	i.mu.Lock()
	defer i.mu.Unlock()
	delete(i.byViewerID, viewerID)
}
