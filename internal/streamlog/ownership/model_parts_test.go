package ownership

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

// This model takes the agreement on positions from the model of the takeover. It runs the real code that derives
// segments, numbers and ranges from positions, for every sequence of steps up to a length.

var modelStepCount = flag.Int("model-steps", 6, "length of the sequences in the exhaustive model of parts")

type partsModel struct {
	record metadata.StreamRecord
	tail   metadata.EntryHeader
	// exposed has every saved entry. lostPositions are those that a restart or a takedown has removed.
	exposed       []metadata.EntryHeader
	lostPositions []uint64
	steps         string
	hasRenditions bool
}

func newModelRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 1)) }

func (m *partsModel) buildStream(random *rand.Rand) *stream {
	s := newStream(&Node{random: random}, "a")
	s.record, s.tail, s.role, s.access.known = m.record, m.tail, roleOwner, true
	s.coordinator.transition = &transition{roster: cluster.NewRoster(nil)}
	return s
}

func (m *partsModel) saveEntry(header metadata.EntryHeader) {
	m.tail, m.exposed = header, append(slices.Clip(m.exposed), header)
}

func (m *partsModel) enterEpoch(record metadata.StreamRecord) {
	record.Revision++
	m.record, m.tail = record, record.Tail
}

func (m *partsModel) listEntries(epoch, firstPosition uint64) []metadata.EntryHeader {
	return slices.DeleteFunc(slices.Clone(m.exposed), func(e metadata.EntryHeader) bool { return e.Epoch != epoch || e.GetPosition() < firstPosition })
}

// listSuccessors returns the state after each possible step.
func (m partsModel) listSuccessors(random *rand.Rand) (successors []partsModel) {
	takeStep := func(name string, apply func(next *partsModel, s *stream)) {
		next := m
		next.steps += ", " + name
		apply(&next, m.buildStream(random))
		successors = append(successors, next)
	}
	if m.record.BroadcastID == "" {
		takeStep("start", func(next *partsModel, s *stream) {
			s.requests.queued = []*queuedRequest{{Request: Request{BroadcastID: m.steps, Kind: KindOpen}}}
			s.node.maxBitrateBps = 1
			next.enterEpoch(s.coordinator.buildRecord(ReasonBroadcast, nil, metadata.Holder{}, metadata.Holder{}))
		})
	} else {
		if m.hasRenditions {
			m.takeRenditionSteps(takeStep)
		} else {
			m.takeUploadSteps(takeStep)
		}
		m.takeEpochSteps(takeStep)
	}
	for _, r := range m.record.Ranges {
		if entries := m.listEntries(r.Epoch, r.First); r.Unresolved {
			takeStep("resolve", func(next *partsModel, s *stream) {
				s.recoverer.resolution = &resolution{epoch: r.Epoch}
				if len(entries) > 0 {
					s.recoverer.resolution.tail = &unsavedEntry{EntryHeader: entries[len(entries)-1]}
				}
				next.enterEpoch(s.coordinator.buildRecord(ReasonResolve, nil, metadata.Holder{}, metadata.Holder{}))
			})
		}
	}
	return successors
}

func (m *partsModel) takeUploadSteps(takeStep func(name string, apply func(next *partsModel, s *stream))) {
	for _, name := range []string{"part", "last part", "whole or short"} {
		takeStep(name, func(next *partsModel, s *stream) {
			id := s.getNextUploadID(&Request{BroadcastID: m.record.BroadcastID})
			upload := &Request{BroadcastID: m.record.BroadcastID, Index: id.index, Upload: Upload{Duration: time.Second, Body: []byte(next.steps)}}
			header := s.appender.continueSegment()
			switch {
			case name != "whole or short":
				if upload.Part = (&PartUpload{Index: id.partIndex, IsLast: name == "last part"}); id.partIndex == 0 {
					header = s.appender.beginSegment(s.tail, upload)
				}
				s.appender.addPart(&header, upload)
			case s.hasOpenSegment():
				s.appender.closeParts(&header)
			default:
				header = s.appender.buildWholeEntry(upload)
			}
			next.saveEntry(metadata.EntryHeader{Section: header})
		})
	}
}

