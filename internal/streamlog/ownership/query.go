package ownership

import (
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
)

// Target names a whole segment or one part.
type Target struct {
	Number uint64
	// Rendition is a selector, as in segment.Renditions.
	Rendition string
	// PartIndex is unused unless IsPart is true.
	PartIndex int
	IsPart    bool
}

// ClassifyTarget returns what record proves about target: segment.ErrExpired, segment.ErrNotSaved
// or, if only a holder can tell, nil. ErrNotSaved holds only as long as record is current.
func ClassifyTarget(record metadata.StreamRecord, target Target) error {
	switch {
	case target.Number == 0 || isAbsent(record, target):
		return segment.ErrExpired
	case target.Number >= record.FirstNumber && (record.BroadcastID == "" || target.Number > record.ReservedLimit):
		return segment.ErrNotSaved
	}
	return nil
}

// isAbsent reports whether the epoch of record cannot save target, and no earlier epoch has it in the window.
func isAbsent(record metadata.StreamRecord, target Target) bool {
	return target.Number < record.FirstNumber && !slices.ContainsFunc(record.Ranges, func(r metadata.EpochRange) bool {
		lastNumber := r.GetLastWholeNumber()
		if target.IsPart { // The parts of an abandoned segment stay.
			lastNumber = r.GetLastNumber()
		}
		return r.Last > record.ExpiredThrough && findFirstNumberOfRange(r, record.ExpiredThrough) <= target.Number && target.Number <= lastNumber
	})
}

// LookUpTarget returns what this server knows about target. The response has no body.
func (n *Node) LookUpTarget(now time.Time, name string, target Target) *logpb.ReadResponse {
	n.beginEvent(now)
	if retained := n.listRetainedEntries(name, target.Number, target.Rendition).selectTarget(target); retained != nil {
		return newStoredResponse(now, retained)
	}
	s, response := n.streamsByName[name], &logpb.ReadResponse{}
	if s == nil {
		return response
	}
	entries := s.window.listSegmentEntries(target.Number, target.Rendition)
	switch stored := entries.selectTarget(target); {
	case stored != nil:
		response = newStoredResponse(now, stored)
	case s.role == roleNone:
	case isAbsent(s.record, target) || s.isAbandoned(target) || s.isAfterLastPart(target, entries.getNewest()) ||
		(s.hasExpired(target, entries.getNewest()) && s.detector.mayDenyFinally()):
		response.Status = logpb.ReadStatus_READ_STATUS_EXPIRED
	case s.isAboveTail(target) && s.isOpen() && s.detector.isTrusted():
		response.Status = logpb.ReadStatus_READ_STATUS_ABOVE_TAIL
	}
	response.Route = logpb.EncodeRoute(s.record)
	return response
}

// selectTarget returns the entries that have target, or nil if one is missing.
func (entries segmentEntries) selectTarget(target Target) segmentEntries {
	if !target.IsPart && entries.isWhole() {
		return entries
	}
	if e := entries.findPart(target.PartIndex); target.IsPart && e != nil {
		return segmentEntries{e}
	}
	return nil
}

func (entries segmentEntries) deleteDamaged() segmentEntries {
	return slices.DeleteFunc(entries, func(e *entry) bool { return !e.isIntact() })
}

// isAfterLastPart reports whether target is a part that its closed or abandoned segment does not have. newest is the
// newest served entry of that segment, or nil.
func (s *stream) isAfterLastPart(target Target, newest *entry) bool {
	if !target.IsPart || newest == nil || (target.PartIndex < max(newest.PartCount, 1) && !newest.IsGap) {
		return false
	}
	if newest.Open == nil || !newest.Renditions.IsZero() { // isAbandoned covers an open section.
		return newest.Open == nil
	}
	own, _ := s.record.FindRange(newest.GetPosition())
	_, isContinued := s.record.FindRange(newest.GetPosition() + 1)
	return own.Last == newest.GetPosition() && !isContinued && target.Number < s.record.FirstNumber
}

// hasExpired reports whether this server has expired an entry that target needs. newest is as in isAfterLastPart.
func (s *stream) hasExpired(target Target, newest *entry) bool {
	through := s.window.expiredThrough
	return target.Number < s.window.findFirstNumber(through) || (!target.IsPart && newest != nil && newest.GetStartPosition() <= through)
}

func (s *stream) isAboveTail(target Target) bool {
	if s.tail.Multiplex != nil {
		return target.Number >= s.getNextNumber() || lacksTarget(s.tail, s.getMultiplex(), target)
	}
	isSavedPart := target.IsPart && s.hasOpenSegment() && target.Number == s.tail.Number && target.PartIndex < s.tail.PartCount
	return target.Number >= s.getNextNumber() && !isSavedPart
}

func newStoredResponse(now time.Time, stored segmentEntries) *logpb.ReadResponse {
	newest := stored.getNewest()
	response := &logpb.ReadResponse{
		Status: logpb.ReadStatus_READ_STATUS_STORED, Segment: logpb.EncodeSegment(newest.EntryHeader), AgeNanos: int64(now.Sub(newest.savedAt)),
	}
	for _, earlier := range stored[:len(stored)-1] {
		response.EarlierEntries = append(response.EarlierEntries, logpb.EncodeSegment(earlier.EntryHeader))
	}
	return response
}

