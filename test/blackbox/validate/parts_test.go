package validate

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"bitlark.example/bitlark/test/blackbox/history"
)

// partFixture has three segments of two parts. Each is saved, received by one viewer and fetched.
type partFixture struct {
	fixture
	// The keys are 10*number+part, or the number of a whole segment.
	saves, receipts, partFetches, wholes map[int]*history.PartEvent
}

func newPartFixture() *partFixture {
	type events = map[int]*history.PartEvent
	f := &partFixture{saves: events{}, receipts: events{}, partFetches: events{}, wholes: events{}}
	for number := 1; number <= 3; number++ {
		for part := range 2 {
			key, at := 10*number+part, float64(2*number+part)
			f.saves[key] = f.addEvent(history.KindPartSave, "encoder", number, part, at)
			f.receipts[key] = f.addEvent(history.KindPartReceipt, "viewer", number, part, at+0.1)
			f.partFetches[key] = f.addEvent(history.KindPartFetch, "fetch", number, part, 30)
		}
		f.wholes[number] = f.addEvent(history.KindWholeSegment, "viewer", number, 0, float64(2*number)+1.2)
		f.wholes[number].PartDigests = []string{f.saves[10*number].Digest, f.saves[10*number+1].Digest}
	}
	return f
}

func (f *partFixture) addEvent(kind history.Kind, client string, number, part int, finishedAt float64) *history.PartEvent {
	e := &history.PartEvent{Part: part, IsLast: part == 1, Exchange: history.Exchange{
		Kind: kind, Client: client, Stream: "show", Status: 200, Number: uint64(number), Index: uint64(number), Digest: fmt.Sprint("digest-", number, "-", part),
	}}
	moveExchange(&e.Exchange, finishedAt)
	f.PartEvents = append(f.PartEvents, e)
	return e
}

func (f *partFixture) removeEvents(removed ...*history.PartEvent) {
	f.PartEvents = slices.DeleteFunc(f.PartEvents, func(e *history.PartEvent) bool { return slices.Contains(removed, e) })
}

// abandonSegment makes segment 2 end after its first part, in a restart of the cluster.
func (f *partFixture) abandonSegment() {
	f.removeEvents(f.receipts[21], f.partFetches[21], f.wholes[2])
	f.saves[21].Number, f.saves[21].Error = 0, "dropped"
	f.receipts[30].Gap, f.receipts[30].Discontinuity = "2-2", true
	f.addFault(history.ScopeCluster, "server-1", 4.5, 5.5)
}

// closeSegmentEarly makes segment 2 whole with only its first part.
func (f *partFixture) closeSegmentEarly() {
	f.abandonSegment()
	f.PartEvents, f.wholes[2].PartDigests, f.receipts[30].Gap = append(f.PartEvents, f.wholes[2]), f.wholes[2].PartDigests[:1], ""
}

// addRendition names the rendition of all events, and returns the save of a part of segment 2 in another one.
func (f *partFixture) addRendition() *history.PartEvent {
	for _, e := range f.PartEvents {
		e.Rendition = "high"
	}
	save := f.addEvent(history.KindPartSave, "encoder", 2, 0, 9)
	save.Rendition, save.Digest = "low", "digest-low"
	return save
}

