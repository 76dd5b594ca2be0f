package metadata

import "time"

// PlaylistState is the part of a StreamRecord that HLS playlists need even if both holders are lost.
type PlaylistState struct {
	// FinalNumber is the last segment of the latest broadcast whose broadcaster has not returned in time.
	FinalNumber uint64 `json:"final_number,omitempty"`
	// SequenceOffset is the segment.Timeline.SequenceOffset of the numbers that the epoch assigns.
	SequenceOffset uint64 `json:"sequence_offset,omitempty"`
	// ReservedSequenceLimit is the highest reserved media sequence number. Unlike StreamRecord.ReservedLimit, no minimum number raises it.
	ReservedSequenceLimit uint64 `json:"sequence_ceiling,omitempty"`
	// MaxDuration is the longest rounded duration that an owner has recorded of the segments after StreamRecord.Tail.
	MaxDuration time.Duration `json:"max_duration_nanos,omitempty"`
}
