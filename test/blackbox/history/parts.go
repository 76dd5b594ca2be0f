package history

// The kinds of a PartEvent.
const (
	// KindPartSave lasts from the encoder's completion of a part to its number, or to an error.
	KindPartSave Kind = "part-save"
	// KindPartReceipt is the arrival of a part's last byte at a viewer. A part has its segment's markers if it is the first.
	KindPartReceipt Kind = "part-receipt"
	// KindPartFetch is the fetch of one part, with its retries.
	KindPartFetch Kind = "part-fetch"
	// KindWholeSegment is a segment that a viewer or a fetch was told is whole.
	KindWholeSegment Kind = "whole-segment"
)

// PartEvent is an outcome on a stream that is published in parts. Digest is that of one part, and Index counts the encoder's segments.
type PartEvent struct {
	Exchange
	Part int `json:"part"`
	// Rendition is empty on a stream without renditions. Index is the same in all of them.
	Rendition string `json:"rendition,omitempty"`
	// IsLast reports that the encoder has completed its segment with this part.
	IsLast bool `json:"is_last,omitempty"`
	// PartDigests divide a whole segment.
	PartDigests []string `json:"part_digests,omitempty"`
}
