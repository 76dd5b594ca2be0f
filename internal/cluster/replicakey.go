package cluster

import (
	"cmp"
	"strings"
)

// A replica key names the unit of replication and placement, which is one rendition of a stream. The key of the default
// rendition is the stream's name, and that of any other is "STREAM/RENDITION". Packages replica and placement, and
// their messages, take a key wherever they take a stream.

// FormatReplicaKey returns the key that has selector, which is the name of a rendition or "". StreamLocation.SelectRendition resolves it.
func FormatReplicaKey(stream, selector string) string {
	if selector == "" {
		return stream
	}
	return stream + "/" + selector
}

// SplitReplicaKey is the inverse of FormatReplicaKey.
func SplitReplicaKey(key string) (stream, selector string) {
	stream, selector, _ = strings.Cut(key, "/")
	return stream, selector
}

// SelectRendition returns l with the replica key and the bitrate of the rendition whose name is selector. If the newest
// broadcast has no such rendition, they are those of its default one.
func (l StreamLocation) SelectRendition(selector string) StreamLocation {
	index, _ := l.Renditions.FindIndex(selector)
	if stream, previous := SplitReplicaKey(l.Stream); index == 0 {
		l.Stream = stream
	} else if previous != selector {
		l.Stream = FormatReplicaKey(stream, selector)
	}
	l.BitrateBps = cmp.Or(l.Renditions.GetRendition(index).BitrateBps, l.BitrateBps)
	return l
}
