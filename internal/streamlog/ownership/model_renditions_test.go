package ownership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

// The model of parts, with the real multiplexer in place of its uploads.

// takeRenditionSteps lets each rendition upload its next part or skip to a later whole segment, lets both upload at once, and closes both.
func (m *partsModel) takeRenditionSteps(takeStep func(name string, apply func(next *partsModel, s *stream))) {
	renditions, _ := segment.NewRenditions([]segment.Rendition{{Name: "x", BitrateBps: 1e6}, {Name: "y", BitrateBps: 1e6}})
	queueUpload := func(next *partsModel, s *stream, rendition string, isPart bool) {
		upload := Request{BroadcastID: m.record.BroadcastID, Upload: Upload{Renditions: renditions, Rendition: rendition, Duration: time.Second, Body: []byte(next.steps)}}
		id := s.getNextUploadID(&upload)
		if upload.Index = id.index + uint64(min(id.partIndex, 1)); isPart {
			upload.Index, upload.Part = id.index, &PartUpload{Index: id.partIndex, IsLast: id.partIndex > 0}
		}
		s.requests.queued = append(s.requests.queued, &queuedRequest{Request: upload})
	}
	for _, step := range []struct{ parts, wholes []string }{{parts: []string{"x"}}, {wholes: []string{"y"}}, {[]string{"y"}, []string{"x"}}} {
		takeStep(fmt.Sprint("parts of ", step.parts, " and wholes of ", step.wholes), func(next *partsModel, s *stream) {
			s.node.maxSegmentBytes, s.node.maxBitrateBps, s.record.Renditions, s.record.HasHeartbeats = 1<<20, 1e6, renditions, false
			for _, rendition := range slices.Concat(step.parts, step.wholes) {
				queueUpload(next, s, rendition, slices.Contains(step.parts, rendition))
			}
			header, _ := s.requests.buildMultiplexedEntry(s.requests.queued[0], false)
			next.saveEntry(header)
		})
	}
	if m.tail.Multiplex != nil && m.buildStream(newModelRandom()).hasOpenSegment() {
		takeStep("close", func(next *partsModel, s *stream) {
			header, _ := s.requests.buildMultiplexedEntry(nil, true)
			next.saveEntry(header)
		})
	}
}

func (m *partsModel) findRenditionViolation() string {
	s := m.buildStream(newModelRandom())
	for _, e := range m.exposed {
		if closed, found := m.record.FindRange(e.GetPosition()); !m.isLost(e) && (e.Epoch == m.record.Epoch || (found && !closed.Unresolved)) {
			s.window.addEntry(&entry{EntryHeader: e, durable: true, saved: true})
		}
	}
	for index, e := range m.exposed {
		if len(e.ListSections()) == 0 || (index > 0 && (e.GetPosition() <= m.exposed[index-1].GetPosition() || e.Number < m.exposed[index-1].Number)) {
			return "an entry is empty, or a position or a number decreases"
		}
	}
	repaired := make(map[uint64]*entry)
	for _, e := range m.exposed {
		if !m.isLost(e) {
			repaired[e.GetPosition()] = &entry{EntryHeader: e}
		}
	}
	for index, name := range []string{"x", "y"} {
		var previous metadata.Section
		var newestWhole uint64
		for _, e := range m.exposed {
			section, found := e.FindSection(name)
			if !found {
				continue
			}
			if violation := m.findSectionViolation(s, previous, section); violation != "" {
				return violation
			}
			if previous = section; section.Open == nil && !m.isLost(e) {
				newestWhole = section.Number
			}
		}
		for _, stored := range []map[uint64]*entry{nil, repaired} {
			if number, isKnown := findNewestWholeNumber(m.record, m.tail, index, stored); isKnown && number != newestWhole {
				return "a proof names another segment than the newest"
			}
		}
		if violation := m.findUnclosedViolation(s, name); violation != "" {
			return violation
		}
	}
	return ""
}

func (m *partsModel) isLost(e metadata.EntryHeader) bool {
	return slices.Contains(m.lostPositions, e.GetPosition())
}

// findSectionViolation checks section, which follows previous in its rendition.
func (m *partsModel) findSectionViolation(s *stream, previous, section metadata.Section) string {
	isContinued := section.Number == previous.Number
	if section.Number < previous.Number || (isContinued && (previous.Open == nil || section.EarlierEntryCount != previous.EarlierEntryCount+1)) ||
		(!isContinued && section.EarlierEntryCount != 0) {
		return "a segment has two contents"
	}
	if !isContinued && !section.Discontinuity && section.Number > 1 && (previous.Open != nil || previous.Number+1 != section.Number) {
		return "a rendition skips a number"
	}
	for _, e := range m.exposed {
		for _, other := range e.ListSections() {
			if other.Number == section.Number && (other.Index != section.Index || other.DiscontinuityCount != section.DiscontinuityCount) {
				return "two renditions disagree about a number"
			}
		}
	}
	target := Target{Number: section.Number, Rendition: section.GetRenditionName(), IsPart: section.Open != nil, PartIndex: section.PartCount - 1}
	if !m.isLost(metadata.EntryHeader{Section: section}) && (ClassifyTarget(m.record, target) != nil || s.isAbandoned(target) || s.isAboveTail(target)) {
		return "the record or the owner denies a saved part or segment"
	}
	return ""
}

// findUnclosedViolation checks that the owner has a definite answer about each number that the rendition name has not closed.
func (m *partsModel) findUnclosedViolation(s *stream, name string) string {
	for _, e := range m.exposed {
		target := Target{Number: e.Number, Rendition: name}
		if !mayHaveNewerSegment(m.record, 0) && !s.window.listSegmentEntries(e.Number, name).isWhole() &&
			!isAbsent(m.record, target) && s.isAbandoned(target) == s.isAboveTail(target) {
			return "an unclosed segment is not either gone or awaited"
		}
	}
	return ""
}

func TestModelOfPartsWithRenditionsHasNoViolation(t *testing.T) {
	visitModel(t, partsModel{hasRenditions: true}, (*partsModel).findRenditionViolation)
}
