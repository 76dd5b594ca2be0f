package metadata

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
)

// EntryHeader describes one entry of a stream's log: a whole segment, or consecutive parts of one. Info is the state of
// the segment up to and including the entry.
//
// Entries have consecutive positions. A segment of several entries makes the positions run ahead of the numbers, so a position
// is stored as an offset from a number. All offsets are 0 in a stream without parts.
type EntryHeader struct {
	segment.Info
	// Epoch is the epoch that assigned the position. An epoch assigns each position at most once.
	Epoch       uint64
	BroadcastID string
	Index       uint64
	// RequestID identifies the client request that saved a whole segment.
	RequestID uint64 `json:",omitempty"`
	// PositionOffset is the position minus Number.
	PositionOffset uint64 `json:",omitempty"`
	// EarlierEntryCount is the number of entries of the segment before this one.
	EarlierEntryCount uint64 `json:",omitempty"`
	// Parts divide the body of the entry. They are nil for a whole segment, and if the owner closes a segment before its last part.
	Parts []PartRecord `json:",omitempty"`
	// Open is nil once the segment is closed. Until then Info.Digest is zero.
	Open *OpenSegment `json:",omitempty"`
	// Multiplex is nil unless the entry is of a broadcast with renditions. Each of its sections is an EntryHeader too.
	Multiplex *Multiplex `json:",omitempty"`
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

// GetPosition returns the position of the entry, or 0 for the zero header.
func (r EntryHeader) GetPosition() uint64 { return r.Number + r.PositionOffset }

// GetStartPosition returns the position of the first entry of the segment.
func (r EntryHeader) GetStartPosition() uint64 { return r.GetPosition() - r.EarlierEntryCount }

// GetNextNumber returns the number of the segment to which the next position belongs.
func (r EntryHeader) GetNextNumber() uint64 {
	if r.Open != nil {
		return r.Number
	}
	return r.Number + 1
}

// GetWholeNumber returns the number of the newest closed segment of the default rendition up to the entry, or 0.
func (r EntryHeader) GetWholeNumber() uint64 {
	if r.Multiplex != nil {
		return r.Multiplex.Tails[0].GetWholeNumber()
	}
	if r.Open != nil {
		return r.PreviousNumber
	}
	return r.Number
}

// IsClosedShort reports whether the entry closes its segment before the publisher's last part.
func (r EntryHeader) IsClosedShort() bool { return r.PartCount > 0 && len(r.Parts) == 0 }

// ListParts returns Parts, or a whole segment as its only part. An entry with renditions has its parts in its sections.
func (r EntryHeader) ListParts() []PartRecord {
	if r.PartCount > 0 || r.IsGap || r.Multiplex != nil {
		return r.Parts
	}
	return []PartRecord{{segment.PartInfo{Duration: r.Duration, Size: r.Size, Digest: r.Digest, IsLast: true}, r.RequestID}}
}

// FindPart returns the element of ListParts with index.
func (r EntryHeader) FindPart(index int) (PartRecord, bool) {
	parts := r.ListParts()
	if found := slices.IndexFunc(parts, func(part PartRecord) bool { return part.Index == index }); found >= 0 {
		return parts[found], true
	}
	return PartRecord{}, false
}

// GetBodySize returns the size of the entry's own body.
func (r EntryHeader) GetBodySize() (size int) {
	if r.Multiplex != nil {
		for _, section := range r.ListSections() {
			size += section.GetBodySize()
		}
	}
	for _, part := range r.ListParts() {
		size += part.Size
	}
	return size
}

// GetBodyDuration returns the duration of the entry's own body, or of its longest section.
func (r EntryHeader) GetBodyDuration() (duration time.Duration) {
	if r.Multiplex != nil {
		for _, section := range r.ListSections() {
			duration = max(duration, section.GetBodyDuration())
		}
	}
	for _, part := range r.ListParts() {
		duration += part.Duration
	}
	return duration
}

// SplitBody returns the parts in body, the entry's own. They share its bytes.
func (r EntryHeader) SplitBody(body []byte, savedAt time.Time) (parts []*segment.Part) {
	info := r.Info
	info.Duration, info.Size, info.Digest, info.Checksum, info.PartCount = 0, 0, segment.Digest{}, 0, 0
	for _, part := range r.ListParts() {
		parts = append(parts, &segment.Part{PartInfo: part.PartInfo, Segment: info, SavedAt: savedAt, Body: body[:part.Size:part.Size]})
		body = body[part.Size:]
	}
	return parts
}

// EpochRange states that Epoch assigned the positions First to Last, inclusive.
type EpochRange struct {
	Epoch uint64 `json:"epoch"`
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	// FirstOffset and LastOffset are the PositionOffset of the entries at First and Last. In an unresolved range, LastOffset is 0.
	FirstOffset uint64 `json:"first_offset,omitempty"`
	LastOffset  uint64 `json:"last_offset,omitempty"`
	// EndsOpen is true if the entry at Last leaves its segment open.
	EndsOpen bool `json:"ends_open,omitempty"`
	// HasRenditions is true if the entry at Last has renditions, so that some may not have closed its number.
	HasRenditions bool `json:"has_renditions,omitempty"`
	// Unresolved is true if Epoch was closed without knowledge of its tail. Each position of the
	// range may be saved or unused.
	Unresolved bool `json:"unresolved,omitempty"`
	// BroadcastID names the broadcast of an unresolved range.
	BroadcastID string `json:"broadcast_id,omitempty"`
	// Owner and Backup are the holders of the Epoch of an unresolved range. They determine its observers.
	Owner  cluster.NodeID `json:"owner,omitempty"`
	Backup cluster.NodeID `json:"backup,omitempty"`
	// UnreportedHolders are the holders of Epoch that have not reported their tail of an unresolved range.
	UnreportedHolders []Holder `json:"witnesses,omitempty"`
}

// EndAt returns the positions of r up to last, which is an entry of r.Epoch, as saved ones.
func (r EpochRange) EndAt(last EntryHeader) EpochRange {
	return EpochRange{
		Epoch: r.Epoch, First: r.First, FirstOffset: r.FirstOffset, Last: last.GetPosition(), LastOffset: last.PositionOffset, EndsOpen: last.Open != nil,
		HasRenditions: last.Multiplex != nil,
	}
}

// StartAfter returns the positions of r above previous, which is an entry of r.Epoch.
func (r EpochRange) StartAfter(previous EntryHeader) EpochRange {
	r.First = previous.GetPosition() + 1
	r.FirstOffset = r.First - previous.GetNextNumber()
	return r
}

// GetFirstNumber returns the number of the segment at First.
func (r EpochRange) GetFirstNumber() uint64 { return r.First - r.FirstOffset }

// GetLastNumber returns the number of the segment at Last. That is an upper bound in an unresolved range.
func (r EpochRange) GetLastNumber() uint64 { return r.Last - r.LastOffset }

// GetReservedRange returns the positions that r.Epoch may assign.
func (r StreamRecord) GetReservedRange() EpochRange {
	return EpochRange{Epoch: r.Epoch, First: r.GetFirstPosition(), FirstOffset: r.PositionOffset, Last: r.ReservedLimit}
}

// GetLastWholeNumber bounds the segments that r closes. It is below GetFirstNumber if r closes none.
func (r EpochRange) GetLastWholeNumber() uint64 {
	if r.EndsOpen {
		return r.GetLastNumber() - 1
	}
	return r.GetLastNumber()
}
