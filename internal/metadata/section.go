package metadata

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/segment"
)

// Section describes one rendition's share of a log entry: a whole segment, consecutive parts of one, its early close, or a gap.
// Info is the state of the segment up to and including the section.
//
// Entries have consecutive positions. A segment of several entries makes the positions run ahead of the numbers, so a position
// is stored as an offset from a number. All offsets are 0 in a stream without parts.
type Section struct {
	segment.Info
	// Epoch is the epoch that assigned the position. An epoch assigns each position at most once.
	Epoch       uint64
	BroadcastID string
	Index       uint64
	// RequestID identifies the client request that saved a whole segment.
	RequestID uint64 `json:",omitempty"`
	// PositionOffset is the position minus Number.
	PositionOffset uint64 `json:",omitempty"`
	// EarlierEntryCount is the number of entries of the segment before this section.
	EarlierEntryCount uint64 `json:",omitempty"`
	// Parts divide the content of the section. They are nil for a whole segment, and if the owner closes a segment before its last part.
	Parts []PartRecord `json:",omitempty"`
	// Open is nil once the segment is closed. Until then Info.Digest is zero.
	Open *OpenSegment `json:",omitempty"`
	// BodyOffset is where the content of a section begins in the body of its entry.
	BodyOffset int `json:",omitempty"`
}

// PartRecord identifies a part and the client request that saved it.
type PartRecord struct {
	segment.PartInfo
	RequestID uint64 `json:",omitempty"`
}

// OpenSegment is what any owner needs to continue and close a segment without its earlier entries. It is read-only.
type OpenSegment struct {
	Hash segment.HashState
	// PreviousSize and PreviousDuration are those of the broadcast's previous segment, or 0.
	PreviousSize     int           `json:",omitempty"`
	PreviousDuration time.Duration `json:",omitempty"`
}

// GetPosition returns the position of the entry, or 0 for the zero Section.
func (s Section) GetPosition() uint64 { return s.Number + s.PositionOffset }

// GetStartPosition returns the position of the first entry of the segment.
func (s Section) GetStartPosition() uint64 { return s.GetPosition() - s.EarlierEntryCount }

// GetNextNumber returns the number of the segment to which the next position belongs.
func (s Section) GetNextNumber() uint64 {
	if s.Open != nil {
		return s.Number
	}
	return s.Number + 1
}

// GetWholeNumber returns the number of the newest closed segment of the rendition up to the section, or 0.
func (s Section) GetWholeNumber() uint64 {
	if s.Open != nil {
		return s.PreviousNumber
	}
	return s.Number
}

// IsClosedShort reports whether the section closes its segment before the publisher's last part.
func (s Section) IsClosedShort() bool { return s.PartCount > 0 && len(s.Parts) == 0 }

// ListParts returns Parts, or a whole segment as its only part.
func (s Section) ListParts() []PartRecord {
	if s.PartCount > 0 || s.IsGap {
		return s.Parts
	}
	return []PartRecord{{segment.PartInfo{Duration: s.Duration, Size: s.Size, Digest: s.Digest, IsLast: true}, s.RequestID}}
}

// FindPart returns the element of ListParts with index.
func (s Section) FindPart(index int) (PartRecord, bool) {
	parts := s.ListParts()
	if found := slices.IndexFunc(parts, func(part PartRecord) bool { return part.Index == index }); found >= 0 {
		return parts[found], true
	}
	return PartRecord{}, false
}

// GetBodySize returns the size of the section's own content.
func (s Section) GetBodySize() (size int) {
	for _, part := range s.ListParts() {
		size += part.Size
	}
	return size
}

// GetBodyDuration returns the duration of the section's own content.
func (s Section) GetBodyDuration() (duration time.Duration) {
	for _, part := range s.ListParts() {
		duration += part.Duration
	}
	return duration
}

// SplitBody returns the parts in body, the section's own content. They share its bytes.
func (s Section) SplitBody(body []byte, savedAt time.Time) (parts []*segment.Part) {
	info := s.Info
	info.Duration = 0
	info.Size = 0
	info.Digest = segment.Digest{}
	info.Checksum = 0
	info.PartCount = 0
	for _, part := range s.ListParts() {
		parts = append(parts, &segment.Part{PartInfo: part.PartInfo, Segment: info, SavedAt: savedAt, Body: body[:part.Size:part.Size]})
		body = body[part.Size:]
	}
	return parts
}
