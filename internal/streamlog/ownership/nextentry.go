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
func (a *appender) buildWholeEntry(upload *Request) metadata.SegmentRecord {
	record := a.beginSegment(a.stream.tail, upload)
	a.addWholeSegment(&record, upload)
	return record
}

// addWholeSegment closes record, which has no content, with that of upload.
func (a *appender) addWholeSegment(record *metadata.SegmentRecord, upload *Request) {
	record.Duration, record.Size, record.RequestID = upload.Duration, len(upload.Body), upload.ID
	a.closeSegment(record, upload.Digest, upload.Checksum)
}

// beginSegment returns the next entry for the segment that upload begins after previous, without content.
func (a *appender) beginSegment(previous metadata.SegmentRecord, upload *Request) metadata.SegmentRecord {
	s := a.stream
	number := s.getNextNumber()
	isSameBroadcast := previous.BroadcastID == upload.BroadcastID
	continues := isSameBroadcast && previous.Index+1+upload.UnusedIndexCount == upload.Index && previous.Number+1 == number &&
		!previous.IsClosedShort() && !upload.hasDiscontinuity()
	record := metadata.SegmentRecord{
		Info:  segment.Info{Number: number, PreviousNumber: previous.GetWholeNumber(), Discontinuity: !continues && number > 1, ContentType: upload.ContentType},
		Epoch: s.record.Epoch, PositionOffset: s.getNextPosition() - number, BroadcastID: upload.BroadcastID, Index: upload.Index,
		Open: &metadata.OpenSegment{},
	}
	record.Timeline = a.beginTimeline(previous.Info, record.Info, upload.Duration)
	continuePeakBitrate(&record, previous)
	record.DiscontinuityCount = countDiscontinuities(previous.Info, record.Info)
	return record
}

// continuePeakBitrate gives begun, which has no content, the measurements of previous in the same broadcast.
func continuePeakBitrate(begun *metadata.SegmentRecord, previous metadata.SegmentRecord) {
	if previous.BroadcastID == begun.BroadcastID {
		begun.PeakBitrateBps, begun.Open.PreviousSize, begun.Open.PreviousDuration = previous.PeakBitrateBps, previous.Size, previous.Duration
	}
}

// continueSegment returns the next entry for the open segment, without content.
func (a *appender) continueSegment() metadata.SegmentRecord {
	record := a.stream.tail
	record.Epoch, record.Parts = a.stream.record.Epoch, nil
	record.PositionOffset++
	record.EarlierEntryCount++
	return record
}

// addPart extends record, which is open, by the next part.
func (a *appender) addPart(record *metadata.SegmentRecord, upload *Request) {
	open := *record.Open
	open.Hash = open.Hash.AppendBytes(upload.Body)
	record.Open = &open
	record.Parts = append(record.Parts, metadata.PartRecord{RequestID: upload.ID, PartInfo: segment.PartInfo{
		Index: record.PartCount, Duration: upload.Duration, Size: len(upload.Body), Digest: upload.Digest,
		IsIndependent: upload.Part.IsIndependent, IsLast: upload.Part.IsLast,
	}})
	record.PartCount++
	record.Duration += upload.Duration
	record.Size += len(upload.Body)
	if upload.Part.IsLast {
		a.closeParts(record)
	}
}

// closeParts closes the segment of record with the parts that it has.
func (a *appender) closeParts(record *metadata.SegmentRecord) {
	digest, checksum := record.Open.Hash.ComputeSums()
	a.closeSegment(record, digest, checksum)
}

func (a *appender) closeSegment(record *metadata.SegmentRecord, digest segment.Digest, checksum segment.Checksum) {
	previous := segment.Info{Size: record.Open.PreviousSize, Duration: record.Open.PreviousDuration}
	record.PeakBitrateBps = max(record.PeakBitrateBps, computeBitrate(previous, record.Info))
	record.DurationPeaks, record.WindowStart = record.DurationPeaks.AddSegment(record.Number, record.Duration), a.getWindowStart()
	record.Digest, record.Checksum, record.Open = digest, checksum, nil
}

// closeShort starts the entry that closes the open segment before its last part. It has no body.
func (a *appender) closeShort() {
	if a.stream.tail.Multiplex != nil {
		a.stream.requests.startMultiplexedEntry(nil, true)
		return
	}
	record := a.continueSegment()
	a.closeParts(&record)
	a.startEntry(record, nil)
}
