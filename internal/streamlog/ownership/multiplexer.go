package ownership

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

// multiplexer builds one entry of a broadcast with renditions. One entry for each rendition and round trip could not keep up
// with a distant backup, so the entry advances every rendition that can advance.
type multiplexer struct {
	stream *stream
	// record is the entry. Its Multiplex belongs to the multiplexer.
	record   metadata.SegmentRecord
	position uint64
	bodies   [][]byte
	bodySize int
	// isDecided is true for each rendition that has its section, or that must wait.
	isDecided [segment.MaxRenditionCount]bool
}

// startMultiplexedEntry starts an entry with first, unless that is nil, with the other queued uploads and with the overdue gaps.
// With isEnding, every rendition counts as overdue. The entry must get a section.
func (q *requestQueue) startMultiplexedEntry(first *queuedRequest, isEnding bool) {
	q.stream.appender.startEntry(q.buildMultiplexedEntry(first, isEnding))
	// A saved upload must not wait for its answer behind one that waits for the next entry.
	slices.SortStableFunc(q.queued, func(a, b *queuedRequest) int {
		return cmp.Compare(min(b.assigned.position, 1), min(a.assigned.position, 1))
	})
}

func (q *requestQueue) buildMultiplexedEntry(first *queuedRequest, isEnding bool) (record metadata.SegmentRecord, body []byte) {
	s := q.stream
	m := newMultiplexer(s, first)
	if first != nil {
		m.addUpload(first)
		for _, request := range q.queued {
			m.offerUpload(request)
		}
	}
	m.closeRenditions(func(index int) bool { return isEnding || s.isRenditionOverdue(*m.record.Multiplex, index) })
	return m.finishEntry(), joinBodies(m.bodies)
}

func newMultiplexer(s *stream, first *queuedRequest) *multiplexer {
	m := &multiplexer{stream: s, record: s.tail, position: s.getNextPosition()}
	if s.tail.BroadcastID == s.record.BroadcastID {
		m.record.Multiplex = s.getMultiplex().CloneMultiplex()
		m.record.EarlierEntryCount++
		return m
	}
	m.record.Renditions, m.record.Multiplex = s.requests.getRenditions(&first.Request), &metadata.Multiplex{}
	for _, rendition := range m.record.Renditions.ListRenditions() {
		continued := s.tail.SelectRenditionTail(rendition.Name)
		continued.RenditionRef = segment.RenditionRef{}
		m.record.Multiplex.Tails = append(m.record.Multiplex.Tails, continued)
	}
	return m
}

// offerUpload adds request if it is the next upload of its rendition and needs no decision. Otherwise it begins a later entry.
func (m *multiplexer) offerUpload(request *queuedRequest) {
	q := &m.stream.requests
	index, found := m.record.Renditions.FindIndex(request.Rendition)
	if !found || m.isDecided[index] || request.BroadcastID != m.stream.record.BroadcastID || q.isPassed(&request.Request) || q.awaitsPredecessor(&request.Request) {
		return
	}
	if m.bodySize+len(request.Body) > m.stream.node.maxSegmentBytes || !q.hasCurrentKey(request) || q.raisesBitrate(&request.Request) || q.checkUpload(&request.Request) != nil {
		m.isDecided[index] = true
		return
	}
	m.addUpload(request)
}

// addUpload gives the rendition of request its section. That has request, unless a lower number must be closed first.
func (m *multiplexer) addUpload(request *queuedRequest) {
	q, a, multiplex := &m.stream.requests, &m.stream.appender, m.record.Multiplex
	index, _ := m.record.Renditions.FindIndex(request.Rendition)
	if multiplex.FindNextPending(index) == nil {
		if len(multiplex.Pending) >= maxPendingCount {
			m.closeRenditions(func(other int) bool { return multiplex.IsPending(other, multiplex.Pending[0].Number) })
			m.isDecided[index] = true
			return
		}
		if m.maySkipOthersUploads(index, &request.Request) {
			m.beginNumber(&Request{BroadcastID: request.BroadcastID, Index: m.record.Index + 1, Duration: m.estimateDuration(), ContentType: request.ContentType})
		} else {
			m.beginNumber(&request.Request)
		}
	}
	switch next := multiplex.FindNextPending(index); {
	case request.Index < next.Index: // Another rendition has skipped the index in this entry.
		m.isDecided[index] = true
		return
	case request.Index > next.Index:
		m.closeRendition(index)
		return
	}
	section := m.openSection(index, request.ContentType, request.hasDiscontinuity())
	if request.Part == nil {
		a.addWholeSegment(&section, &request.Request)
		q.assignRequest(request, section)
		m.addSection(section, request.Body)
		return
	}
	bodies := q.addParts(&section, request, m.stream.node.maxSegmentBytes-m.bodySize)
	m.addSection(section, bodies...)
}

// maySkipOthersUploads reports whether upload, of the rendition with index, skips indexes that other renditions may still upload.
// Those indexes then get numbers. If all renditions are level, the skip is a loss of the whole broadcast.
func (m *multiplexer) maySkipOthersUploads(index int, upload *Request) bool {
	multiplex, firstSkipped := m.record.Multiplex, m.record.Index+1
	if upload.BroadcastID != m.record.BroadcastID || m.stream.getNextNumber() != m.record.Number+1 ||
		upload.Index <= firstSkipped+upload.UnusedIndexCount || upload.Index-firstSkipped > maxSkippedCount {
		return false
	}
	for other := range multiplex.Tails {
		if multiplex.FindNextPending(other) != nil {
			return true
		}
	}
	return multiplex.Tails[index].IsGap
}

