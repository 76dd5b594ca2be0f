package validate

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// assertOnlyFailedChecks compares the set of failed checks with expected, which is sorted.
func assertOnlyFailedChecks(t *testing.T, record *history.History, expected []string) {
	t.Helper()
	findings, isFailed := ValidateHistory(record).Findings, map[string]bool{}
	for _, finding := range findings {
		isFailed[finding.Check] = true
	}
	if actual := slices.Sorted(maps.Keys(isFailed)); !slices.Equal(actual, expected) {
		t.Errorf("failed checks = %v, expected %v; findings = %+v", actual, expected, findings)
	}
}

// addBroadcast adds a broadcast that saves firstNumber at the given second, and another segment every 2 s.
func (f *fixture) addBroadcast(name string, firstNumber, segmentCount uint64, firstSavedAt float64) {
	for index := range segmentCount {
		upload := f.addUpload(fmt.Sprint("publish-", name, index), 201, firstNumber+index, firstSavedAt+2*float64(index))
		upload.Broadcast, upload.Index = name, index
	}
}

// convertToNumber returns the Unix time in microseconds of the given second.
func (f *fixture) convertToNumber(second float64) uint64 {
	return uint64(f.StartTime.Add(convertSeconds(second)).UnixMicro())
}

// addViewerOfJump adds a viewer that receives lastNumber at the given second, and nextNumber 1.1 s later.
func (f *fixture) addViewerOfJump(lastNumber, nextNumber uint64, joinedAt float64) *history.Exchange {
	f.addExchange(history.KindLive, "second", 200, lastNumber, joinedAt)
	return f.addBody(nextNumber, fmt.Sprintf("%d-%d", lastNumber+1, nextNumber-1), joinedAt+1.1, joinedAt+1.1)
}

// addColdStartJump adds the broadcast "next", which starts at 41.2 s, and a viewer of its jump to the time of coldStartAt.
func (f *fixture) addColdStartJump(coldStartAt float64) *history.Exchange {
	f.addBroadcast("next", f.convertToNumber(coldStartAt), 1, 41.2)
	return f.addViewerOfJump(fixtureSegmentCount, f.convertToNumber(coldStartAt), 40.2)
}

// etcd is down from 5 to 10 s, long before the last save of the first broadcast.
func TestOnlyTheJumpOfANewBroadcastAfterAColdStartIsExcused(t *testing.T) {
	skipped := []string{"order/skipped"}
	for name, testCase := range map[string]struct {
		expected      []string
		modifyHistory func(f *fixture)
	}{
		"jump to the cold start":   {nil, func(f *fixture) { f.addColdStartJump(9) }},
		"restart of the cluster":   {nil, func(f *fixture) { f.addColdStartJump(9); f.Faults[0].Scope = history.ScopeCluster }},
		"no fault of etcd":         {skipped, func(f *fixture) { f.addColdStartJump(9); f.Faults[0].HasEtcdMember = false }},
		"number before the fault":  {skipped, func(f *fixture) { f.addColdStartJump(4.9) }},
		"number after the fault":   {skipped, func(f *fixture) { f.addColdStartJump(20.1) }},
		"fault after the save":     {skipped, func(f *fixture) { f.addColdStartJump(51); f.addFault(history.ScopeTransparent, "etcd", 50, 52) }},
		"saved segment in the gap": {skipped, func(f *fixture) { f.addColdStartJump(9); f.addUpload("publish-21", 201, 21, 41) }},
		"no discontinuity":         {[]string{"order/missing-discontinuity"}, func(f *fixture) { f.addColdStartJump(9).Discontinuity = false }},
		"no gap marker":            {[]string{"order/wrong-gap"}, func(f *fixture) { f.addColdStartJump(9).Gap = "" }},
		"jump within a broadcast": {skipped, func(f *fixture) {
			f.addUpload("publish-21", 201, f.convertToNumber(9), 41.2)
			f.addViewerOfJump(fixtureSegmentCount, f.convertToNumber(9), 40.2)
		}},
		"first segment after the jump skipped": {skipped, func(f *fixture) {
			f.addBroadcast("next", f.convertToNumber(9), 2, 41.2)
			f.addViewerOfJump(fixtureSegmentCount, f.convertToNumber(9)+1, 40.2).FinishedAt = convertSeconds(43.3)
		}},
		"second jump for one cold start": {skipped, func(f *fixture) {
			f.addBroadcast("next", f.convertToNumber(9), 1, 41.2)
			f.addBroadcast("third", f.convertToNumber(9.5), 1, 43.2)
			f.addViewerOfJump(f.convertToNumber(9), f.convertToNumber(9.5), 42.2)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.StartTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
			f.addFault(history.ScopeTransparent, "etcd", 5, 10)
			testCase.modifyHistory(f)
			assertOnlyFailedChecks(t, &f.History, testCase.expected)
		})
	}
}

