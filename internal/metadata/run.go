package metadata

import "fmt"

// RunID identifies the output of one variant of one ffmpeg process. The zero value is no run.
type RunID struct {
	KeyHash uint64 `json:"key_hash"`
	// Name is the positive number in the upload URL, which rises with each process.
	Name        uint64 `json:"name"`
	VariantHash uint64 `json:"variant_hash"`
}

// GetBroadcastPrefix returns the start of the ID of each broadcast of the run.
func (id RunID) GetBroadcastPrefix() string {
	return fmt.Sprintf("hls-%x-%d-%x-", id.KeyHash, id.Name, id.VariantHash)
}

// RunMark is the high-water mark of the ffmpeg files of a stream.
type RunMark struct {
	RunID
	// BroadcastID names the latest broadcast of the run.
	BroadcastID string `json:"broadcast_id"`
	// NextIndex is the lowest index that was still accepted at the latest start or end of a broadcast.
	NextIndex uint64 `json:"next_index,omitempty"`
}
