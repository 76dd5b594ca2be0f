package ownership

import (
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

// The owner decides all facts of an entry here. The tail alone determines them, so any successor can continue.

func (s *stream) getNextPosition() uint64 {
	return max(s.tail.GetPosition()+1, s.record.GetFirstPosition())
}

// getNextNumber returns the number of the open segment, or else of the next one. With renditions, that is the next one to begin.
func (s *stream) getNextNumber() uint64 { return max(s.tail.GetNextNumber(), s.record.FirstNumber) }

// hasOpenSegment reports whether this epoch may continue and close the segment of the tail. An epoch that follows no
// seal starts above that segment: viewers may have parts that it does not know, so closing it could give it two contents.
// With renditions, every pending number counts as open.
func (s *stream) hasOpenSegment() bool {
	if s.tail.Multiplex != nil {
		return len(s.getMultiplex().Pending) > 0
	}
	return s.tail.Open != nil && s.tail.Number >= s.record.FirstNumber
}

// buildWholeEntry returns the next entry for the upload of a whole segment.
func (a *appender) buildWholeEntry(upload *Request) metadata.EntryHeader {
	header := a.beginSegment(a.stream.tail, upload)
	a.addWholeSegment(&header, upload)
	return header
}

// addWholeSegment closes header, which has no content, with that of upload.
func (a *appender) addWholeSegment(header *metadata.EntryHeader, upload *Request) {
	header.Duration, header.Size, header.RequestID = upload.Duration, len(upload.Body), upload.ID
	a.closeSegment(header, upload.Digest, upload.Checksum)
}

// beginSegment returns the next entry for the segment that upload begins after previous, without content.
func (a *appender) beginSegment(previous metadata.EntryHeader, upload *Request) metadata.EntryHeader {
	s := a.stream
	number := s.getNextNumber()
	isSameBroadcast := previous.BroadcastID == upload.BroadcastID
	continues := isSameBroadcast && previous.Index+1+upload.UnusedIndexCount == upload.Index && previous.Number+1 == number &&
		!previous.IsClosedShort() && !upload.hasDiscontinuity()
	header := metadata.EntryHeader{
		Info:  segment.Info{Number: number, PreviousNumber: previous.GetWholeNumber(), Discontinuity: !continues && number > 1, ContentType: upload.ContentType},
		Epoch: s.record.Epoch, PositionOffset: s.getNextPosition() - number, BroadcastID: upload.BroadcastID, Index: upload.Index,
		Open: &metadata.OpenSegment{},
	}
	header.Timeline = a.beginTimeline(previous.Info, header.Info, upload.Duration)
	continuePeakBitrate(&header, previous)
	header.DiscontinuityCount = countDiscontinuities(previous.Info, header.Info)
	return header
}

// continuePeakBitrate gives begun, which has no content, the measurements of previous in the same broadcast.
func continuePeakBitrate(begun *metadata.EntryHeader, previous metadata.EntryHeader) {
	if previous.BroadcastID == begun.BroadcastID {
		begun.PeakBitrateBps, begun.Open.PreviousSize, begun.Open.PreviousDuration = previous.PeakBitrateBps, previous.Size, previous.Duration
	}
}

// continueSegment returns the next entry for the open segment, without content.
func (a *appender) continueSegment() metadata.EntryHeader {
	header := a.stream.tail
	header.Epoch, header.Parts = a.stream.record.Epoch, nil
	header.PositionOffset++
	header.EarlierEntryCount++
	return header
}

// addPart extends header, which is open, by the next part.
func (a *appender) addPart(header *metadata.EntryHeader, upload *Request) {
	open := *header.Open
	open.Hash = open.Hash.AppendBytes(upload.Body)
	header.Open = &open
	header.Parts = append(header.Parts, metadata.PartRecord{RequestID: upload.ID, PartInfo: segment.PartInfo{
		Index: header.PartCount, Duration: upload.Duration, Size: len(upload.Body), Digest: upload.Digest,
		IsIndependent: upload.Part.IsIndependent, IsLast: upload.Part.IsLast,
	}})
	header.PartCount++
	header.Duration += upload.Duration
	header.Size += len(upload.Body)
	if upload.Part.IsLast {
		a.closeParts(header)
	}
}

// closeParts closes the segment of header with the parts that it has.
func (a *appender) closeParts(header *metadata.EntryHeader) {
	digest, checksum := header.Open.Hash.ComputeSums()
	a.closeSegment(header, digest, checksum)
}

func (a *appender) closeSegment(header *metadata.EntryHeader, digest segment.Digest, checksum segment.Checksum) {
	previous := segment.Info{Size: header.Open.PreviousSize, Duration: header.Open.PreviousDuration}
	header.PeakBitrateBps = max(header.PeakBitrateBps, computeBitrate(previous, header.Info))
	header.DurationPeaks, header.WindowStart = header.DurationPeaks.AddSegment(header.Number, header.Duration), a.getWindowStart()
	header.Digest, header.Checksum, header.Open = digest, checksum, nil
}

// closeShort starts the entry that closes the open segment before its last part. It has no body.
func (a *appender) closeShort() {
	if a.stream.tail.Multiplex != nil {
		a.stream.requests.startMultiplexedEntry(nil, true)
		return
	}
	header := a.continueSegment()
	a.closeParts(&header)
	a.startEntry(header, nil)
}