// addRejoin adds a viewer whose first body, number 17, is reset. It is refused at 37 s, and gets a 204 at the given second.
func (f *fixture) addRejoin(answeredAt float64) *history.Exchange {
	f.addReset(17, "", 34.1, 36.5)
	f.addResponse(503, "slow-link", 37)
	return f.addResponse(204, "", answeredAt)
}

// Number 18 is saved at 36 s, and the broadcast's last at 40 s. The next broadcast saves numbers 21 to 28 from 43 s.
func TestRejoinAtTheStartOfABroadcastIsOwedOnlyThatBroadcast(t *testing.T) {
	late, stale := []string{"freshness/late"}, []string{"freshness/stale-response"}
	for name, testCase := range map[string]struct {
		expected      []string
		modifyHistory func(f *fixture)
	}{
		"reset and a refusal": {nil, func(f *fixture) {
			f.addRejoin(42.99)
			f.addReset(21, "", 43.1, 45)
			f.addResponse(503, "slow-link", 45.4)
		}},
		"first body by the deadline of 22": {nil, func(f *fixture) { f.addRejoin(42.99); f.addBody(21, "", 43.1, 50.9) }},
		"two 204s before the first body":   {nil, func(f *fixture) { f.addRejoin(42.97); f.addResponse(204, "", 42.99); f.addBody(21, "", 43.1, 50.9) }},
		"late first body":                  {late, func(f *fixture) { f.addRejoin(42.99); f.addBody(21, "", 43.1, 51.1) }},
		"late second body": {late, func(f *fixture) {
			f.addRejoin(42.99)
			f.addBody(21, "", 43.1, 45)
			f.addBody(22, "", 45.1, 51.1)
		}},
		"silence before the first body":  {late, func(f *fixture) { f.addRejoin(42.99); f.addBody(24, "", 49.1, 49.2) }},
		"late refusal":                   {late, func(f *fixture) { f.addRejoin(42.99); f.addResponse(503, "slow-link", 49.1) }},
		"only 204s":                      {slices.Concat(late, stale), func(f *fixture) { f.addRejoin(42.99); f.addResponse(204, "", 49.1) }},
		"204 before the next broadcast":  {stale, func(f *fixture) { f.addRejoin(42.5) }},
		"204 late in the next broadcast": {stale, func(f *fixture) { f.addRejoin(49.1) }},
		"204 to a request with after":    {stale, func(f *fixture) { f.addRejoin(42.99).After = 16 }},
		"refused start during the previous broadcast": {slices.Concat(late, stale), func(f *fixture) {
			refused := f.addUpload("publish-next0", 409, 0, 24)
			refused.Broadcast, refused.Index, refused.Problem = "next", 0, "stream-busy"
			f.addReset(10, "", 20.1, 22.5)
			f.addResponse(503, "slow-link", 23)
			for second := 25.0; second < 42.9; second += 2 {
				f.addResponse(204, "", second)
			}
			f.addBody(21, "", 43.1, 45)
		}},
		"204 without a refusal": {slices.Concat(late, stale), func(f *fixture) {
			f.addReset(17, "", 34.1, 36.5)
			f.addResponse(204, "", 42.99)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.addBroadcast("next", 21, 8, 43)
			testCase.modifyHistory(f)
			f.setLink(0.3, false)
			assertOnlyFailedChecks(t, &f.History, testCase.expected)
		})
	}
}
