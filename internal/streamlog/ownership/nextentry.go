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

// buildWholeEntry returns the section of the next entry for the upload of a whole segment.
func (a *appender) buildWholeEntry(upload *Request) metadata.Section {
	section := a.beginSegment(a.stream.tail, upload)
	a.addWholeSegment(&section, upload)
	return section
}

// addWholeSegment closes section, which has no content, with that of upload.
func (a *appender) addWholeSegment(section *metadata.Section, upload *Request) {
	section.Duration, section.Size, section.RequestID = upload.Duration, len(upload.Body), upload.ID
	a.closeSegment(section, upload.Digest, upload.Checksum)
}

// beginSegment returns the first section of the segment that upload begins after previous, without content.
func (a *appender) beginSegment(previous metadata.EntryHeader, upload *Request) metadata.Section {
	s := a.stream
	number := s.getNextNumber()
	isSameBroadcast := previous.BroadcastID == upload.BroadcastID
	continues := isSameBroadcast && previous.Index+1+upload.UnusedIndexCount == upload.Index && previous.Number+1 == number &&
		!previous.IsClosedShort() && !upload.hasDiscontinuity() && !needsSharedDiscontinuity(previous.Multiplex)
	section := metadata.Section{
		Info: segment.Info{
			Number: number, PreviousNumber: previous.GetWholeNumber(), Discontinuity: !continues && number > 1, ContentType: upload.ContentType,
		},
		Epoch: s.record.Epoch, PositionOffset: s.getNextPosition() - number, BroadcastID: upload.BroadcastID, Index: upload.Index,
		Open: &metadata.OpenSegment{},
	}
	section.Timeline = a.beginTimeline(previous.Info, section.Info, upload.Duration)
	continuePeakBitrate(&section, previous.Section)
	section.DiscontinuityCount = countDiscontinuities(previous.Info, section.Info)
	return section
}

// continuePeakBitrate gives begun, which has no content, the measurements of previous in the same broadcast.
func continuePeakBitrate(begun *metadata.Section, previous metadata.Section) {
	if previous.BroadcastID == begun.BroadcastID {
		begun.PeakBitrateBps = previous.PeakBitrateBps
		begun.Open.PreviousSize = previous.Size
		begun.Open.PreviousDuration = previous.Duration
	}
}

// continueSegment returns the section of the next entry for the open segment, without content.
func (a *appender) continueSegment() metadata.Section {
	section := a.stream.tail.Section
	section.Epoch, section.Parts = a.stream.record.Epoch, nil
	section.PositionOffset++
	section.EarlierEntryCount++
	return section
}

// addPart extends section, which is open, by the next part.
func (a *appender) addPart(section *metadata.Section, upload *Request) {
	open := *section.Open
	open.Hash = open.Hash.AppendBytes(upload.Body)
	section.Open = &open
	section.Parts = append(section.Parts, metadata.PartRecord{RequestID: upload.ID, PartInfo: segment.PartInfo{
		Index: section.PartCount, Duration: upload.Duration, Size: len(upload.Body), Digest: upload.Digest,
		IsIndependent: upload.Part.IsIndependent, IsLast: upload.Part.IsLast,
	}})
	section.PartCount++
	section.Duration += upload.Duration
	section.Size += len(upload.Body)
	if upload.Part.IsLast {
		a.closeParts(section)
	}
}

// closeParts closes the segment of section with the parts that it has.
func (a *appender) closeParts(section *metadata.Section) {
	digest, checksum := section.Open.Hash.ComputeSums()
	a.closeSegment(section, digest, checksum)
}

func (a *appender) closeSegment(section *metadata.Section, digest segment.Digest, checksum segment.Checksum) {
	previous := segment.Info{Size: section.Open.PreviousSize, Duration: section.Open.PreviousDuration}
	section.PeakBitrateBps = max(section.PeakBitrateBps, computeBitrate(previous, section.Info))
	section.DurationPeaks, section.WindowStart = section.DurationPeaks.AddSegment(section.Number, section.Duration), a.getWindowStart()
	section.Digest = digest
	section.Checksum = checksum
	section.Open = nil
}

// closeShort starts the entry that closes the open segment before its last part. It has no body.
func (a *appender) closeShort() {
	if a.stream.tail.Multiplex != nil {
		a.stream.requests.startMultiplexedEntry(nil, true)
		return
	}
	section := a.continueSegment()
	a.closeParts(&section)
	a.startEntry(metadata.EntryHeader{Section: section}, nil)
}