func (m *partsModel) takeEpochSteps(takeStep func(name string, apply func(next *partsModel, s *stream))) {
	takeStep("seal", func(next *partsModel, s *stream) {
		next.enterEpoch(s.coordinator.buildRecord(ReasonFailover, nil, metadata.Holder{}, metadata.Holder{}))
	})
	takeStep("takedown", func(next *partsModel, _ *stream) {
		next.enterEpoch(BuildTakedownRecord(m.record))
		next.lostPositions = nil
		for _, e := range m.exposed {
			next.lostPositions = append(next.lostPositions, e.GetPosition())
		}
	})
	// Without a seal, the next epoch knows any prefix of the entries of this one.
	entries := m.listEntries(m.record.Epoch, 0)
	for knownCount := range len(entries) + 1 {
		for _, reason := range []Reason{ReasonRestart, ReasonForcedFailover} {
			takeStep(fmt.Sprint(reason, " with ", knownCount), func(next *partsModel, s *stream) {
				var tail *unsavedEntry
				if knownCount > 0 {
					tail = &unsavedEntry{EntryHeader: entries[knownCount-1]}
				}
				s.role, s.tail = roleNone, m.record.Tail
				s.recoverer.recovery = &recovery{tailReports: map[cluster.NodeID]*tailReport{"owner": {}, "backup": {}}}
				next.enterEpoch(s.coordinator.buildRecord(reason, tail, metadata.Holder{}, metadata.Holder{}))
				for _, e := range entries[knownCount:] {
					if reason == ReasonRestart {
						next.lostPositions = append(slices.Clip(next.lostPositions), e.GetPosition())
					}
				}
			})
		}
	}
}

func (m *partsModel) findViolation() string {
	var newestWhole uint64
	closedNumbers := make(map[uint64]bool)
	for index, e := range m.exposed {
		earlier := slices.DeleteFunc(slices.Clone(m.exposed[:index]), func(other metadata.EntryHeader) bool { return other.Number != e.Number })
		switch {
		case index > 0 && (e.GetPosition() <= m.exposed[index-1].GetPosition() || e.Number < m.exposed[index-1].Number):
			return "a position or a number decreases"
		case closedNumbers[e.Number] || uint64(len(earlier)) != e.EarlierEntryCount || (len(earlier) > 0 && earlier[0].GetPosition() != e.GetStartPosition()):
			return "a segment has two contents"
		case m.record.Retired && e.GetPosition() > m.record.TakenDownThrough:
			return "a takedown omits an entry"
		}
		if closedNumbers[e.Number] = e.Open == nil; slices.Contains(m.lostPositions, e.GetPosition()) {
			continue
		}
		if ClassifyTarget(m.record, Target{Number: e.Number, IsPart: true}) != nil || (e.Open == nil && ClassifyTarget(m.record, Target{Number: e.Number}) != nil) {
			return "the record denies a saved part or segment"
		}
		if e.Open == nil {
			newestWhole = e.Number
		}
	}
	if number, isKnown := findNewestWholeNumber(m.record, m.tail, 0, nil); isKnown && number != newestWhole {
		return "a proof names another segment than the newest"
	}
	for number, isClosed := range closedNumbers {
		isAbandoned := !isClosed && number < m.record.FirstNumber && !mayHaveNewerSegment(m.record, 0)
		if isAbandoned && !errors.Is(ClassifyTarget(m.record, Target{Number: number}), segment.ErrExpired) {
			return "an abandoned segment is not gone"
		}
	}
	return ""
}

func TestModelOfPartsHasNoViolation(t *testing.T) {
	visitModel(t, partsModel{}, (*partsModel).findViolation)
}

func visitModel(t *testing.T, initial partsModel, findViolation func(*partsModel) string) {
	random, stateCount := newModelRandom(), 0
	var visitState func(m partsModel, remainingCount int)
	visitState = func(m partsModel, remainingCount int) {
		if stateCount++; findViolation(&m) != "" {
			t.Fatalf("VIOLATION: model of parts: %s after%s", findViolation(&m), m.steps[1:])
		}
		if remainingCount > 0 {
			for _, next := range m.listSuccessors(random) {
				visitState(next, remainingCount-1)
			}
		}
	}
	visitState(initial, 1+*modelStepCount)
	t.Logf("%d states", stateCount)
}
