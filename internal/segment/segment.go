// Package segment defines a saved segment and the freshness proof of its stream.
package segment

import (
	"crypto/sha256"
	"errors"
	"time"
)

// WindowDuration is how long a saved segment stays fetchable.
const WindowDuration = 5 * time.Minute

// Results of a window read. Any other error means that the reader cannot tell.
var (
	ErrNotSaved = errors.New("segment is not saved yet")
	ErrExpired  = errors.New("segment has expired or its number was never used")
)

// Digest is the SHA-256 of a segment body.
type Digest = [sha256.Size]byte

// Info describes a segment. It is the same on every server.
type Info struct {
	// Number is assigned by the cluster. It starts at 1 and is never reused; 0 means none.
	Number uint64
	// PreviousNumber is the number of the preceding whole segment, or 0. It is below Number-1
	// only after a forced failover, which continues above the reserved limit.
	PreviousNumber uint64
	// Discontinuity is true if the content does not continue segment PreviousNumber: uploads
	// were lost, or a new broadcast began.
	Discontinuity bool
	// DiscontinuityCount is the number of discontinuities up to and including this segment. A jump of
	// the numbers raises it above the count of every segment that may have been lost.
	DiscontinuityCount uint64
	Duration           time.Duration
	ContentType        string
	Size               int
	Digest             Digest
	// PartCount is 0 if the segment was uploaded whole.
	PartCount int `json:",omitzero"`
	// Checksum is that of the body from which the owner computed Digest, or 0 if it stored none.
	Checksum Checksum `json:",omitzero"`
	// IsGap is true if the rendition has no content for Number, and never will. Size is then 0, and Duration is that of another rendition.
	IsGap bool `json:",omitzero"`
	// FollowsGap is true if this rendition alone has lost content before the segment. Discontinuity and DiscontinuityCount
	// are the same in all renditions, and so are Number, ProgramTimeNanos and SequenceOffset.
	FollowsGap bool `json:",omitzero"`
	RenditionRef
	Timeline
}

// Segment is a saved segment. It is read-only and shared by all of its readers.
type Segment struct {
	Info
	// SavedAt is a lower bound, on this process's monotonic clock, of the first acknowledgement
	// or delivery of the segment anywhere.
	SavedAt time.Time
	Body    []byte
	// Parts divide Body. They are nil if PartCount is 0.
	Parts []PartInfo
	// PrecedingGapCount is how many numbers up to PreviousNumber this server knows to have no content in the rendition.
	PrecedingGapCount uint64
}

// GetPreviousContentNumber returns the highest number below s that may have content, or 0.
func (s *Segment) GetPreviousContentNumber() uint64 {
	return s.PreviousNumber - min(s.PrecedingGapCount, s.PreviousNumber)
}

// Listing describes the window of a stream.
type Listing struct {
	// Segments are in ascending order, across broadcasts.
	Segments []Info
	// IsComplete is false if Segments may lack a saved segment, as during a repair.
	IsComplete bool
	// IsPrefix is true if only segments after the last of Segments may be missing.
	IsPrefix bool
	// IsLive is true while a broadcast runs. Only the listings of clips and recorders set it.
	IsLive bool
}

// Proof states that at ValidAt no segment or gap above NewestNumber had been saved in one rendition.
type Proof struct {
	// RenditionRef is from the broadcast of the stream's newest save.
	RenditionRef
	NewestNumber uint64
	// OpenNumber and OpenPartCount state that no part after those of that open segment had been saved. Both are 0 if none was open.
	OpenNumber    uint64
	OpenPartCount int
	// Ended is true if the broadcast ended with NewestNumber.
	Ended bool
	// IsFinal is true if Ended, and the stream record says that the broadcaster has not returned in time.
	IsFinal bool
	// IsStarting is true if a broadcast runs, and has no whole segment in the rendition yet. NewestNumber is then 0, or belongs
	// to an earlier broadcast. IsExpired is true if, besides, the window lacks that number.
	IsStarting, IsExpired bool
	// Epoch is that of the holders that have issued the proof.
	Epoch uint64
	// ValidAt is a lower bound on this process's monotonic clock.
	ValidAt time.Time
}
