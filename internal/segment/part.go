package segment

import "time"

// Limits of one segment.
const (
	MaxPartCount = 1024
	MaxDuration  = time.Minute
)

// PartInfo describes a part. It is the same on every server.
type PartInfo struct {
	// Index counts the parts of one segment and rendition from 0, without a gap.
	Index    int
	Duration time.Duration
	Size     int
	Digest   Digest
	// IsIndependent is true if the publisher has declared that a decoder can start at the part.
	IsIndependent bool `json:",omitzero"`
	// IsLast is true if the part has closed its segment. A segment that the owner closes has no such part.
	IsLast bool `json:",omitzero"`
}

// Part is a saved byte range of a segment. It is read-only and shared by all of its readers.
//
// A segment is open from its first part until it is closed, and only then saved as a whole. After a restart of both
// holders or a forced failover, the open segment is abandoned: its parts stay valid, but it never becomes whole, and
// no later segment has its number as PreviousNumber.
type Part struct {
	PartInfo
	// Segment has the fields that the first part determines. Its Duration, Size, Digest, Checksum and PartCount are zero,
	// and the peaks of its Timeline may omit this segment.
	Segment Info
	// SavedAt is as in Segment.
	SavedAt time.Time
	Body    []byte
}
