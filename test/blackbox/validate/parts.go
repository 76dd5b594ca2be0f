package validate

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// maxRenditionSaveTime is below the lag of the load's lagging rendition, so a save that waits for that one exceeds it.
const maxRenditionSaveTime = 2 * time.Second

type partID struct {
	stream, rendition string
	number            uint64
	part              int
}

// partValidator checks the promises of parts.
type partValidator struct {
	*validator
	saves map[streamDigest]*history.PartEvent
	// firstEvents has the first acknowledgement, receipt or fetch of each part.
	firstEvents map[partID]*history.PartEvent
	// lastPartSaves has the acknowledgement that completes each segment, under the ID of its part 0.
	lastPartSaves map[partID]*history.PartEvent
}

func (v *validator) validateParts() {
	p := partValidator{v, map[streamDigest]*history.PartEvent{}, map[partID]*history.PartEvent{}, map[partID]*history.PartEvent{}}
	slices.SortStableFunc(v.PartEvents, func(a, b *history.PartEvent) int { return cmp.Compare(a.FinishedAt, b.FinishedAt) })
	for _, e := range v.PartEvents {
		if e.Kind == history.KindPartSave {
			p.saves[streamDigest{e.Stream, e.Digest}] = e
			if e.IsLast && e.Number != 0 {
				p.lastPartSaves[partID{e.Stream, e.Rendition, e.Number, 0}] = e
			}
			v.checkExcusable(e.Error == "" || e.Canceled, v.hasUpstreamFault(e.Stream, "", v.findEtcdWaitStart(e.StartedAt, e.FinishedAt), e.FinishedAt),
				"parts/upload-dropped", &e.Exchange, "part %d of index %d", e.Part, e.Index)
		}
	}
	p.validateContent()
	p.validateRenditions()
	receipts := map[string][]*history.PartEvent{}
	for _, e := range v.PartEvents {
		switch e.Kind {
		case history.KindPartFetch:
			p.validateFetch(e)
		case history.KindWholeSegment:
			p.validateWhole(e)
			fallthrough
		case history.KindPartReceipt:
			receipts[e.Client] = append(receipts[e.Client], e)
		}
	}
	for _, events := range receipts {
		p.validateReceipts(events)
		p.validateTimeliness(events)
	}
}

// validateContent checks that parts and uploads correspond one to one, and that a segment has the parts of one upload in order.
func (p partValidator) validateContent() {
	ids := map[streamDigest]partID{}
	for _, e := range p.PartEvents {
		if e.Kind == history.KindWholeSegment || e.Number == 0 || e.Digest == "" {
			continue
		}
		id, content := partID{e.Stream, e.Rendition, e.Number, e.Part}, streamDigest{e.Stream, e.Digest}
		p.firstEvents[id], ids[content] = cmp.Or(p.firstEvents[id], e), cmp.Or(ids[content], id)
		p.checkCondition(p.firstEvents[id].Digest == e.Digest, "parts/conflict", &e.Exchange, "part %d of number %d has two digests", e.Part, e.Number)
		p.checkCondition(ids[content] == id, "parts/renumbered", &e.Exchange, "the same bytes are %v and %v", ids[content], id)
		save, first := p.saves[content], p.findSave(partID{e.Stream, e.Rendition, e.Number, 0})
		p.checkCondition(save != nil && save.Part == e.Part && save.Rendition == e.Rendition && (first == nil || first.Index == save.Index), "parts/wrong-upload", &e.Exchange,
			"part %d of number %d is not that part of its segment's upload", e.Part, e.Number)
	}
}

// validateRenditions checks that the renditions of a number have one index, and that no save waits for another rendition.
func (p partValidator) validateRenditions() {
	firstSaves := map[partID]*history.PartEvent{}
	for _, e := range p.PartEvents {
		if e.Kind != history.KindPartSave || e.Rendition == "" || e.Number == 0 {
			continue
		}
		id := partID{stream: e.Stream, number: e.Number}
		firstSaves[id] = cmp.Or(firstSaves[id], e)
		p.checkCondition(firstSaves[id].Index == e.Index, "renditions/unaligned", &e.Exchange,
			"number %d is index %d of %s and index %d of %s", e.Number, e.Index, e.Rendition, firstSaves[id].Index, firstSaves[id].Rendition)
		p.checkExcusable(e.FinishedAt-e.StartedAt <= maxRenditionSaveTime, p.hasUpstreamFault(e.Stream, "", p.findEtcdWaitStart(e.StartedAt, e.FinishedAt), e.FinishedAt), "renditions/save-delayed",
			&e.Exchange, "part %d of index %d of %s took %v", e.Part, e.Index, e.Rendition, e.FinishedAt-e.StartedAt)
	}
}

