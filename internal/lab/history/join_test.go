package history

import (
	"testing"
	"time"
)

// Number 2 is available at second 4.
func TestJoinIsCheckedAgainstItsMaxStale(t *testing.T) {
	newJoinScript := func(sentSeconds float64, query string) func(*scenario) {
		join := newDelivery(sentSeconds+0.2, 1)
		join.SentAt = getTime(sentSeconds)
		join.parseLiveQuery(query)
		return newExactScript(join)
	}
	stale := expectOne(ClauseStaleJoin)
	runScenarios(t, []scenarioTest{
		{"exact join before the successor", newJoinScript(3.9, ""), nil},
		{"exact join after the successor", newJoinScript(4.1, "region=a"), stale},
		{"exact switch after the successor", newJoinScript(4.1, "after=0&token=a"), stale},
		{"within max_stale", newJoinScript(4.9, "max_stale=1"), nil},
		{"beyond max_stale", newJoinScript(5.1, "max_stale=1"), stale},
		{"beyond the limit of max_stale", newJoinScript(6.6, "max_stale=9"), stale},
	})
}

func TestParseLiveQuery(t *testing.T) {
	for query, expected := range map[string]Exchange{
		"after=7&token=a&max_stale=2.5": {HasAfter: true, MaxStale: 2500 * time.Millisecond},
		"after=7&newest=1":              {HasAfter: true, IsJoin: true},
	} {
		var actual Exchange
		if actual.parseLiveQuery(query); actual != expected {
			t.Errorf("query %q gives %+v, expected %+v", query, actual, expected)
		}
	}
}
