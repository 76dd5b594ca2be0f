package metadata

import "bitlark.example/bitlark/internal/cluster"

// StreamRecord is the durable ownership state of one stream. It changes by compare-and-swap.
type StreamRecord struct {
	Stream string `json:"stream"`
	// Revision is the etcd revision of the last change, or 0 if the stream has no record.
	Revision int64 `json:"-"`
	// Retired is true once the stream is neither live nor in the window. Directory nodes do not
	// watch retired records.
	Retired bool   `json:"retired"`
	Epoch   uint64 `json:"epoch"`
	Owner   Holder `json:"owner"`
	Backup  Holder `json:"backup"`
	// Ceiling is the highest reserved segment number. It outlives the broadcast.
	Ceiling    uint64 `json:"ceiling"`
	BitrateBps int64  `json:"bitrate_bps"`
	Live       bool   `json:"live"`
}

// Holder is one process incarnation of a server.
type Holder struct {
	ID     cluster.NodeID `json:"id"`
	BootID cluster.BootID `json:"boot_id"`
}

// GetLocation returns the part of r that routing needs.
func (r StreamRecord) GetLocation() cluster.StreamLocation {
	return cluster.StreamLocation{
		Stream:     r.Stream,
		Epoch:      r.Epoch,
		Owner:      r.Owner.ID,
		Backup:     r.Backup.ID,
		BitrateBps: r.BitrateBps,
		Live:       r.Live,
	}
}