func (p partValidator) findSave(id partID) *history.PartEvent {
	if first := p.firstEvents[id]; first != nil {
		return p.saves[streamDigest{id.stream, first.Digest}]
	}
	return nil
}

// validateFetch checks that a part was durable when a client first had it.
func (p partValidator) validateFetch(e *history.PartEvent) {
	first := p.firstEvents[partID{e.Stream, e.Rendition, e.Number, e.Part}]
	if first == nil || first != e && (e.StartedAt < first.FinishedAt || e.FinishedAt > first.FinishedAt+windowDuration) {
		return
	}
	isUnanswered := !e.HasStatus(http.StatusNotFound, http.StatusGone)
	p.checkExcusable(e.HasStatus(http.StatusOK), isUnanswered && p.hasOutage(e.Stream, e.StartedAt, e.FinishedAt), "parts/lost", &e.Exchange,
		"a client had part %d of number %d at %v", e.Part, e.Number, first.FinishedAt)
}

func (p partValidator) validateWhole(e *history.PartEvent) {
	isEqual := len(e.PartDigests) > 0 && len(e.HeaderDefects) == 0
	for part, digest := range e.PartDigests {
		known, save := p.firstEvents[partID{e.Stream, e.Rendition, e.Number, part}], p.saves[streamDigest{e.Stream, digest}]
		isEqual = isEqual && (known == nil || known.Digest == digest) && save != nil && save.Part == part && save.Rendition == e.Rendition
	}
	p.checkCondition(isEqual, "parts/whole-differs", &e.Exchange, "number %d is not the concatenation of its parts %v", e.Number, e.HeaderDefects)
	p.checkCondition(p.firstEvents[partID{e.Stream, e.Rendition, e.Number, len(e.PartDigests)}] == nil, "parts/withdrawn", &e.Exchange,
		"number %d ends after %d parts, but a client has had the next", e.Number, len(e.PartDigests))
}

// validateTimeliness checks that a viewer, whose link is unlimited, gets the successor of each whole segment in time.
// Only a fault excuses a delay or a skip, so this also finds a viewer that was dropped under overload.
func (p partValidator) validateTimeliness(events []*history.PartEvent) {
	var previous *history.PartEvent
	for _, e := range events {
		if e.Kind != history.KindWholeSegment {
			continue
		}
		if previous != nil && previous.Rendition == e.Rendition {
			if save := p.lastPartSaves[partID{e.Stream, e.Rendition, previous.Number + 1, 0}]; save != nil {
				isExcused := p.hasServerFault(previous.FinishedAt, e.FinishedAt)
				p.checkExcusable(e.Number == save.Number, isExcused, "parts/skipped", &e.Exchange, "number %d follows %d", e.Number, previous.Number)
				p.checkExcusable(e.FinishedAt-save.FinishedAt <= freshnessBound, isExcused, "parts/late", &e.Exchange, "number %d was whole at %v", save.Number, save.FinishedAt)
			}
		}
		previous = e
	}
}

// validateReceipts checks the order and the markers of one viewer's parts.
func (p partValidator) validateReceipts(events []*history.PartEvent) {
	var previous *history.PartEvent
	var wholeNumber uint64
	for _, e := range events {
		if e.Kind == history.KindWholeSegment {
			wholeNumber = e.Number
			continue
		}
		isInOrder := e.Part == 0 && (previous == nil || e.Number > previous.Number) || previous != nil && e.Number == previous.Number && e.Part == previous.Part+1
		p.checkCondition(isInOrder, "parts/out-of-order", &e.Exchange, "part %d of number %d does not follow the viewer's previous one", e.Part, e.Number)
		if isInOrder && e.Part == 0 && wholeNumber != 0 {
			expectedGap := ""
			if e.Number > wholeNumber+1 {
				expectedGap = fmt.Sprintf("%d-%d", wholeNumber+1, e.Number-1)
			}
			before, after := p.saves[streamDigest{e.Stream, previous.Digest}], p.saves[streamDigest{e.Stream, e.Digest}]
			isContinuous := expectedGap == "" && (before == nil || after == nil || before.IsLast && after.Index == before.Index+1)
			p.checkCondition(e.Gap == expectedGap && (isContinuous || e.Discontinuity), "parts/unmarked-skip", &e.Exchange,
				"number %d follows part %d of number %d with gap %q and discontinuity %t", e.Number, previous.Part, previous.Number, e.Gap, e.Discontinuity)
		}
		previous = e
	}
}
