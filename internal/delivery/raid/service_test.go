package raid

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestTargetsFollowOnlyLaterRaids(t *testing.T) {
	now := time.Now()
	raids := map[string]api.Raid{
		"a":       {To: "b", SwitchAt: now.Add(time.Second)},
		"b":       {To: "c", SwitchAt: now.Add(2 * time.Second)},
		"c":       {To: "a", SwitchAt: now.Add(2 * time.Second)},
		"expired": {To: "a", SwitchAt: now.Add(-timeouts.RaidLinger)},
	}
	for source, expected := range map[string][]cluster.ReplicaKey{"a": {"b", "b/low", "c", "c/low"}, "c": {"a"}, "expired": nil, "other": nil} {
		targets := listTargets(raids, func(stream string) []string {
			if stream != source {
				return nil
			}
			return []string{map[string]string{"a": "low"}[stream]}
		}, now)
		if actual := slices.Sorted(maps.Keys(targets)); !slices.Equal(actual, expected) {
			t.Errorf("targets of %s = %v, expected %v", source, actual, expected)
		}
	}
}

func TestSpreadGivesEachViewerItsOwnSwitchTime(t *testing.T) {
	switchAt := time.Now()
	service := New(nil)
	service.SetRaids(map[string]api.Raid{"a": {To: "b", SwitchAt: switchAt, SpreadSeconds: 2}})
	for viewerID, expected := range map[uint64]time.Duration{1: 0, 1 << 62: 500 * time.Millisecond, math.MaxUint64: 2 * time.Second} {
		ownSwitchAt := switchAt.Add(expected)
		if actual := service.GetNotice("a", viewerID, ownSwitchAt.Add(-time.Millisecond)).SwitchAt.Sub(switchAt); actual != expected {
			t.Errorf("switch offset of viewer %d = %v, expected %v", viewerID, actual, expected)
		}
		if notice := service.GetNotice("a", viewerID, ownSwitchAt); notice.To != "" {
			t.Errorf("notice of viewer %d, which entered at its switch time, = %v, expected none", viewerID, notice)
		}
	}
}
