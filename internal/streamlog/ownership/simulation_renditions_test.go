package ownership_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// renditionsSeedBit turns any schedule into one whose broadcasts have renditions. Each selector then has its own history.
const renditionsSeedBit = 1 << 33

// sharedFacts must be equal in all renditions of a number.
type sharedFacts struct {
	discontinuity                      bool
	discontinuityCount, sequenceOffset uint64
	programTimeNanos                   int64
}

// renditionHistory is what the selectors have in common.
type renditionHistory struct {
	bySelector map[string]*selectorHistory
	facts      map[uint64]sharedFacts
	// uploadsByNumber has the broadcast and the index of each number.
	uploadsByNumber map[uint64]string
	gapCount        int
}

func (sim *simulation) listSelectors() []string {
	if sim.hasRenditions {
		return []string{"", "y", "z"}
	}
	return []string{""}
}

// useSelector runs check with the history of selector.
func (sim *simulation) useSelector(selector string, check func()) {
	previous := sim.selectorHistory
	if sim.bySelector[selector] == nil {
		sim.bySelector[selector] = newSelectorHistory(selector)
	}
	sim.selectorHistory = sim.bySelector[selector]
	check()
	sim.selectorHistory = previous
}

// useRendition runs check with the history of each selector that resolves to rendition.
func (sim *simulation) useRendition(rendition segment.RenditionRef, check func()) {
	for _, selector := range sim.listSelectors() {
		if rendition.IsSelectedBy(selector) {
			sim.useSelector(selector, check)
		}
	}
}

// holdsForAllSelectors reports whether isTrue holds with the history of each selector.
func (sim *simulation) holdsForAllSelectors(isTrue func() bool) (result bool) {
	return !slices.ContainsFunc(sim.listSelectors(), func(selector string) bool {
		sim.useSelector(selector, func() { result = isTrue() })
		return !result
	})
}

// describeGap returns the body that stands for a gap.
func describeGap(info segment.Info) string {
	return fmt.Sprintf("gap %d of %s", info.Number, info.GetRenditionName())
}

// checkSharedFacts checks a published segment or part with body against the other renditions.
func (sim *simulation) checkSharedFacts(info segment.Info, body string) {
	if info.Renditions.IsZero() {
		return
	}
	facts := sharedFacts{info.Discontinuity, info.DiscontinuityCount, info.SequenceOffset, info.ProgramTimeNanos}
	if first, found := sim.facts[info.Number]; found && first != facts {
		sim.reportViolation("unaligned renditions: number %d has %+v after %+v", info.Number, facts, first)
	}
	if sim.facts[info.Number] = facts; info.IsGap {
		sim.gapCount++
		return
	}
	upload, _, _ := strings.Cut(body, ":")
	upload, isOwn := strings.CutPrefix(upload, info.GetRenditionName()+".")
	if first, found := sim.uploadsByNumber[info.Number]; !isOwn || (found && first != upload) {
		sim.reportViolation("unaligned renditions: number %d of %s is %q, expected upload %s", info.Number, info.GetRenditionName(), body, first)
	}
	sim.uploadsByNumber[info.Number] = upload
}

// addRenditions gives b, which uploads rendition x, its siblings. Only b ends or abandons their broadcasts.
func (b *broadcaster) addRenditions() {
	b.rendition, b.siblings = "x", []*broadcaster{b}
	for _, name := range []string{"y", "z"} {
		b.siblings = append(b.siblings, &broadcaster{sim: b.sim, name: b.name, isErratic: b.isErratic, target: b.target, rendition: name})
	}
	for _, sibling := range b.siblings[1:] {
		sibling.siblings = b.siblings
		sibling.scheduleUpload(b.sim.drawDuration(time.Second))
	}
}

// getRendition returns the rendition of b, and whether the current broadcast has it. Successive broadcasts have other renditions, or none.
func (b *broadcaster) getRendition() (rendition segment.RenditionRef, found bool) {
	if b.siblings == nil {
		return rendition, true
	}
	names := [][]string{{"x", "y", "z"}, {"x", "y", "z"}, {"y", "x"}, {}, {"x", "z"}}[b.runCount%5]
	var declared []segment.Rendition
	for _, name := range names {
		declared = append(declared, segment.Rendition{Name: name, BitrateBps: 1e6})
	}
	rendition.Renditions, _ = segment.NewRenditions(declared)
	rendition.RenditionIndex, found = rendition.Renditions.FindIndex(b.rendition)
	return rendition, found || (len(names) == 0 && b == b.siblings[0])
}

// describeUpload returns the start of the body of index.
func (b *broadcaster) describeUpload(index uint64) string {
	if rendition, _ := b.getRendition(); !rendition.Renditions.IsZero() {
		return fmt.Sprintf("%s.%s/%d", b.rendition, b.getBroadcastID(), index)
	}
	return fmt.Sprintf("%s/%d", b.getBroadcastID(), index)
}

// pausesRendition reports whether b, which has siblings, sends nothing now. It may stop for a while, and then skip to the live index.
func (b *broadcaster) pausesRendition() bool {
	leader := b.siblings[0]
	b.side, b.isPersistent = leader.side, leader.isPersistent
	if _, found := b.getRendition(); !found {
		b.scheduleUpload(time.Second)
		return true
	}
	if b.drawDeviation(0.01) {
		b.scheduleUpload(b.sim.drawDuration(15 * time.Second))
		return true
	}
	for _, sibling := range b.siblings {
		if sibling.index > b.index+3 && b.sim.drawChance(0.1) {
			b.index, b.partIndex, b.variant, b.hasDropped = sibling.index, 0, 0, true
		}
	}
	return false
}

func TestRenditionSchedules(t *testing.T) {
	runFaults := func(seed uint64) *simulation { return runSchedule(seed, nil) }
	kinds := []func(uint64) *simulation{runFaults, runFaults, runRollbackSchedule, runPartitionSchedule, runDuplicateSchedule}
	counts := runSchedules(t, func(seed uint64) *simulation {
		sim := kinds[seed%uint64(len(kinds))](seed | renditionsSeedBit | min(seed%3, 1)*partsSeedBit)
		sim.reasonCounts[reasonGap] = sim.gapCount
		return sim
	})
	if !t.Failed() && *scheduleCount >= 20 && counts[reasonGap] == 0 {
		t.Error("no schedule has published a gap, expected some")
	}
}

const reasonGap ownership.Reason = "gap"