// estimateDuration returns the duration of a segment that no rendition has completed.
func (m *multiplexer) estimateDuration() (duration time.Duration) {
	for _, tail := range m.record.Multiplex.Tails {
		if duration = max(duration, tail.Duration); tail.Open != nil {
			duration = max(duration, tail.Open.PreviousDuration)
		}
	}
	return duration
}

// beginNumber makes the next number pending, with the facts that upload determines.
func (m *multiplexer) beginNumber(upload *Request) {
	renditions, multiplex := m.record.Renditions, m.record.Multiplex
	begun := m.stream.appender.beginSegment(m.record, upload)
	m.record = metadata.SegmentRecord{Info: begun.Info, BroadcastID: begun.BroadcastID, Index: begun.Index, Multiplex: multiplex}
	m.record.Renditions, m.record.ContentType, m.record.PeakBitrateBps = renditions, "", 0
	multiplex.Pending = append(multiplex.Pending, metadata.PendingNumber{
		Number: begun.Number, Index: begun.Index, StartPosition: m.position, ContentType: begun.ContentType,
		Discontinuity: begun.Discontinuity, DiscontinuityCount: begun.DiscontinuityCount, ProgramTimeNanos: begun.ProgramTimeNanos,
	})
}

// openSection returns the section that continues or begins the next pending number of the rendition with index, without content.
func (m *multiplexer) openSection(index int, contentType string, hasLostContent bool) metadata.SegmentRecord {
	previous, pending := m.record.GetRenditionTail(index), m.record.Multiplex.FindNextPending(index)
	section := previous
	if m.record.Multiplex.HasOpenSegment(index) {
		section.Parts = nil
		section.EarlierEntryCount++
	} else {
		section = metadata.SegmentRecord{BroadcastID: m.record.BroadcastID, Index: pending.Index, Open: &metadata.OpenSegment{}, Info: segment.Info{
			Number: pending.Number, PreviousNumber: previous.GetWholeNumber(), ContentType: contentType, RenditionRef: previous.RenditionRef,
			Discontinuity: pending.Discontinuity, DiscontinuityCount: pending.DiscontinuityCount,
			FollowsGap: !pending.Discontinuity && (hasLostContent || previous.IsGap || previous.IsClosedShort()),
			Timeline: segment.Timeline{
				ProgramTimeNanos: pending.ProgramTimeNanos, SequenceOffset: m.record.SequenceOffset, DurationPeaks: m.record.DurationPeaks,
				WindowStart: m.stream.appender.getWindowStart(),
			},
		}}
		continuePeakBitrate(&section, previous)
	}
	section.Epoch, section.PositionOffset, section.BodyOffset = m.stream.record.Epoch, m.position-section.Number, m.bodySize
	return section
}

// closeRenditions calls closeRendition for each undecided rendition that has a pending number and that isSelected accepts.
func (m *multiplexer) closeRenditions(isSelected func(index int) bool) {
	for index := range m.record.Multiplex.Tails {
		if !m.isDecided[index] && m.record.Multiplex.FindNextPending(index) != nil && isSelected(index) {
			m.closeRendition(index)
		}
	}
}

// closeRendition closes the next pending number of the rendition with index with the parts that it has, or as a gap.
func (m *multiplexer) closeRendition(index int) {
	previous, pending := m.record.Multiplex.Tails[index], m.record.Multiplex.FindNextPending(index)
	section := m.openSection(index, pending.ContentType, false)
	if section.PartCount == 0 {
		section.IsGap, section.FollowsGap, section.Duration = true, false, pending.Duration
		if pending.Duration == 0 { // No rendition has content.
			section.Duration = m.estimateDuration()
		}
		if previous.BroadcastID == section.BroadcastID {
			section.ContentType = previous.ContentType
		}
	}
	m.stream.appender.closeParts(&section)
	m.addSection(section)
}

// addSection completes section, whose content is bodies.
func (m *multiplexer) addSection(section metadata.SegmentRecord, bodies ...[]byte) {
	index := section.RenditionIndex
	pending := m.record.Multiplex.FindNextPending(index)
	isComplete := section.Open == nil && len(bodies) > 0
	switch {
	case pending.IsComplete:
	case isComplete:
		pending.Duration, pending.IsComplete = section.Duration, true
	default:
		pending.Duration = max(pending.Duration, section.Duration)
	}
	if pending.Number == m.record.Number {
		m.record.Duration = pending.Duration
	}
	if section.Open == nil {
		// The renditions share their peaks, because the playlists of all need one target duration.
		m.record.DurationPeaks = m.record.DurationPeaks.AddSegment(m.record.Number, section.Duration)
		section.DurationPeaks, pending.ClosePosition = m.record.DurationPeaks, cmp.Or(pending.ClosePosition, m.position)
	}
	m.bodies, m.bodySize = append(m.bodies, bodies...), m.bodySize+section.GetBodySize()
	section.RenditionRef = segment.RenditionRef{}
	m.record.Multiplex.Tails[index], m.isDecided[index] = section, true
}

func (m *multiplexer) finishEntry() metadata.SegmentRecord {
	record, multiplex := m.record, m.record.Multiplex
	record.Epoch, record.PositionOffset, record.WindowStart = m.stream.record.Epoch, m.position-record.Number, record.Number
	nextNumber := record.Number + 1
	for _, tail := range multiplex.Tails {
		record.WindowStart, nextNumber = min(record.WindowStart, tail.WindowStart), min(nextNumber, tail.GetNextNumber())
	}
	if multiplex.Pending = slices.DeleteFunc(multiplex.Pending, func(pending metadata.PendingNumber) bool { return pending.Number < nextNumber }); len(multiplex.Pending) == 0 {
		multiplex.Pending = nil
	}
	return record
}

func joinBodies(bodies [][]byte) []byte {
	if len(bodies) == 1 {
		return bodies[0]
	}
	return slices.Concat(bodies...)
}
