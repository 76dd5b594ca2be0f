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
	// header describes the entry. Its Multiplex belongs to the multiplexer.
	header   metadata.EntryHeader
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

func (q *requestQueue) buildMultiplexedEntry(first *queuedRequest, isEnding bool) (header metadata.EntryHeader, body []byte) {
	s := q.stream
	m := newMultiplexer(s, first)
	if first != nil {
		m.addUpload(first)
		for _, request := range q.queued {
			m.offerUpload(request)
		}
	}
	m.closeRenditions(func(renditionIndex int) bool {
		return isEnding || s.isRenditionOverdue(*m.header.Multiplex, renditionIndex)
	})
	return m.finishEntry(), joinBodies(m.bodies)
}

func newMultiplexer(s *stream, first *queuedRequest) *multiplexer {
	m := &multiplexer{stream: s, header: s.tail, position: s.getNextPosition()}
	if s.tail.BroadcastID == s.record.BroadcastID {
		m.header.Multiplex = s.getMultiplex().CloneMultiplex()
		m.header.EarlierEntryCount++
		return m
	}
	m.header.Renditions, m.header.Multiplex = s.requests.getRenditions(&first.Request), &metadata.Multiplex{}
	for _, rendition := range m.header.Renditions.ListRenditions() {
		continued := s.tail.SelectRenditionTail(rendition.Name)
		continued.RenditionRef = segment.RenditionRef{}
		m.header.Multiplex.Tails = append(m.header.Multiplex.Tails, continued)
	}
	return m
}

// offerUpload adds request if it is the next upload of its rendition and needs no decision. Otherwise it begins a later entry.
func (m *multiplexer) offerUpload(request *queuedRequest) {
	q := &m.stream.requests
	renditionIndex, found := m.header.Renditions.FindIndex(request.Rendition)
	if !found || m.isDecided[renditionIndex] || request.BroadcastID != m.stream.record.BroadcastID ||
		q.isPassed(&request.Request) || q.awaitsPredecessor(&request.Request) || q.awaitsJump(&request.Request) {
		return
	}
	if m.bodySize+len(request.Body) > m.stream.node.maxSegmentBytes || !q.hasCurrentKey(request) ||
		q.raisesBitrate(&request.Request) || q.checkUpload(&request.Request) != nil {
		m.isDecided[renditionIndex] = true
		return
	}
	m.addUpload(request)
}

// addUpload gives the rendition of request its section. That has request, unless a lower number must be closed first.
func (m *multiplexer) addUpload(request *queuedRequest) {
	q, a, multiplex := &m.stream.requests, &m.stream.appender, m.header.Multiplex
	renditionIndex, _ := m.header.Renditions.FindIndex(request.Rendition)
	if multiplex.FindNextPending(renditionIndex) == nil {
		if len(multiplex.Pending) >= maxPendingCount {
			m.closeRenditions(func(other int) bool { return multiplex.IsPending(other, multiplex.Pending[0].Number) })
			m.isDecided[renditionIndex] = true
			return
		}
		if m.maySkipOthersUploads(renditionIndex, &request.Request) {
			m.beginNumber(&Request{
				BroadcastID: request.BroadcastID, Index: m.header.Index + 1,
				Upload: Upload{Duration: m.estimateDuration(), ContentType: request.ContentType},
			})
		} else {
			m.beginNumber(&request.Request)
		}
	}
	switch next := multiplex.FindNextPending(renditionIndex); {
	case request.Index < next.Index: // Another rendition has skipped the index in this entry.
		m.isDecided[renditionIndex] = true
		return
	case request.Index > next.Index:
		m.closeRendition(renditionIndex)
		return
	}
	section := m.openSection(renditionIndex, request.ContentType, request.hasDiscontinuity())
	if request.Part == nil {
		a.addWholeSegment(&section, &request.Request)
		q.assignRequest(request, section)
		m.addSection(section, request.Body)
		return
	}
	bodies := q.addParts(&section, request, m.stream.node.maxSegmentBytes-m.bodySize)
	m.addSection(section, bodies...)
}

// maySkipOthersUploads reports whether upload, of the rendition with renditionIndex, skips indexes that other renditions may still upload.
// Those indexes then get numbers. If all renditions are level, the skip is a loss of the whole broadcast.
func (m *multiplexer) maySkipOthersUploads(renditionIndex int, upload *Request) bool {
	multiplex, firstSkipped := m.header.Multiplex, m.header.Index+1
	if upload.BroadcastID != m.header.BroadcastID || m.stream.getNextNumber() != m.header.Number+1 ||
		upload.Index <= firstSkipped+upload.UnusedIndexCount || upload.Index-firstSkipped > maxSkippedCount {
		return false
	}
	for other := range multiplex.Tails {
		if multiplex.FindNextPending(other) != nil {
			return true
		}
	}
	return multiplex.Tails[renditionIndex].IsGap
}

// estimateDuration returns the duration of a segment that no rendition has completed.
func (m *multiplexer) estimateDuration() (duration time.Duration) {
	for _, tail := range m.header.Multiplex.Tails {
		duration = max(duration, tail.Duration)
		if tail.Open != nil {
			duration = max(duration, tail.Open.PreviousDuration)
		}
	}
	return duration
}

// beginNumber makes the next number pending, with the facts that upload determines.
func (m *multiplexer) beginNumber(upload *Request) {
	renditions, multiplex := m.header.Renditions, m.header.Multiplex
	begun := m.stream.appender.beginSegment(m.header, upload)
	m.header = metadata.EntryHeader{
		Multiplex: multiplex, Section: metadata.Section{Info: begun.Info, BroadcastID: begun.BroadcastID, Index: begun.Index},
	}
	m.header.Renditions = renditions
	m.header.ContentType = ""
	m.header.PeakBitrateBps = 0
	multiplex.Pending = append(multiplex.Pending, metadata.PendingNumber{
		Number: begun.Number, Index: begun.Index, StartPosition: m.position, ContentType: begun.ContentType,
		Discontinuity: begun.Discontinuity, DiscontinuityCount: begun.DiscontinuityCount, ProgramTimeNanos: begun.ProgramTimeNanos,
	})
}