func TestEachCheckOfPartsFindsItsViolation(t *testing.T) {
	for name, testCase := range map[string]struct {
		check          string
		plantViolation func(f *partFixture)
	}{
		"none":                   {"", func(*partFixture) {}},
		"abandoned segment":      {"", (*partFixture).abandonSegment},
		"segment closed early":   {"", (*partFixture).closeSegmentEarly},
		"drop without a fault":   {"parts/upload-dropped", func(f *partFixture) { f.abandonSegment(); f.Faults = nil }},
		"drop in an etcd outage": {"parts/upload-dropped", func(f *partFixture) { f.abandonSegment(); f.Faults[0].Scope = history.ScopeTransparent }},
		"failover that waits for etcd": {"", func(f *partFixture) {
			f.abandonSegment()
			f.Faults = nil
			f.addFault(history.ScopeCluster, "server-1", -30, -25)
			f.addFault(history.ScopeTransparent, "etcd", -25, 5)
		}},
		"failover before an outage of a directory node": {"parts/upload-dropped", func(f *partFixture) {
			f.abandonSegment()
			f.Faults = nil
			f.addFault(history.ScopeCluster, "server-1", -30, -25)
			f.addFault(history.ScopeTransparent, "directory-0", -25, 5)
		}},
		"delivered before it was durable": {"parts/lost", func(f *partFixture) {
			f.abandonSegment()
			f.saves[20].Number, f.partFetches[20].Status, f.partFetches[20].Digest = 0, 410, ""
		}},
		"unanswered fetch":   {"parts/lost", func(f *partFixture) { f.partFetches[20].Status, f.partFetches[20].Digest = 503, "" }},
		"two contents":       {"parts/conflict", func(f *partFixture) { f.partFetches[21].Digest = "digest-3-1" }},
		"two numbers":        {"parts/renumbered", func(f *partFixture) { f.addEvent(history.KindPartFetch, "fetch", 3, 0, 31).Number = 4 }},
		"never uploaded":     {"parts/wrong-upload", func(f *partFixture) { f.removeEvents(f.saves[31], f.wholes[3]) }},
		"two uploads":        {"parts/wrong-upload", func(f *partFixture) { f.saves[31].Index = 9 }},
		"reordered whole":    {"parts/whole-differs", func(f *partFixture) { slices.Reverse(f.wholes[2].PartDigests) }},
		"wrong digest":       {"parts/whole-differs", func(f *partFixture) { f.wholes[2].HeaderDefects = []string{"wrong Repr-Digest"} }},
		"short whole":        {"parts/withdrawn", func(f *partFixture) { f.wholes[2].PartDigests = f.wholes[2].PartDigests[:1] }},
		"missing first part": {"parts/out-of-order", func(f *partFixture) { f.removeEvents(f.receipts[20]) }},
		"repeated part":      {"parts/out-of-order", func(f *partFixture) { f.addEvent(history.KindPartReceipt, "viewer", 2, 0, 4.5) }},
		"two renditions":     {"", func(f *partFixture) { f.addRendition() }},
		"other index":        {"renditions/unaligned", func(f *partFixture) { f.addRendition().Index = 3 }},
		"delayed rendition":  {"renditions/save-delayed", func(f *partFixture) { f.addRendition().StartedAt = 0 }},
		"other rendition":    {"parts/wrong-upload", func(f *partFixture) { f.receipts[20].Digest = f.addRendition().Digest }},
		"late segment":       {"parts/late", func(f *partFixture) { moveExchange(&f.wholes[3].Exchange, 13.2) }},
		"marked skip": {"parts/skipped", func(f *partFixture) {
			f.removeEvents(f.receipts[20], f.receipts[21], f.wholes[2])
			f.receipts[30].Gap, f.receipts[30].Discontinuity = "2-2", true
		}},
		"no gap":           {"parts/unmarked-skip", func(f *partFixture) { f.abandonSegment(); f.receipts[30].Gap = "" }},
		"no discontinuity": {"parts/unmarked-skip", func(f *partFixture) { f.closeSegmentEarly(); f.receipts[30].Discontinuity = false }},
	} {
		f := newPartFixture()
		testCase.plantViolation(f)
		assertFailedCheck(t, name, &f.History, testCase.check)
	}
}

// assertFailedCheck expects no finding if check is empty.
func assertFailedCheck(t *testing.T, name string, record *history.History, check string) {
	t.Helper()
	failedChecks := map[string]bool{}
	for _, finding := range ValidateHistory(record).Findings {
		failedChecks[finding.Check] = true
	}
	if check == "" && len(failedChecks) > 0 || check != "" && !failedChecks[check] {
		t.Errorf("%s: failed checks = %v, expected %q", name, slices.Sorted(maps.Keys(failedChecks)), check)
	}
}