// DescribeStream returns the route and the state of repair, and with listSegments also the intact
// entries, and the whole segments of the rendition that selector resolves to.
func (n *Node) DescribeStream(now time.Time, name string, listSegments bool, selector string) *logpb.DescribeResponse {
	n.beginEvent(now)
	s := n.streamsByName[name]
	if s == nil {
		return &logpb.DescribeResponse{}
	}
	response := &logpb.DescribeResponse{Route: logpb.EncodeRoute(s.record), Current: s.detector.isCurrent(), IsHolder: s.role != roleNone}
	if s.role != roleNone {
		response.MissingCount = int64(len(s.repair.listMissing()))
		response.IsTrusted, response.IsLive = s.isOpen() && s.detector.isTrusted(), s.getLocation().Live
		response.IsClosingSegment = s.role == roleOwner && s.appender.pending.closesSegment(selector)
		_, response.HasUnresolvedRange = s.recoverer.findUnresolvedRange(func(metadata.EpochRange) bool { return true })
	}
	if !listSegments {
		return response
	}
	var positions []uint64
	for _, number := range slices.Sorted(maps.Keys(s.window.byNumber)) {
		newest := s.window.byNumber[number]
		intact := s.window.listEntries(newest).deleteDamaged()
		for _, e := range intact {
			positions = append(positions, e.GetPosition())
		}
		if newest.Multiplex != nil {
			intact = s.window.sections.listSections(number, selector).deleteDamaged()
		}
		if intact.isWhole() {
			closing := intact.getNewest().EntryHeader
			closing.Parts = nil
			response.Segments = append(response.Segments, logpb.EncodeSegment(closing))
		}
	}
	response.StoredRanges = newPositionRanges(positions)
	return response
}

// closesSegment reports whether u, which may be nil, closes a number in the rendition that selector resolves to.
func (u *unsavedEntry) closesSegment(selector string) bool {
	if u == nil {
		return false
	}
	section := u.SelectRenditionTail(selector)
	return section.GetPosition() == u.GetPosition() && section.Open == nil
}

// hasSection reports whether u, which may be nil, has a section of the rendition with name.
func (u *unsavedEntry) hasSection(name string) bool {
	return u != nil && u.SelectRenditionTail(name).GetPosition() == u.GetPosition()
}

// GetRecord returns the newest record of a stream that this server knows, or the zero record.
func (n *Node) GetRecord(name string) metadata.StreamRecord {
	if s := n.streamsByName[name]; s != nil {
		return s.record
	}
	return metadata.StreamRecord{}
}

// ListStreams returns the streams that this server holds or stores segments of, ascending.
func (n *Node) ListStreams() []string {
	var names []string
	for _, s := range n.streams {
		if s.role != roleNone || len(s.window.entries) > 0 {
			names = append(names, s.name)
		}
	}
	return names
}

// Summary counts the state of a Node.
type Summary struct {
	// StateCount includes the streams that the server does not hold.
	StateCount    int
	OwnedCount    int
	BackedUpCount int
	EntryCount    int
	// AssignmentCount is the number of epochs whose newest assignment the server keeps.
	AssignmentCount int
	// UnrepairedCount is the number of segments that the server lacks, or stores without a second copy that it knows of.
	UnrepairedCount int
	// RepairAge is the longest time for which one stream has contributed to UnrepairedCount.
	RepairAge time.Duration
}

// GetCopyBps returns the sum of the declared bitrates that the server sends to backups.
func (n *Node) GetCopyBps() (copyBps int64) {
	for _, s := range n.streams {
		if s.role == roleOwner && s.record.Live {
			copyBps += s.record.SumBitrates()
		}
	}
	return copyBps
}

// GetSummary returns the current counts.
func (n *Node) GetSummary() Summary {
	summary := Summary{StateCount: len(n.streams), EntryCount: len(n.retainedEntries), UnrepairedCount: len(n.repairWrites.queue)}
	for _, known := range n.assignments {
		summary.AssignmentCount += len(known)
	}
	for _, s := range n.streams {
		summary.EntryCount += len(s.window.entries)
		if missingCount := s.repair.countMissing(); missingCount > 0 {
			summary.UnrepairedCount += missingCount
			summary.RepairAge = max(summary.RepairAge, n.now.Sub(s.repair.startedAt))
		}
		if singleCount := s.interimSource.countSingleCopies(); singleCount > 0 {
			summary.UnrepairedCount += singleCount
			if since := s.interimSource.unpairedSince; !since.IsZero() {
				summary.RepairAge = max(summary.RepairAge, n.now.Sub(since))
			}
		}
		switch s.role {
		case roleOwner:
			summary.OwnedCount++
		case roleBackup:
			summary.BackedUpCount++
		}
	}
	return summary
}
