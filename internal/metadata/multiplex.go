package metadata

import (
	"slices"
	"time"
)

// Multiplex is the state of all renditions after one entry of a broadcast with renditions. It is read-only.
//
// Such an entry has at most one Section of each rendition. Renditions advance independently, so the sections may have different numbers.
type Multiplex struct {
	// Tails has the newest section of each rendition, which may be in an earlier entry. Until a rendition has one, its element is
	// the section of an earlier broadcast that it continues, or zero. The RenditionRef of each is zero.
	Tails []Section
	// Pending has the numbers that some rendition has not closed, consecutive and ascending.
	Pending []PendingNumber `json:",omitempty"`
}

// PendingNumber has the facts that the segments of one number share. The rendition that begins the number first decides them.
type PendingNumber struct {
	Number, Index uint64
	// StartPosition is that of the number's first entry.
	StartPosition uint64
	// ClosePosition is that of the first entry in which a rendition has closed the number, or 0.
	ClosePosition      uint64 `json:",omitempty"`
	Discontinuity      bool   `json:",omitempty"`
	DiscontinuityCount uint64 `json:",omitempty"`
	ProgramTimeNanos   int64
	ContentType        string `json:",omitempty"`
	// Duration is that of the first segment that its publisher has completed if IsComplete, and otherwise the longest so far.
	Duration   time.Duration
	IsComplete bool `json:",omitempty"`
}

// FindNextPending returns the lowest element of m.Pending that the rendition with renditionIndex has not closed, or nil.
func (m Multiplex) FindNextPending(renditionIndex int) *PendingNumber {
	for offset := range m.Pending {
		if pending := &m.Pending[offset]; pending.Number >= m.Tails[renditionIndex].GetNextNumber() {
			return pending
		}
	}
	return nil
}

// HasOpenSegment reports whether the rendition with renditionIndex has saved parts of a pending number, and not closed it.
func (m Multiplex) HasOpenSegment(renditionIndex int) bool {
	next := m.FindNextPending(renditionIndex)
	return next != nil && next.Number == m.Tails[renditionIndex].Number
}

// IsPending reports whether the rendition with renditionIndex has yet to close number, which another or it has begun.
func (m Multiplex) IsPending(renditionIndex int, number uint64) bool {
	next := m.FindNextPending(renditionIndex)
	return next != nil && next.Number <= number && number <= m.Pending[len(m.Pending)-1].Number
}

// CloneMultiplex returns a copy of m that the caller may modify.
func (m Multiplex) CloneMultiplex() *Multiplex {
	return &Multiplex{Tails: slices.Clone(m.Tails), Pending: slices.Clone(m.Pending)}
}

// SumBitrates returns the declared bitrate of all that the newest broadcast uploads.
func (r *StreamRecord) SumBitrates() int64 { return max(r.BitrateBps, r.Renditions.SumBitrates()) }
