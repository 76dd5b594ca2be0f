package node

import (
	"context"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/segment"
)

// keyedWindow reads the window by replica key, for replica.Window and hls.Window. The hub is built before the log, which needs it.
type keyedWindow struct{ server *server }

func (w keyedWindow) ReadSegment(ctx context.Context, key cluster.ReplicaKey, number uint64) (*segment.Segment, error) {
	stream, selector := cluster.SplitReplicaKey(key)
	return w.server.ingest.ReadRenditionSegment(ctx, stream, selector, number)
}

func (w keyedWindow) ReadPart(ctx context.Context, key cluster.ReplicaKey, number uint64, index int) (*segment.Part, error) {
	stream, selector := cluster.SplitReplicaKey(key)
	return w.server.ingest.ReadRenditionPart(ctx, stream, selector, number, index)
}

func (w keyedWindow) ListWindow(ctx context.Context, key cluster.ReplicaKey) (segment.Listing, error) {
	stream, selector := cluster.SplitReplicaKey(key)
	return w.server.ingest.ListRenditionWindow(ctx, stream, selector)
}

func (w keyedWindow) isSegmentStored(key cluster.ReplicaKey, number uint64) bool {
	stream, _ := cluster.SplitReplicaKey(key)
	return w.server.ingest.IsSegmentStored(stream, number)
}

func inspectFormat(body []byte) segment.Rendition {
	return media.InspectFormat(body).DescribeAsRendition()
}
