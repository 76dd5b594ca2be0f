package hls

import (
	"slices"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
)

func (i *streamIndex) addRenditions(list segment.Renditions) {
	if !list.IsZero() && !slices.Contains(i.renditionLists, list) {
		i.renditionLists = append(i.renditionLists, list)
	}
}

// selectIndexKey is findIndexKey, and takes c.mu.
func (c *catalog) selectIndexKey(key cluster.ReplicaKey, selector string, snapshot *replica.Snapshot) cluster.ReplicaKey {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.findIndexKey(key, selector, snapshot)
}

// findIndexKey returns the key of the index for a session with selector on the replica key. snapshot is the session's, or nil.
// On the replica of the default rendition, a selector that was another rendition in an earlier broadcast has an index of its own.
// It requires c.mu.
func (c *catalog) findIndexKey(key cluster.ReplicaKey, selector string, snapshot *replica.Snapshot) cluster.ReplicaKey {
	stream, held := cluster.SplitReplicaKey(key)
	if held != "" || selector == "" {
		return key
	}
	index := c.useIndex(key)
	if snapshot != nil {
		for _, retained := range snapshot.Segments {
			index.addRenditions(retained.Renditions)
		}
	}
	if slices.ContainsFunc(index.renditionLists, func(list segment.Renditions) bool { return !list.IsSelected(selector, 0) }) {
		return cluster.FormatReplicaKey(stream, selector)
	}
	return key
}