// openSection returns the section that continues or begins the next pending number of the rendition with renditionIndex, without content.
func (m *multiplexer) openSection(renditionIndex int, contentType string, hasLostContent bool) metadata.Section {
	previous, pending := m.header.GetRenditionTail(renditionIndex), m.header.Multiplex.FindNextPending(renditionIndex)
	section := previous
	if m.header.Multiplex.HasOpenSegment(renditionIndex) {
		section.Parts = nil
		section.EarlierEntryCount++
	} else {
		section = metadata.Section{BroadcastID: m.header.BroadcastID, Index: pending.Index, Open: &metadata.OpenSegment{}, Info: segment.Info{
			Number: pending.Number, PreviousNumber: previous.GetWholeNumber(), ContentType: contentType, RenditionRef: previous.RenditionRef,
			Discontinuity: pending.Discontinuity, DiscontinuityCount: pending.DiscontinuityCount,
			FollowsGap: !pending.Discontinuity && (hasLostContent || previous.IsGap || previous.IsClosedShort()),
			Timeline: segment.Timeline{
				ProgramTimeNanos: pending.ProgramTimeNanos, SequenceOffset: m.header.SequenceOffset, DurationPeaks: m.header.DurationPeaks,
				WindowStart: m.stream.appender.getWindowStart(),
			},
		}}
		continuePeakBitrate(&section, previous)
		section.AwaitsDiscontinuity = !pending.Discontinuity && (hasLostContent || previous.IsClosedShort() || previous.AwaitsDiscontinuity)
	}
	section.Epoch = m.stream.record.Epoch
	section.PositionOffset = m.position - section.Number
	section.BodyOffset = m.bodySize
	return section
}

// needsSharedDiscontinuity reports whether a rendition of multiplex, which may be nil, awaits a discontinuity that no pending number has.
func needsSharedDiscontinuity(multiplex *metadata.Multiplex) bool {
	return multiplex != nil && slices.ContainsFunc(multiplex.Tails, func(tail metadata.Section) bool {
		return tail.AwaitsDiscontinuity && !slices.ContainsFunc(multiplex.Pending, func(pending metadata.PendingNumber) bool {
			return pending.Discontinuity && pending.Number > tail.Number
		})
	})
}

// closeRenditions calls closeRendition for each undecided rendition that has a pending number and that isSelected accepts.
func (m *multiplexer) closeRenditions(isSelected func(renditionIndex int) bool) {
	for renditionIndex := range m.header.Multiplex.Tails {
		if !m.isDecided[renditionIndex] && m.header.Multiplex.FindNextPending(renditionIndex) != nil && isSelected(renditionIndex) {
			m.closeRendition(renditionIndex)
		}
	}
}

// closeRendition closes the next pending number of the rendition with renditionIndex with the parts that it has, or as a gap.
func (m *multiplexer) closeRendition(renditionIndex int) {
	previous, pending := m.header.Multiplex.Tails[renditionIndex], m.header.Multiplex.FindNextPending(renditionIndex)
	section := m.openSection(renditionIndex, pending.ContentType, false)
	if section.PartCount == 0 {
		section.IsGap = true
		section.FollowsGap = false
		section.Duration = pending.Duration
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
func (m *multiplexer) addSection(section metadata.Section, bodies ...[]byte) {
	renditionIndex := section.RenditionIndex
	pending := m.header.Multiplex.FindNextPending(renditionIndex)
	isComplete := section.Open == nil && len(bodies) > 0
	switch {
	case pending.IsComplete:
	case isComplete:
		pending.Duration, pending.IsComplete = section.Duration, true
	default:
		pending.Duration = max(pending.Duration, section.Duration)
	}
	if pending.Number == m.header.Number {
		m.header.Duration = pending.Duration
	}
	if section.Open == nil {
		// The renditions share their peaks, because the playlists of all need one target duration.
		m.header.DurationPeaks = m.header.DurationPeaks.AddSegment(m.header.Number, section.Duration)
		section.DurationPeaks, pending.ClosePosition = m.header.DurationPeaks, cmp.Or(pending.ClosePosition, m.position)
	}
	m.bodies, m.bodySize = append(m.bodies, bodies...), m.bodySize+section.GetBodySize()
	section.RenditionRef = segment.RenditionRef{}
	m.header.Multiplex.Tails[renditionIndex], m.isDecided[renditionIndex] = section, true
}

func (m *multiplexer) finishEntry() metadata.EntryHeader {
	header, multiplex := m.header, m.header.Multiplex
	header.Epoch = m.stream.record.Epoch
	header.PositionOffset = m.position - header.Number
	header.WindowStart = header.Number
	nextNumber := header.Number + 1
	for _, tail := range multiplex.Tails {
		header.WindowStart, nextNumber = min(header.WindowStart, tail.WindowStart), min(nextNumber, tail.GetNextNumber())
	}
	multiplex.Pending = slices.DeleteFunc(multiplex.Pending, func(pending metadata.PendingNumber) bool { return pending.Number < nextNumber })
	if len(multiplex.Pending) == 0 {
		multiplex.Pending = nil
	}
	return header
}

func joinBodies(bodies [][]byte) []byte {
	if len(bodies) == 1 {
		return bodies[0]
	}
	return slices.Concat(bodies...)
}
