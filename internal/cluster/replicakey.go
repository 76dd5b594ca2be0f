package cluster

import (
	"cmp"
	"strings"
)

// ReplicaKey names the unit of replication and placement, which is one rendition of a stream. The key of the default
// rendition is the stream's name, and that of any other is "STREAM/RENDITION". The planner of package placement does not
// know renditions: to it and to the messages between nodes, each key is a stream.
type ReplicaKey string

// FormatReplicaKey returns the key that has selector, which is the name of a rendition or "".
// StreamLocation.SelectRendition resolves it.
func FormatReplicaKey(stream, selector string) ReplicaKey {
	if selector == "" {
		return ReplicaKey(stream)
	}
	return ReplicaKey(stream + "/" + selector)
}

// SplitReplicaKey is the inverse of FormatReplicaKey.
func SplitReplicaKey(key ReplicaKey) (stream, selector string) {
	stream, selector, _ = strings.Cut(string(key), "/")
	return stream, selector
}

// GetReplicaKey returns the key of the rendition that SelectRendition has selected, and otherwise that of the default one.
func (l StreamLocation) GetReplicaKey() ReplicaKey { return ReplicaKey(l.Stream) }

// SelectRendition returns l with the replica key and the bitrate of the rendition whose name is selector. If the newest
// broadcast has no such rendition, they are those of its default one.
func (l StreamLocation) SelectRendition(selector string) StreamLocation {
	index, _ := l.Renditions.FindIndex(selector)
	if stream, previous := SplitReplicaKey(l.GetReplicaKey()); index == 0 {
		l.Stream = stream
	} else if previous != selector {
		l.Stream = string(FormatReplicaKey(stream, selector))
	}
	l.BitrateBps = cmp.Or(l.Renditions.GetRendition(index).BitrateBps, l.BitrateBps)
	return l
}
