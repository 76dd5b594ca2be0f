package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

// RequestKind is what a Request asks for.
type RequestKind uint8

const (
	// KindUpload saves a whole segment or a part. The first upload of a broadcast starts it.
	KindUpload RequestKind = iota
	// KindOpen starts the broadcast without a segment, or is a heartbeat of the current one.
	KindOpen
	// KindEnd ends the broadcast.
	KindEnd
	// KindCancelStart ends a current broadcast without a segment, and leaves its ID usable.
	KindCancelStart
)

// Request is a validated and authenticated upload, or the start or end of a broadcast.
type Request struct {
	Kind RequestKind
	// ID is the same in all repetitions of one client request by the nodes that forward it. 0 matches no other request.
	ID          uint64
	Stream      string
	BroadcastID string
	// Run, unless zero, replaces BroadcastID.
	Run RunFile
	// Index is that of the segment of a KindUpload, or of the last file of a run that ends.
	Index uint64
	// Upload is used only by KindUpload.
	Upload
	// IsKeyCurrent, unless nil, reports whether the request's key is valid for a record of revision. It must not block.
	IsKeyCurrent func(revision int64) bool
	// Deadline is the time after which the request is answered with an unknown outcome.
	Deadline time.Time
	// Respond is called exactly once. It must not block or call the Node.
	Respond func(Outcome)
}

// Upload is the content of a whole segment or of a part, and what its publisher declares about it.
type Upload struct {
	// UnusedIndexCount is the number of indexes directly below Request.Index that are skipped without a discontinuity.
	UnusedIndexCount uint64
	Duration         time.Duration
	// Renditions are those that the upload declares, and Rendition is the name of its own. Both are zero without renditions.
	Renditions segment.Renditions
	Rendition  string
	// Discontinuity is true if a whole segment does not continue the previous one.
	Discontinuity bool
	// BitrateBps is 0 if the upload declares no bitrate. With renditions, it is that of Rendition.
	BitrateBps  int64
	ContentType string
	Body        []byte
	Digest      segment.Digest
	// Checksum is unused in a part.
	Checksum segment.Checksum
	// Part, unless nil, makes Duration, Body and Digest those of one part of the segment.
	Part *PartUpload
}

func (r *Request) endsBroadcast() bool { return r.Kind == KindEnd || r.Kind == KindCancelStart }

// isOriginOf reports whether a request with the same ID has created its rendition's section of saved.
func (r *Request) isOriginOf(saved metadata.EntryHeader) bool {
	section, hasSection := saved.FindSection(r.Rendition)
	return hasSection && r.isOriginOfSection(section)
}

func (r *Request) isOriginOfSection(saved metadata.Section) bool {
	part, found := saved.FindPart(r.Part.GetIndex())
	return found && r.ID != 0 && r.ID == part.RequestID
}

// Outcome is the answer to a Request.
type Outcome struct {
	// Record is the newest record that the server knows.
	Record metadata.StreamRecord
	// Redirected is true if the request must go to Record.Owner instead.
	Redirected bool
	// NeedsKey is true if Request.IsKeyCurrent has failed. The request has saved nothing, but may have started its broadcast.
	NeedsKey bool
	Problem  *api.Problem
	Number   uint64
	// Created is true if a request with the same ID saved the upload.
	Created bool
	// Whole is set if Created is true, the upload has closed its segment, and this server has all of that in memory.
	Whole *segment.Segment
}
